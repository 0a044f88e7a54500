package io.tidewater.log.quota;

import io.tidewater.log.quota.QuotaMessage.BytesCounted;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the quotas of the queues whose home is this shard. It keeps nothing between two
 * divisions, so a failover or a split has nothing to hand over.
 */
public final class Divider {
  /** Older reports would make a queue seem full that has drained since. */
  private static final long PASS_MILLIS_MAX = 2_000;

  /** After a quota is lowered, those that have reported wait this long for the rest. */
  public static final long PATIENCE_MILLIS = 300;

  private record Report(int leader, BytesCounted message) {
    Holding holding() {
      return message.holding();
    }
  }

  private final int home;
  private final Platform platform;
  private final Supplier<Topology> topology;
  private final LongPredicate ownsHash;
  private final Executor afterCommit;
  private final Map<String, Pass> passes = new LinkedHashMap<>();

  public Divider(
      int home,
      Platform platform,
      Supplier<Topology> topology,
      LongPredicate ownsHash,
      Executor afterCommit) {
    this.home = home;
    this.platform = platform;
    this.topology = topology;
    this.ownsHash = ownsHash;
    this.afterCommit = afterCommit;
  }

  /** The first pass recalls nothing, so that beside a silent shard all keep what they have. */
  public void divide(String queue, long quotaBytes) {
    Pass last = passes.get(queue);
    // No shard answers a pass for another quota.
    boolean isUnderWay = last != null && (last.isComplete || last.quotaBytes == quotaBytes);
    if ((isHomeOf(queue) || isDeputyOf(queue)) && !isUnderWay) {
      new Pass(queue, quotaBytes, Recall.NOTHING).start();
    }
  }

  public void receive(int from, BytesCounted counted) {
    Pass pass = passes.get(counted.queue());
    if (pass != null && pass.id == counted.pass() && !pass.isComplete) {
      pass.receive(new Report(from, counted));
    }
  }

  public void tick() {
    passes.values().removeIf(Pass::isOverdue);
    passes.values().removeIf(Pass::dividesSurrenders);
    passes.values().forEach(Pass::askIfDue);
  }

  /** The shard after the queue's home, which divides {@link Surrender}s if that one is silent. */
  public static ClusterMap.@Nullable Shard deputyOf(String queue, Topology topology) {
    List<ClusterMap.Shard> shards = topology.shards();
    ClusterMap.Shard home = topology.shardOf(JobKey.hashOf(queue));
    return home == null ? null : shards.get((shards.indexOf(home) + 1) % shards.size());
  }

  private boolean isDeputyOf(String queue) {
    ClusterMap.Shard deputy = deputyOf(queue, topology.get());
    return deputy != null && deputy.id() == home;
  }

  private boolean isHomeOf(String queue) {
    return ownsHash.test(JobKey.hashOf(queue));
  }

  private long now() {
    return platform.clock().monotonicMillis();
  }

  /** One recall, and the reports that follow it. */
  private final class Pass {
    private final long id = platform.random().nextLong();
    private final long startedAtMillis = now();
    private final String queue;
    private final long quotaBytes;
    private final Recall recall;
    private final Map<Integer, Report> reports = new TreeMap<>();
    private long askAtMillis = startedAtMillis;
    private boolean isComplete;

    Pass(String queue, long quotaBytes, Recall recall) {
      this.queue = queue;
      this.quotaBytes = quotaBytes;
      this.recall = recall;
    }

    void start() {
      passes.put(queue, this);
      askIfDue();
    }

    boolean isOverdue() {
      return !isComplete && now() - startedAtMillis > PASS_MILLIS_MAX;
    }

    /** Returns whether that has ended it. */
    boolean dividesSurrenders() {
      if (isComplete || now() - startedAtMillis < PATIENCE_MILLIS) {
        return false;
      }
      List<Report> inTurn = List.copyOf(reports.values());
      List<Grant> grants =
          Surrender.grantsOf(quotaBytes, inTurn.stream().map(Report::holding).toList());
      send(inTurn, grants);
      return !grants.isEmpty();
    }

    /** A split's child is asked too, as it serves its range before the map says so. */
    void askIfDue() {
      if (isComplete || now() < askAtMillis) {
        return;
      }
      askAtMillis = now() + QuotaMessage.RESEND_MILLIS;
      for (ClusterMap.Shard shard : topology.get().map().groups()) {
        if (shard.id() != ClusterMap.CONTROL_GROUP && !reports.containsKey(shard.id())) {
          var ask = new QuotaMessage.CountBytes(shard.id(), queue, quotaBytes, home, id, recall);
          shard.replicas().forEach(node -> platform.network().send(node, ask));
        }
      }
    }

    void receive(Report report) {
      // A parent that reported before its split ended has counted the child's jobs too.
      List<Hashes> reported = List.of(report.holding().hashes());
      reports.values().removeIf(earlier -> earlier.holding().hashes().overlapsAny(reported));
      reports.put(report.message().counted(), report);
      List<Hashes> all = reports.values().stream().map(each -> each.holding().hashes()).toList();
      if (Hashes.gapsBetween(all).isEmpty() && !isOverdue()) {
        isComplete = true;
        conclude();
      }
    }

    private void conclude() {
      List<Report> inTurn = new ArrayList<>(reports.values());
      Collections.shuffle(inTurn, platform.random());
      Division division = new Division(quotaBytes, inTurn.stream().map(Report::holding).toList());
      Recall next = division.recallAfter(recall);
      if (next != null) {
        new Pass(queue, quotaBytes, next).start();
      } else if (isHomeOf(queue)) {
        // Any later home then counts after this one, and so sees each grant or voids it.
        afterCommit.execute(() -> {
          passes.remove(queue);
          send(inTurn, division.grants());
        });
      } else {
        passes.remove(queue);
      }
    }

    private void send(List<Report> inTurn, List<Grant> grants) {
      for (int i = 0; i < grants.size(); i++) {
        BytesCounted to = inTurn.get(i).message();
        var allowed = new QuotaMessage.Allowed(to.counted(), queue, to.ticket(), grants.get(i));
        platform.network().send(inTurn.get(i).leader(), allowed);
      }
    }
  }
}
