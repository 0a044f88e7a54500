package io.tidewater.dispatch.lease;

import io.tidewater.dispatch.state.Company.Lost;
import io.tidewater.dispatch.state.Lease;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Pollers;
import io.tidewater.platform.Network;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.message.DispatchMessage.Loss;
import io.tidewater.protocol.message.DispatchMessage.LossesJudged;
import io.tidewater.protocol.message.DispatchMessage.LostLease;
import io.tidewater.protocol.message.DispatchMessage.PollersLost;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * Asks the other dispatchers about a poller before its lone loss is charged, as a job of theirs may
 * have killed it. One batch of losses is asked about at a time. Any doubt spares the job.
 */
public final class Inquests {
  private static final long ASK_EVERY = 100 * Nanos.MILLI;
  private static final int BATCH_MAX = 1_024;

  /** Counted, not timed, so that a pause of this node makes no other seem silent. */
  private static final int ASKS_MAX = 12;

  private record Case(Lease lease, long lostAt) {}

  private final int self;
  private final Network network;
  private final Pollers pollers;
  private final LinkedHashMap<Long, Case> waiting = new LinkedHashMap<>();
  private final Map<Long, Case> batch = new LinkedHashMap<>();
  private final Set<Long> shared = new TreeSet<>();

  /** The dispatchers that have yet to judge the whole batch. */
  private final Set<Integer> awaited = new TreeSet<>();

  private List<Integer> others = List.of();
  private long otherLeftAt = Nanos.NEVER;

  private long askedAt = Nanos.NEVER;
  private int asks;

  public Inquests(int self, Network network, Pollers pollers) {
    this.self = self;
    this.network = network;
    this.pollers = pollers;
  }

  public void mapChanged(ClusterMap map, long now) {
    List<Integer> before = others;
    others =
        map.members().stream()
            .filter(member -> member.dispatch() && !member.down() && member.id() != self)
            .map(ClusterMap.Member::id)
            .toList();
    otherLeftAt = Set.copyOf(others).containsAll(before) ? otherLeftAt : now;
  }

  void open(Lease lease, long lostAt) {
    waiting.put(lease.token().leaseId(), new Case(lease, lostAt));
  }

  void forget(Lease lease) {
    waiting.remove(lease.token().leaseId());
    batch.remove(lease.token().leaseId());
  }

  /** Gives up each lease that has been judged, with whether its loss is shared. */
  void tick(BiConsumer<Lease, Boolean> report, long now) {
    boolean due = now - askedAt >= ASK_EVERY;
    if (!batch.isEmpty() && (awaited.isEmpty() || (due && asks >= ASKS_MAX))) {
      close(report);
    }
    if (due && batch.isEmpty() && !waiting.isEmpty()) {
      begin();
    }
    if (due && !batch.isEmpty()) {
      ask(now);
    }
  }

  public void receive(int from, PollersLost question, long now) {
    Map<Long, Loss> losses = new LinkedHashMap<>();
    for (LostLease each : question.leases()) {
      var lost =
          new Lost(
              each.id(),
              each.queue(),
              each.job(),
              now - each.startedNanosAgo(),
              now - each.lostNanosAgo(),
              each.lengthMillis());
      // Time counts from this dispatcher's start, and it knows nothing of an earlier life.
      losses.put(
          each.id(), lost.startedAt() < 0 ? Loss.SHARED : pollers.judge(each.poller(), lost, now));
    }
    network.send(from, new LossesJudged(losses));
  }

  public void receive(int from, LossesJudged answer) {
    boolean whole = true;
    for (long id : batch.keySet()) {
      Loss loss = answer.losses().getOrDefault(id, Loss.NOT_YET_KNOWN);
      whole &= loss != Loss.NOT_YET_KNOWN;
      if (loss == Loss.SHARED) {
        shared.add(id);
      }
    }
    if (whole) {
      awaited.remove(from);
    }
  }

  private void begin() {
    while (batch.size() < BATCH_MAX && !waiting.isEmpty()) {
      Map.Entry<Long, Case> next = waiting.pollFirstEntry();
      batch.put(next.getKey(), next.getValue());
    }
    shared.clear();
    awaited.clear();
    awaited.addAll(others);
    asks = 0;
  }

  private void ask(long now) {
    askedAt = now;
    asks++;
    List<LostLease> leases = new ArrayList<>();
    batch.forEach((id, each) ->
        leases.add(
            new LostLease(
                id,
                Objects.requireNonNull(each.lease.taker().tag()).process(),
                each.lease.type().queue().name(),
                each.lease.key(),
                now - each.lease.startedAt(),
                now - each.lostAt,
                each.lease.lengthMillis())));
    var question = new PollersLost(leases);
    awaited.forEach(node -> network.send(node, question));
  }

  private void close(BiConsumer<Lease, Boolean> report) {
    boolean anySilent = !awaited.isEmpty();
    if (anySilent) {
      // The same silence would spare these, a second later.
      batch.putAll(waiting);
      waiting.clear();
    }
    batch.forEach((id, each) -> {
      if (shared.contains(id)) {
        each.lease.type().markLostWithForeignJobs();
      }
      report.accept(
          each.lease, shared.contains(id) || anySilent || otherLeftAt > each.lease.startedAt());
    });
    batch.clear();
  }
}
