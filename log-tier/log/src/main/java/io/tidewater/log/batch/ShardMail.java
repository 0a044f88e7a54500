package io.tidewater.log.batch;

import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Sends batches' messages to every replica of a shard, of which its leader takes them. */
public record ShardMail(Platform platform, Supplier<Topology> topology) {
  /** A split's child is among them, as it serves its range before the map says so. */
  public void forEachShardOf(long hash, IntConsumer shard) {
    Topology now = topology.get();
    shard.accept(Objects.requireNonNull(now.shardOf(hash)).id());
    for (ClusterMap.Split split : now.map().splits()) {
      if (hash >= split.firstHash() && hash <= split.lastHash()) {
        shard.accept(split.child());
      }
    }
  }

  public void send(BatchMessage message) {
    ClusterMap.Shard listed = topology.get().shard(message.shard());
    for (int node : listed == null ? List.<Integer>of() : listed.replicas()) {
      platform.network().send(node, message);
    }
  }
}
