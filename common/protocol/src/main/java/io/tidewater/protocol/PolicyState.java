package io.tidewater.protocol;

/** {@code own} is what was set under this very name. */
public record PolicyState(long mapVersion, Policy own, PolicyInForce inForce) {}
