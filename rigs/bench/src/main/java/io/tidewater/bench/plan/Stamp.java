package io.tidewater.bench.plan;

/** What a payload's first 32 bytes say, beside its checksum and its run. */
public record Stamp(
    int send, int original, int type, int dueTicks, int handlerTicks, boolean poison) {}
