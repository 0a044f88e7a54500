package io.tidewater.log.lead.expiry;

import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.lead.Transitions;
import io.tidewater.log.life.JobEvent.TimeUp;
import io.tidewater.log.store.FilteredScan;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.TypeName;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Tells jobs that their time is up: those that have not started in time, those whose leases have
 * run out unwatched, and lost ones that are due to go back to their places. One that a dispatcher
 * holds may be starting, or be renewed, so it waits until the dispatcher has given it back.
 */
public final class Expiry {

  private static final int JOBS_PER_STEP = 4_096;

  /** A block is read whole, so it is not read for each of its jobs in turn. */
  private static final long REVISIT_MILLIS = 500;

  /** What is left of a pass over jobs whose deadlines this leader has not been told. */
  private record Walk(Sequences.Kind kind, Predicate<TypeName> types, long from, long to) {}

  private final ShardStore store;
  private final Proposals proposals;
  private final Transitions transitions;
  private final HashRange hashRange;
  private final Supplier<Policies> policies;
  private final Supplier<ShardLeader.Listener> relay;
  private final Predicate<JobRef> mayRelay;
  private final Clock clock;
  private final Deadlines deadlines;
  private final ArrayDeque<Walk> walks = new ArrayDeque<>();
  private Map<TypeName, Long> expiries = Map.of();
  private boolean started;
  private boolean reading;

  public Expiry(
      ShardStore store,
      Proposals proposals,
      Transitions transitions,
      HashRange hashRange,
      Supplier<Policies> policies,
      Supplier<ShardLeader.Listener> relay,
      Predicate<JobRef> mayRelay,
      Clock clock,
      Deadlines deadlines) {
    this.store = store;
    this.proposals = proposals;
    this.transitions = transitions;
    this.hashRange = hashRange;
    this.policies = policies;
    this.relay = relay;
    this.mayRelay = mayRelay;
    this.clock = clock;
    this.deadlines = deadlines;
  }

  public boolean isOverdue(JobRef job) {
    long deadline = deadlines.endOf(job);
    return deadline != Deadlines.NEVER && deadline <= clock.wallMillis();
  }

  /** For an overdue job. False if a dispatcher may hold it, or the log has no room for that now. */
  public boolean tryExpire(JobRef job) {
    // On a full disk, the drain of the jobs behind it goes first.
    if (!proposals.hasRoomForJobs()
        || (outrunsCheckpoints() && !store.storage().space().isFull())
        || !mayRelay.test(job)
        || relay.get().mayBeDispatched(job.sequence())) {
      return false;
    }
    return transitions.apply(job, new TimeUp());
  }

  /** For a job that {@linkplain JobRef#fillsSlot fills a slot}. */
  public void endLeaseIfOver(JobRef job) {
    long sequence = job.sequence();
    boolean isWatched =
        job.isLeased() ? relay.get().isDispatched(sequence) : relay.get().mayBeDispatched(sequence);
    if (job.isDue(clock.wallMillis()) && mayRelay.test(job) && !isWatched) {
      transitions.apply(job, new TimeUp());
    }
  }

  /** Ends the job's lease in time, though no dispatcher has it and no pull comes to it. */
  public void watchLease(JobRef job) {
    deadlines.note(job.sequence(), job.leaseOverAtMillis());
  }

  public void tick() {
    if (reading || !proposals.hasRoomForJobs() || outrunsCheckpoints()) {
      return;
    }
    planWalks();
    Sequences sequences = new Sequences(store);
    deadlines.prune(first ->
        first + Deadlines.BLOCK_JOBS <= store.nextSequence()
            && blockFrom(first, sequences).length == 0);
    LongStream.Builder due = LongStream.builder();
    int jobs = 0;
    long now = clock.wallMillis();
    for (long first; jobs < JOBS_PER_STEP && (first = deadlines.takeDue(now)) >= 0; ) {
      if (first + Deadlines.BLOCK_JOBS > store.nextSequence()
          && proposals.nextSequence() > store.nextSequence()) {
        deadlines.note(first, now + REVISIT_MILLIS);
      }
      LongStream.of(blockFrom(first, sequences)).forEach(due);
      jobs += Deadlines.BLOCK_JOBS;
    }
    if (jobs > 0) {
      examine(due.build().toArray());
    }
    if (!reading && !walks.isEmpty()) {
      walkOn(walks.remove());
    }
  }

  /** No worker paces it, and memory holds each dead letter's status until the index has it. */
  private boolean outrunsCheckpoints() {
    return store.hasManyUnwrittenStatuses();
  }

  private void planWalks() {
    if (!started) {
      started = true;
      walks.add(new Walk(Sequences.Kind.EXPIRING, _ -> true, 0, store.nextSequence()));
      // The relay reads only the first spilled leases.
      walks.add(new Walk(Sequences.Kind.MAYBE_LEASED, _ -> true, 0, store.durable().coldBelow()));
    }
    Policies inForce = policies.get();
    if (!inForce.expiries().equals(expiries)) {
      walks.removeIf(walk -> walk.kind() == Sequences.Kind.ALL);
      if (!inForce.expiries().isEmpty()) {
        walks.add(
            new Walk(
                Sequences.Kind.ALL,
                name -> inForce.expiresInMillis(name) > 0,
                0,
                proposals.nextSequence()));
      }
    }
    expiries = inForce.expiries();
  }

  private void walkOn(Walk walk) {
    if (walk.to() > store.nextSequence()) {
      walks.add(walk);
      return;
    }
    reading = true;
    new FilteredScan(store, walk.kind(), walk.types(), null, JOBS_PER_STEP)
        .list(
            walk.from(),
            walk.to(),
            listed -> {
              if (listed.next() < walk.to()) {
                walks.add(new Walk(walk.kind(), walk.types(), listed.next(), walk.to()));
              }
              examine(listed.sequences());
            });
  }

  private void examine(long[] sequences) {
    reading = true;
    new StoreReads(store)
        .find(
            sequences,
            found -> {
              reading = false;
              long revisitAt = clock.wallMillis() + REVISIT_MILLIS;
              for (JobRef applied : found.values()) {
                JobRef job = proposals.current(applied);
                if (job != null && hashRange.serves(job.hash())) {
                  expireOrRevisit(job, revisitAt);
                }
              }
            });
  }

  private void expireOrRevisit(JobRef job, long revisitAtMillis) {
    // The relay reports a lease that it knows of when that leaves its dispatcher.
    boolean isLeftLease = job.isLeased() && relay.get().dispatched(job.sequence()) == null;
    long deadline = isLeftLease ? job.leaseOverAtMillis() : deadlines.of(job);
    if (isLeftLease && deadline > clock.wallMillis()) {
      relay.get().foundLeased(job);
    }
    if (deadline > clock.wallMillis() || !tryExpire(job)) {
      deadlines.note(job.sequence(), Math.max(deadline, revisitAtMillis));
    }
  }

  private static long[] blockFrom(long first, Sequences sequences) {
    return sequences.list(
        Sequences.Kind.ALL, first, first + Deadlines.BLOCK_JOBS, Deadlines.BLOCK_JOBS);
  }
}
