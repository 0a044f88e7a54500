package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.UUID;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes IDs that fall on two shards of this client's choice. Its jobs then share batches and
 * connections, and leave a shard that is slow. Each home is also given up after a while, so that
 * even a lone producer fills all shards alike.
 */
final class HomeShards {
  private static final int HOMES = 2;
  private static final int STAY_BYTES = 1 << 20;
  private static final long STAY_MILLIS = 10_000;

  /** A home is left if its answers take twice as long as the other's, and this much more. */
  private static final long SLOWER_BY_MILLIS = 10;

  private static final int CHOICES_MAX = 32;

  /** A burst changes homes after this much, so that both are at work. */
  private static final int RUN_BYTES = 256 << 10;

  private static final byte[] HEX = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);
  private static final int VARIED_DIGITS = 12;

  /** Even among ten thousand shards, this many tries next to never all miss. */
  private static final int TRIES_MAX = 1 << 18;

  /** 2^64 over the golden ratio. Any run of its multiples covers the hashes evenly. */
  private static final long GOLDEN_STEP = 0x9E3779B97F4A7C15L;

  private static final class Home {
    final int shard;
    final long sinceMillis;
    long bytes;

    Home(int shard, long sinceMillis) {
      this.shard = shard;
      this.sinceMillis = sinceMillis;
    }
  }

  private final Cluster cluster;
  private final long salt;
  private final IntToLongFunction delayMillis;

  /** The first takes the present run of jobs. */
  private final ArrayDeque<Home> homes = new ArrayDeque<>();

  private int runBytes;
  private long spread;

  /** The salt keeps two clients apart even if their generators overlap. */
  HomeShards(Cluster cluster, long salt, IntToLongFunction delayMillis) {
    this.cluster = cluster;
    this.salt = salt;
    this.delayMillis = delayMillis;
  }

  /** A version 4 UUID, for a job of this size. */
  String nextId(String queue, int bytes) {
    Topology topology = cluster.topology();
    if (!topology.map().policies().isEmpty()
        && topology.policyOf(queue, TypeName.ANY).queueQuotaBytes() > 0) {
      return spreadId();
    }
    if (runBytes == 0 || runBytes >= RUN_BYTES || homes.isEmpty()) {
      beginRun();
    }
    runBytes += bytes;
    Home home = homes.peek();
    if (home == null) {
      return anyId();
    }
    home.bytes += bytes;
    ClusterMap.Shard shard = cluster.topology().shard(home.shard);
    return shard == null ? anyId() : idOn(shard);
  }

  /** The jobs so far have gone out as a batch. */
  void endRun() {
    runBytes = 0;
  }

  /** For a shard that has refused a job, which another might have taken. */
  void leave(int shard) {
    homes.removeIf(home -> home.shard == shard);
  }

  /** A stay at one home could use up that shard's part of a queue's quota, and then must wait. */
  private String spreadId() {
    for (int choice = 1; choice <= CHOICES_MAX; choice++) {
      ClusterMap.Shard shard = cluster.topology().shardOf((salt + ++spread * GOLDEN_STEP) >>> 1);
      if (shard != null && leaderOf(shard) != null) {
        return idOn(shard);
      }
    }
    return anyId();
  }

  private void beginRun() {
    runBytes = 0;
    long now = cluster.scheduler.now();
    long quickest =
        homes.stream().mapToLong(home -> delayMillis.applyAsLong(home.shard)).min().orElse(0);
    long tooSlow = 2 * quickest + SLOWER_BY_MILLIS;
    homes.removeIf(home ->
        home.bytes >= STAY_BYTES
            || now - home.sinceMillis >= STAY_MILLIS
            || delayMillis.applyAsLong(home.shard) > tooSlow
            || leaderOf(cluster.topology().shard(home.shard)) == null);
    if (!homes.isEmpty()) {
      homes.add(homes.remove());
    }
    int wanted = Math.min(HOMES, cluster.topology().map().shards().size());
    for (int choice = 1; homes.size() < wanted && choice <= CHOICES_MAX; choice++) {
      ClusterMap.Shard shard = cluster.topology().shardOf(cluster.random.nextLong() >>> 1);
      Peer leader = leaderOf(shard);
      if (shard != null
          && leader != null
          && homes.stream().noneMatch(home -> home.shard == shard.id())
          && (homes.isEmpty() || delayMillis.applyAsLong(shard.id()) <= tooSlow)
          && (leader.hasChannelFor(Call.Kind.BULK)
              || !cluster.channels.isFull()
              || choice > CHOICES_MAX / 2)) {
        homes.add(new Home(shard.id(), now));
      }
    }
  }

  private @Nullable Peer leaderOf(ClusterMap.@Nullable Shard shard) {
    return shard == null ? null : cluster.leaders.healthyLeader(shard);
  }

  /** It takes about as many tries as there are shards, so each changes only the last digits. */
  private String idOn(ClusterMap.Shard shard) {
    byte[] id = anyId().getBytes(StandardCharsets.US_ASCII);
    for (int tries = 0; tries < TRIES_MAX; tries++) {
      long hash = JobKey.hashOf(id);
      if (hash >= shard.firstHash() && hash <= shard.lastHash()) {
        break;
      }
      long digits = cluster.random.nextLong();
      for (int i = 1; i <= VARIED_DIGITS; i++, digits >>>= 4) {
        id[id.length - i] = HEX[(int) digits & 15];
      }
    }
    return new String(id, StandardCharsets.US_ASCII);
  }

  private String anyId() {
    long high = ((cluster.random.nextLong() ^ salt) & ~0xF000L) | 0x4000L;
    long low = (cluster.random.nextLong() >>> 2) | Long.MIN_VALUE;
    return new UUID(high, low).toString();
  }
}
