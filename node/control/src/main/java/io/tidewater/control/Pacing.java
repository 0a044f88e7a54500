package io.tidewater.control;

import io.tidewater.protocol.QueueLoad;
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
 * @param dispatcherLoad a queue gets a dispatcher for each so many jobs a second or workers, as far
 *     as each then has so many slots. With fewer it cannot keep healthy types apart from slow ones
 * @param shardsMin up to this many log nodes, each leads shards even without load
 * @param shardsPerNode how many each leads, so that its load can be shared out in pieces
 * @param circles how many nodes speak to the control group for the others, in a cluster of more
 *     than twice as many
 */
public record Pacing(
    long downMillis,
    long massOutageMillis,
    long calmMillis,
    long shardBytesMax,
    boolean splits,
    QueueLoad dispatcherLoad,
    int shardsMin,
    int shardsPerNode,
    int circles) {
  /** Among more, no one node is much of the traffic, and each shard costs every client a route. */
  private static final int PIECES_MAX = 256;

  /** What a larger cluster starts with, as most of its nodes may never have work. */
  private static final int FEW = 32;

  public static final Pacing DEFAULT =
      new Pacing(
          30_000,
          15 * 60_000,
          2_000,
          512L << 30,
          true,
          new QueueLoad(3_000, 200, 800),
          64,
          2,
          Topology.CIRCLES);

  /** Where every node has every shard, one each is even, and more would only mean more entries. */
  int shardsUnderLoad(int nodes, int copies) {
    return nodes <= copies ? nodes : Math.max(nodes, Math.min(nodes * shardsPerNode, PIECES_MAX));
  }

  int shardsWithoutLoad(int nodes, int copies) {
    return nodes <= shardsMin ? shardsUnderLoad(nodes, copies) : Math.min(shardsMin, FEW);
  }
}
