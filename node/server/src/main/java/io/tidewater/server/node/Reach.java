package io.tidewater.server.node;

import io.tidewater.platform.Network;
import io.tidewater.platform.Platform;
import io.tidewater.platform.RunningTime;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this node is cut off, which is to reach a majority of no shard. Jobs flow
 * without the control group and beside a stopped shard, so neither of those counts.
 *
 * <p>While a leader is in reach this costs nothing. Otherwise it pings the replicas of a few shards
 * at a time, and stays with the first whose majority answers.
 */
final class Reach {
  private static final Logger LOG = LoggerFactory.getLogger(Reach.class);
  private static final long ROUND_MILLIS = 100;
  private static final int SHARDS_A_ROUND = 4;
  private static final long PATIENCE_MILLIS = 1_000;

  private final int self;
  private final Network network;
  private final RunningTime time;
  private final Supplier<Topology> topology;
  private final BooleanSupplier hasLeaderInReach;
  private final Consumer<Boolean> listener;

  /** The nodes that have answered since a shard was last found within reach. */
  private final Set<Integer> answered = new HashSet<>();

  private long roundAtMillis;
  private long reachedAtMillis;
  private int firstShard;
  private boolean inDoubt;
  private boolean cutOff;

  Reach(
      Platform platform,
      Supplier<Topology> topology,
      BooleanSupplier hasLeaderInReach,
      Consumer<Boolean> listener) {
    this.topology = topology;
    this.hasLeaderInReach = hasLeaderInReach;
    this.listener = listener;
    self = platform.self();
    network = platform.network();
    time = new RunningTime(platform.clock());
  }

  boolean isCutOff() {
    return cutOff;
  }

  boolean isAtRest() {
    return !inDoubt;
  }

  void answered(int node) {
    answered.add(node);
  }

  void tick() {
    time.tick();
    long now = time.millis();
    if (now < roundAtMillis) {
      return;
    }
    roundAtMillis = now + ROUND_MILLIS;
    List<ClusterMap.Shard> shards = topology.get().map().shards();
    boolean wasInDoubt = inDoubt;
    inDoubt = !shards.isEmpty() && !hasLeaderInReach.getAsBoolean();
    if (!inDoubt || !wasInDoubt || findsMajority(shards)) {
      reachedAtMillis = now;
      answered.clear();
    } else {
      firstShard = (firstShard + SHARDS_A_ROUND) % shards.size();
    }
    if (inDoubt) {
      ping(shards);
    }
    setCutOff(now - reachedAtMillis >= PATIENCE_MILLIS);
  }

  private boolean findsMajority(List<ClusterMap.Shard> shards) {
    for (int i = 0; i < shards.size(); i++) {
      List<Integer> replicas = shards.get(i).replicas();
      long reached = replicas.stream().filter(id -> id == self || answered.contains(id)).count();
      if (2 * reached > replicas.size()) {
        firstShard = i;
        return true;
      }
    }
    return false;
  }

  private void ping(List<ClusterMap.Shard> shards) {
    Set<Integer> asked = new HashSet<>(Set.of(self));
    for (int i = 0; i < SHARDS_A_ROUND; i++) {
      for (int node : shards.get((firstShard + i) % shards.size()).replicas()) {
        if (asked.add(node)) {
          network.send(node, new RouteMessage.Ping());
        }
      }
    }
  }

  private void setCutOff(boolean isNow) {
    if (isNow == cutOff) {
      return;
    }
    cutOff = isNow;
    listener.accept(cutOff);
    if (cutOff) {
      LOG.warn("This node reaches a majority of no shard, and turns its clients away");
    } else {
      LOG.info("This node reaches a shard's majority again");
    }
  }
}
