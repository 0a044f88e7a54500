package io.tidewater.server.node;

import io.tidewater.control.ClusterClock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.SqsLabels;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a message that a shard will judge by the time, until peers have confirmed this node's.
 * Nothing on a machine shows that it was paused with its clocks, and a wait that it dated by them
 * would be short by the pause. Plain enqueues, completions and a lease's first record, which are
 * most messages, do not wait: the followers' acknowledgements show the pause, and the leader dates
 * them again before it answers.
 */
final class DatedMessages {
  /** Shorter than the silence that ends a dispatcher's session. */
  private static final long SHORT_WAIT_MILLIS = 400;

  private static final int NO_SHARD = -1;

  /** One with {@link #NO_SHARD} only keeps its place behind an earlier one of its sender. */
  private record Held(int shard, long check, long sinceMillis, Runnable delivery) {}

  private final int self;
  private final ClusterClock clock;
  private final Supplier<Topology> topology;
  private final IntUnaryOperator leaderOf;
  private final Map<Link, Queue<Held>> ofClients = new LinkedHashMap<>();
  private final Map<Integer, Queue<Held>> ofDispatchers = new LinkedHashMap<>();
  private final Set<String> expiringQueues = new HashSet<>();
  private @Nullable Topology knownTopology;
  private long latestCheck;

  /** {@code leaderOf} gives the node that leads a shard, or 0 if none is known. */
  DatedMessages(
      int self, ClusterClock clock, Supplier<Topology> topology, IntUnaryOperator leaderOf) {
    this.self = self;
    this.clock = clock;
    this.topology = topology;
    this.leaderOf = leaderOf;
  }

  void pass(Link client, ShardRequest request, Runnable delivery) {
    pass(ofClients, client, isDated(request) ? request.shard() : NO_SHARD, delivery);
  }

  void pass(int dispatcher, RelayMessage.ToRelay message, Runnable delivery) {
    int shard =
        message instanceof RelayMessage.Demand demand
                && demand.reports().stream().anyMatch(this::isDated)
            ? demand.shard()
            : NO_SHARD;
    pass(ofDispatchers, dispatcher, shard, delivery);
  }

  private <S> void pass(Map<S, Queue<Held>> lines, S sender, int shard, Runnable delivery) {
    if (shard == NO_SHARD && !lines.containsKey(sender)) {
      delivery.run();
      return;
    }
    if (shard != NO_SHARD) {
      latestCheck = clock.nextCheck();
    }
    lines
        .computeIfAbsent(sender, _ -> new ArrayDeque<>())
        .add(new Held(shard, latestCheck, clock.monotonicMillis(), delivery));
  }

  void flush() {
    if (isAtRest()) {
      return;
    }
    release(ofClients, /* waitsWhileLeading= */ true);
    release(ofDispatchers, /* waitsWhileLeading= */ false);
    if (!isAtRest()) {
      clock.check(latestCheck);
    }
  }

  boolean isAtRest() {
    return ofClients.isEmpty() && ofDispatchers.isEmpty();
  }

  private void release(Map<?, Queue<Held>> lines, boolean waitsWhileLeading) {
    for (Queue<Held> line : lines.values()) {
      while (!line.isEmpty() && mayGo(line.element(), waitsWhileLeading)) {
        Held next = line.remove();
        if (next.shard() != NO_SHARD && leaderOf.applyAsInt(next.shard()) == self) {
          clock.keep();
        }
        next.delivery().run();
      }
    }
    lines.values().removeIf(Queue::isEmpty);
  }

  /** A replica with no leader may be about to lead. The clock itself gives up on silent peers. */
  private boolean mayGo(Held held, boolean waitsWhileLeading) {
    if (held.shard() == NO_SHARD || clock.mayDateAfter(held.check())) {
      return true;
    }
    int leader = leaderOf.applyAsInt(held.shard());
    boolean isOverdue = clock.monotonicMillis() - held.sinceMillis() >= SHORT_WAIT_MILLIS;
    return leader == self ? isOverdue && !waitsWhileLeading : isOverdue || leader != 0;
  }

  private boolean isDated(ShardRequest request) {
    return switch (request) {
      case ShardRequest.Enqueue enqueue -> isAnyDated(enqueue.jobs());
      case ShardRequest.Settle settle -> settle.outcomes().stream().anyMatch(this::isDated);
      default -> true;
    };
  }

  private boolean isAnyDated(List<NewJob> jobs) {
    for (NewJob job : jobs) {
      if (isDated(job)) {
        return true;
      }
    }
    return false;
  }

  private boolean isDated(RelayMessage.Report report) {
    Long endsAtMillis = report.endsAtMillis();
    return endsAtMillis == null
        ? isDated(report.outcome())
        : clock.isBehind(endsAtMillis - report.outcome().millis());
  }

  private boolean isDated(Outcome outcome) {
    return outcome.action() != Outcome.Action.COMPLETE || hasPeersButNoFollowers();
  }

  private boolean hasPeersButNoFollowers() {
    ClusterMap map = topology.get().map();
    return map.copies() == 1 && map.members().size() > 1;
  }

  private boolean isDated(NewJob job) {
    Topology now = topology.get();
    if (!now.equals(knownTopology)) {
      knownTopology = now;
      expiringQueues.clear();
      now.map()
          .policies()
          .forEach((name, policy) -> {
            if (policy.expiresInMillis() != null) {
              expiringQueues.add(name.queue());
            }
          });
    }
    return job.delayMillis() > 0
        || job.awaits() != null
        || job.runsAgain()
        || hasPeersButNoFollowers()
        || job.expiresInMillis() > 0
        || expiringQueues.contains(job.queue())
        || (job.sqs() != null
            && job.sqs().takesQueuesDelay()
            && SqsLabels.delayMillis(SqsLabels.policyOf(job.queue(), now.map())) > 0);
  }
}
