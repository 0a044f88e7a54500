package io.tidewater.simulator.faults;

/** One kind of trouble. Each strike picks its own victim and length. */
record Fault(String name, Runnable strike) {}
