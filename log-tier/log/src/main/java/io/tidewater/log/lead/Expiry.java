package io.tidewater.log.lead;

import io.tidewater.log.store.FilteredScan;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Status;
import io.tidewater.protocol.TypeName;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Makes dead letters of the jobs that have not started in time. One that a dispatcher holds may be
 * starting, so it waits until the dispatcher has given it back.
 */
public final class Expiry {
  private static final String ERROR = "expired";
  private static final int JOBS_PER_STEP = 4_096;

  /** A block is read whole, so it is not read for each of its jobs in turn. */
  private static final long REVISIT_MILLIS = 500;

  /** What is left of a pass over jobs whose deadlines this leader has not been told. */
  private record Walk(Sequences.Kind kind, Predicate<TypeName> types, long from, long to) {}

  private final ShardLeader leader;
  private final Proposals proposals;
  private final Deadlines deadlines;
  private final ArrayDeque<Walk> walks = new ArrayDeque<>();
  private Map<TypeName, Long> expiries = Map.of();
  private boolean started;
  private boolean reading;

  Expiry(ShardLeader leader, Deadlines deadlines) {
    this.leader = leader;
    this.deadlines = deadlines;
    proposals = leader.proposals;
  }

  public boolean isOverdue(JobRef job) {
    long deadline = deadlines.of(job);
    return deadline != Deadlines.NEVER && deadline <= leader.clock.wallMillis();
  }

  /** For an overdue job. False if a dispatcher may hold it, or the log has no room for that now. */
  public boolean tryExpire(JobRef job) {
    // On a full disk, the drain of the jobs behind it goes first.
    if (!proposals.hasRoomForJobs()
        || (outrunsCheckpoints() && !leader.store.storage().space().isFull())
        || !leader.mayRelay(job)
        || leader.relay().mayBeDispatched(job.sequence())) {
      return false;
    }
    Status dead = job.statusOrInitial().next(Status.State.DEAD, 0, leader.clock.wallMillis(), 0);
    proposals.setStatus(job.with(dead.withError(ERROR)));
    return true;
  }

  void tick() {
    if (reading || !proposals.hasRoomForJobs() || outrunsCheckpoints()) {
      return;
    }
    planWalks();
    Sequences sequences = new Sequences(leader.store);
    deadlines.prune(first ->
        first + Deadlines.BLOCK_JOBS <= leader.store.nextSequence()
            && blockFrom(first, sequences).length == 0);
    LongStream.Builder due = LongStream.builder();
    int jobs = 0;
    long now = leader.clock.wallMillis();
    for (long first; jobs < JOBS_PER_STEP && (first = deadlines.takeDue(now)) >= 0; ) {
      if (first + Deadlines.BLOCK_JOBS > leader.store.nextSequence()
          && proposals.nextSequence() > leader.store.nextSequence()) {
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
    return leader.store.cold().unflushedMemoryBytes()
        >= 2L * leader.store.storage().statusBytesPerWrite();
  }

  private void planWalks() {
    if (!started) {
      started = true;
      walks.add(new Walk(Sequences.Kind.EXPIRING, _ -> true, 0, leader.store.nextSequence()));
    }
    Policies policies = leader.policies();
    if (!policies.expiries().equals(expiries)) {
      walks.removeIf(walk -> walk.kind() == Sequences.Kind.ALL);
      if (!policies.expiries().isEmpty()) {
        walks.add(
            new Walk(
                Sequences.Kind.ALL,
                name -> policies.expiresInMillis(name) > 0,
                0,
                proposals.nextSequence()));
      }
    }
    expiries = policies.expiries();
  }

  private void walkOn(Walk walk) {
    if (walk.to() > leader.store.nextSequence()) {
      walks.add(walk);
      return;
    }
    reading = true;
    new FilteredScan(leader.store, walk.kind(), walk.types(), JOBS_PER_STEP)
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
    leader.reads.find(
        sequences,
        found -> {
          reading = false;
          long revisitAt = leader.clock.wallMillis() + REVISIT_MILLIS;
          for (JobRef applied : found.values()) {
            JobRef job = proposals.current(applied);
            if (job != null && leader.owns(job.hash()) && !(isOverdue(job) && tryExpire(job))) {
              deadlines.note(job.sequence(), Math.max(deadlines.of(job), revisitAt));
            }
          }
        });
  }

  private static long[] blockFrom(long first, Sequences sequences) {
    return sequences.list(
        Sequences.Kind.ALL, first, first + Deadlines.BLOCK_JOBS, Deadlines.BLOCK_JOBS);
  }
}
