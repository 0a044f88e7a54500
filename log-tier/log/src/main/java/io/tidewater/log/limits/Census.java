package io.tidewater.log.limits;

import io.tidewater.platform.Network;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.LimitMessage.Count;
import io.tidewater.protocol.message.LimitMessage.CountLeases;
import io.tidewater.protocol.message.LimitMessage.LeasesCounted;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The leases of a queue that were open when an epoch began, until they end. Each shard is asked
 * until it has none left.
 */
final class Census {
  /** What is known of one shard. */
  private static final class Answer {
    int leader;
    long term;
    long askedAtMillis = Long.MIN_VALUE / 2;
    boolean awaited;
    @Nullable Count count;
  }

  final Epoch epoch;
  private final String queue;
  private final Network network;
  private final Map<Integer, Answer> answers = new TreeMap<>();
  private boolean coversAllHashes;
  private boolean confirmed;
  private boolean anyOpen = true;

  Census(String queue, Epoch epoch, Network network) {
    this.queue = queue;
    this.epoch = epoch;
    this.network = network;
  }

  /** Whether every lease of an earlier epoch is either counted or will never be recorded. */
  boolean isComplete() {
    return confirmed;
  }

  void ask(Topology topology, long now) {
    if (!anyOpen) {
      return;
    }
    for (ClusterMap.Shard shard : topology.map().shards()) {
      Answer answer = answers.get(shard.id());
      if (answer == null && !coversAllHashes) {
        answer = new Answer();
        answer.leader = shard.preferredLeader();
        answers.put(shard.id(), answer);
      }
      if (answer != null && isOwed(answer)) {
        long waitMillis =
            answer.awaited && answer.term > 0
                ? LimitMessage.RESEND_MILLIS
                : LimitMessage.ASK_MILLIS;
        if (now - answer.askedAtMillis >= waitMillis) {
          send(
              answer.awaited ? shard.replicas() : List.of(answer.leader),
              shard.id(),
              answer,
              topology,
              now);
        }
      }
    }
  }

  /** Returns false if the shard has changed so that its count no longer means the same. */
  boolean receive(
      int from,
      LeasesCounted counted,
      Topology topology,
      long now,
      Consumer<Runnable> afterCommit) {
    Answer answer = answers.get(counted.counted());
    if (answer == null || !counted.epoch().equals(epoch) || counted.term() < answer.term) {
      return true;
    }
    Count before = answer.count;
    Count count = counted.count();
    if (count == null) {
      if (before == null && counted.term() > answer.term) {
        answer.term = counted.term();
        send(List.of(from), counted.counted(), answer, topology, now);
      }
      return before == null || counted.term() == answer.term;
    }
    if (before != null && before.lastHash() != count.lastHash()) {
      return false;
    }
    answer.leader = from;
    answer.awaited = false;
    // An answer that was overtaken only holds permits back until the next.
    answer.count = before != null && before.open().isEmpty() ? before : count;
    if (!coversAllHashes && countsCoverAllHashes()) {
      coversAllHashes = true;
      // Any later issuer then counts after this one, at every shard.
      afterCommit.accept(() -> confirmed = true);
    }
    anyOpen = !coversAllHashes || answers.values().stream().anyMatch(this::isOwed);
    return true;
  }

  /** How many of the leases count against each limit. */
  Map<Limit.Name, Integer> openByLimit(Topology topology) {
    Map<Limit.Name, Integer> open = new HashMap<>();
    if (anyOpen) {
      for (Count count : counts()) {
        count
            .open()
            .forEach((type, leases) -> {
              for (Limit.Name limit : topology.limitsOf(queue, type)) {
                open.merge(limit, leases, Integer::sum);
              }
            });
      }
    }
    return open;
  }

  private boolean isOwed(Answer answer) {
    return answer.count == null ? !coversAllHashes : !answer.count.open().isEmpty();
  }

  private void send(List<Integer> nodes, int shard, Answer answer, Topology topology, long now) {
    answer.askedAtMillis = now;
    answer.awaited = true;
    var request = new CountLeases(shard, queue, epoch, answer.term, topology.map().version());
    nodes.forEach(node -> network.send(node, request));
  }

  /** During a split the map may lack the child, and its parent no longer answers for its range. */
  private boolean countsCoverAllHashes() {
    long covered = -1;
    for (Count count : counts()) {
      if (count.firstHash() - 1 <= covered) {
        covered = Math.max(covered, count.lastHash());
      }
    }
    return covered == Long.MAX_VALUE;
  }

  private List<Count> counts() {
    return answers.values().stream()
        .map(answer -> answer.count)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingLong(Count::firstHash))
        .toList();
  }
}
