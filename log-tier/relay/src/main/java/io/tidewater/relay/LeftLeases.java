package io.tidewater.relay;

import io.tidewater.log.life.JobState;
import io.tidewater.log.life.Lease;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage.ForeignLeases;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * The open leases that were left behind when their dispatcher was lost or their queue moved. Each
 * queue's present dispatcher is told of them, as they still fill its workers' slots. So is the
 * shard, which ends them: a pull would come to them only after the backlog, or never.
 */
final class LeftLeases {
  private static final long REVIEW_MILLIS = 250;
  private static final int BYTES_PER_LEASE = 128;

  /** Keeps a feed small. */
  private static final int TYPES_TOLD_MAX = 4_096;

  private record Left(TypeName name, long sinceMillis, long endsAtMillis) {}

  private record Kind(TypeName name, int holder) {}

  private final Clock clock;
  private final LongSupplier budgetBytes;
  private final Consumer<JobRef> watchEnd;
  private final Map<Long, Left> bySequence = new LinkedHashMap<>();

  /** Those past the budget. */
  private final LeaseTallies surplus = new LeaseTallies(TYPES_TOLD_MAX);

  private long reviewAtMillis = Long.MAX_VALUE;

  LeftLeases(Clock clock, LongSupplier budgetBytes, Consumer<JobRef> watchEnd) {
    this.clock = clock;
    this.budgetBytes = budgetBytes;
    this.watchEnd = watchEnd;
  }

  /** For a job that may not be at its queue's dispatcher. */
  void note(JobRef job) {
    if (job.isLeased()) {
      watchEnd.accept(job);
    }
    if (!(job.isLeased() && job.state() instanceof JobState.Leased leased)
        || LeaseToken.isVisibilityTimeout(leased.lease().id())) {
      forget(job.sequence());
      return;
    }
    Left before = bySequence.get(job.sequence());
    if (before != null || bySequence.size() < budgetBytes.getAsLong() / BYTES_PER_LEASE) {
      long since = before != null ? before.sinceMillis : lastRenewalOf(leased.lease());
      bySequence.put(job.sequence(), new Left(job.name().whole(), since, job.atMillis()));
      surplus.remove(job.sequence());
    } else {
      surplus.add(job.name().whole(), job.sequence(), lastRenewalOf(leased.lease()));
    }
    reviewAtMillis = reviewAtMillis == Long.MAX_VALUE ? Long.MIN_VALUE : reviewAtMillis;
  }

  void noteCold(ShardStore store) {
    int count = Math.clamp(budgetBytes.getAsLong() / BYTES_PER_LEASE, 1, Integer.MAX_VALUE);
    long[] cold =
        new Sequences(store)
            .list(Sequences.Kind.MAYBE_LEASED, 0, store.durable().coldBelow(), count);
    new StoreReads(store).find(cold, found -> found.values().forEach(this::note));
  }

  void forget(long sequence) {
    surplus.remove(sequence);
    if (!bySequence.isEmpty()) {
      bySequence.remove(sequence);
    }
  }

  /** A new dispatcher must hear of them no later than of the jobs that wait. */
  void rerouted() {
    reviewAtMillis = Long.MIN_VALUE;
  }

  void flush(Lanes lanes, InFlight inFlight, Sessions sessions) {
    if (reviewAtMillis == Long.MAX_VALUE || clock.monotonicMillis() < reviewAtMillis) {
      return;
    }
    long now = clock.wallMillis();
    Map<Session, Map<Kind, ForeignLeases>> news = new HashMap<>();
    for (var each = bySequence.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Long, Left> entry = each.next();
      Left lease = entry.getValue();
      Dispatched out = inFlight.get(entry.getKey());
      QueueLanes queue = lanes.queue(lease.name.queue());
      Session target = queue.target();
      if (lease.endsAtMillis <= now || (out != null && out.session().equals(target))) {
        each.remove();
      } else if (target != null && queue.feeds(target)) {
        int holder = out == null ? 0 : out.session().node();
        count(
            new ForeignLeases(lease.name, holder, 1, lease.sinceMillis),
            news.computeIfAbsent(target, _ -> new LinkedHashMap<>()));
      }
    }
    if (!surplus.isEmpty()) {
      LongStream.of(inFlight.select(_ -> true)).forEach(surplus::remove);
    }
    for (ForeignLeases leases : surplus.list()) {
      QueueLanes queue = lanes.queue(leases.name().queue());
      Session target = queue.target();
      if (target != null && queue.feeds(target)) {
        count(leases, news.computeIfAbsent(target, _ -> new LinkedHashMap<>()));
      }
    }
    for (Session session : sessions.all()) {
      session.tellOf(
          news.getOrDefault(session, Map.of()).values().stream().limit(TYPES_TOLD_MAX).toList());
    }
    reviewAtMillis =
        bySequence.isEmpty() && surplus.isEmpty()
            ? Long.MAX_VALUE
            : clock.monotonicMillis() + REVIEW_MILLIS;
  }

  private static void count(ForeignLeases more, Map<Kind, ForeignLeases> counts) {
    counts.merge(
        new Kind(more.name(), more.holder()),
        more,
        (sum, _) ->
            new ForeignLeases(
                more.name(),
                more.holder(),
                sum.count() + more.count(),
                Math.min(sum.sinceMillis(), more.sinceMillis())));
  }

  private long lastRenewalOf(Lease lease) {
    Long length = lease.lengthMillis();
    return Math.min(clock.wallMillis(), lease.endsAtMillis() - (length == null ? 0 : length));
  }
}
