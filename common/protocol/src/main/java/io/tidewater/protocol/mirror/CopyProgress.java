package io.tidewater.protocol.mirror;

/**
 * What the leader of a standby's shard tells its control group, which decides a promotion by it.
 *
 * @param keepsUp it has a recent snapshot, and nothing is in the way of the next
 * @param mustSplit the primary has narrowed the shard's range, and has the same history
 * @param closedInVersion it has committed a snapshot that the primary gave while it was closed,
 *     with this version of its map in force; 0 for none
 */
public record CopyProgress(boolean keepsUp, boolean mustSplit, long closedInVersion) {}
