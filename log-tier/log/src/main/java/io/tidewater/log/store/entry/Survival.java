package io.tidewater.log.store.entry;

/**
 * A shard had every job that was committed in an epoch of its history, below a number. If it lacks
 * one of them now, that job has finished, and must not be salvaged.
 */
public record Survival(long epoch, long sequencesBelow) {}
