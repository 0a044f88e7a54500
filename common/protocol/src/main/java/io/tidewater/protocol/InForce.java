package io.tidewater.protocol;

/**
 * No leader of this shard, and no dispatcher that has its jobs, will act on an earlier version of
 * the map again. That holds for its hashes up to {@code lastHash}, even if a split takes some.
 */
public record InForce(int shard, long lastHash, long mapVersion) {}
