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
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds out whether this node is parted from the control group and from some shard. It may still
 * serve other shards, which {@link Reach} finds out, but it cannot know that a queue is empty.
 */
final class Isolation {
  private static final long PING_MILLIS = 200;
  private static final int PINGS_A_ROUND = 5;
  private static final int SHARDS_A_ROUND = 8;

  private final int self;
  private final Network network;
  private final RunningTime time;
  private final Supplier<Topology> topology;
  private final BooleanSupplier hearsControl;
  private final Runnable changed;
  private final Set<Integer> answered = new HashSet<>();
  private long pingAtMillis;
  private int pings;
  private int firstShard;
  private boolean isolated;

  Isolation(
      Platform platform,
      Supplier<Topology> topology,
      BooleanSupplier hearsControl,
      Runnable changed) {
    this.topology = topology;
    this.hearsControl = hearsControl;
    this.changed = changed;
    self = platform.self();
    network = platform.network();
    time = new RunningTime(platform.clock());
  }

  boolean isIsolated() {
    return isolated;
  }

  boolean isAtRest() {
    return pings == 0;
  }

  void answered(int node) {
    answered.add(node);
  }

  void tick() {
    time.tick();
    List<ClusterMap.Shard> shards = topology.get().map().shards();
    if (shards.isEmpty() || hearsControl.getAsBoolean()) {
      pings = 0;
      // An election is over sooner.
      pingAtMillis = time.millis() + PINGS_A_ROUND * PING_MILLIS;
      setIsolated(false);
    } else if (time.millis() >= pingAtMillis) {
      pingAtMillis = time.millis() + PING_MILLIS;
      if (pings == PINGS_A_ROUND) {
        pings = 0;
        setIsolated(!asked(shards).allMatch(this::isInReach));
        firstShard = (firstShard + (isolated ? 0 : SHARDS_A_ROUND)) % shards.size();
      }
      ping(shards);
    }
  }

  private void ping(List<ClusterMap.Shard> shards) {
    if (pings++ == 0) {
      answered.clear();
      answered.add(self);
    }
    asked(shards)
        .flatMap(shard -> shard.replicas().stream())
        .distinct()
        .filter(node -> !answered.contains(node))
        .forEach(node -> network.send(node, new RouteMessage.Ping()));
  }

  private Stream<ClusterMap.Shard> asked(List<ClusterMap.Shard> shards) {
    return IntStream.range(0, SHARDS_A_ROUND)
        .mapToObj(i -> shards.get((firstShard + i) % shards.size()));
  }

  private boolean isInReach(ClusterMap.Shard shard) {
    return 2 * shard.replicas().stream().filter(answered::contains).count()
        > shard.replicas().size();
  }

  private void setIsolated(boolean isNow) {
    if (isNow != isolated) {
      isolated = isNow;
      changed.run();
    }
  }
}
