package io.tidewater.control;

import io.tidewater.protocol.Topology;

/**
 * How patient the control group is. A simulation shortens these in order to reach every path.
 *
 * @param downMillis the silence after which a node's replicas are replaced: long enough for a
 *     restart, which costs far less than copying them
 * @param massOutageMillis the same when many nodes vanish together, as those tend to return
 *     together
 * @param calmMillis how long to wait after a node joins or starts to drain, as more tend to follow
 * @param shardBytesMax the size at which a shard is split even though there are enough of them
 * @param splits whether shards are split at all
 * @param dispatcherRateMax the jobs a second that one dispatcher is asked to carry at most. It
 *     leaves room to drain a backlog, since workers are best moved before there is one
 * @param shardsMin how many shards a cluster with that many log nodes has even without load
 * @param circles how many nodes speak to the control group for the others, in a cluster of more
 *     than twice as many
 */
public record Pacing(
    long downMillis,
    long massOutageMillis,
    long calmMillis,
    long shardBytesMax,
    boolean splits,
    double dispatcherRateMax,
    int shardsMin,
    int circles) {
  public static final Pacing DEFAULT =
      new Pacing(30_000, 15 * 60_000, 2_000, 512L << 30, true, 30_000, 32, Topology.CIRCLES);
}
