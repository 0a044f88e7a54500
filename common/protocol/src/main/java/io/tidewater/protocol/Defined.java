package io.tidewater.protocol;

import java.util.Map;

/** Shared limits and schedules, and when each schedule next ticks. */
public record Defined(Definitions definitions, Map<String, Long> nextTickMillis) {}
