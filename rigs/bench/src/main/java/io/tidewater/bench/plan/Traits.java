package io.tidewater.bench.plan;

/** What is drawn for a job. Its copies share all of it, but none is due before it is sent. */
public record Traits(
    int type, int payloadBytes, int handlerTicks, boolean poison, double dueSeconds, int orderKey) {
  public static final int NO_KEY = -1;
}
