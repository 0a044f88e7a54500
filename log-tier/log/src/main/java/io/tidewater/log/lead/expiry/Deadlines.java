package io.tidewater.log.lead.expiry;

import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.life.JobState.Awaiting;
import io.tidewater.log.life.JobState.Blocked;
import io.tidewater.log.life.JobState.Dead;
import io.tidewater.log.life.JobState.Ending;
import io.tidewater.log.life.JobState.LaterPayload;
import io.tidewater.log.life.JobState.Leased;
import io.tidewater.log.life.JobState.Owing;
import io.tidewater.log.life.JobState.StandIn;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.TypeName;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * When each block of consecutive jobs may next have one that has expired. That is a few bits a job,
 * and nothing for jobs that cannot expire.
 */
public final class Deadlines implements Proposals.Watcher {
  static final long NEVER = Long.MAX_VALUE;
  static final int BLOCK_JOBS = 256;

  private record Block(long first, long atMillis) {}

  private final Supplier<Policies> policies;
  private final DeadLetterDeadlines letters;
  private final Map<Long, Block> byFirst = new HashMap<>();
  private final TreeSet<Block> byTime =
      new TreeSet<>(Comparator.comparingLong(Block::atMillis).thenComparingLong(Block::first));
  private int keptByLastPruning;

  public Deadlines(Supplier<Policies> policies, DeadLetterDeadlines letters) {
    this.letters = letters;
    this.policies = policies;
  }

  /** When time alone next changes the job. */
  long of(JobRef job) {
    return job.hasOwnDeadline()
            && job.state() instanceof Waiting waiting
            && waiting.awaitsItsPlace()
        ? Math.min(waiting.dueAtMillis(), endOf(job))
        : endOf(job);
  }

  /**
   * When the job expires unless it starts, or the lease that outlives it is over. Else {@link
   * #NEVER}.
   */
  long endOf(JobRef job) {
    long policyMillis = policies.get().expiresInMillis(job.name());
    if (policyMillis == 0 && !job.hasOwnDeadline()) {
      return NEVER;
    }
    return switch (job.state()) {
      case Waiting waiting ->
          Objects.requireNonNullElse(waiting.expiresAtMillis(policyMillis), NEVER);
      case Blocked blocked ->
          Objects.requireNonNullElse(blocked.next().expiresAtMillis(policyMillis), NEVER);
      case Awaiting awaiting -> awaiting.timesOutAtMillis();
      case Ending ending -> ending.overAtMillis();
      case Dead _ when job.fillsSlot() -> job.leaseOverAtMillis();
      // The relay finds the first, and a janitor the stand-ins.
      case Leased _, Dead _, Owing _, StandIn _, LaterPayload _ -> NEVER;
    };
  }

  @Override
  public void added(long sequence, Job job) {
    if (!policies.get().expiries().isEmpty()) {
      long millis = policies.get().expiresInMillis(new TypeName(job.queue(), job.type()));
      note(sequence, millis == 0 ? NEVER : job.dueAtMillis() + millis);
    }
  }

  @Override
  public void changed(JobRef job) {
    note(job.sequence(), of(job));
    letters.note(job.sequence(), letters.of(job));
  }

  void note(long sequence, long atMillis) {
    if (atMillis == NEVER) {
      return;
    }
    long first = sequence - sequence % BLOCK_JOBS;
    Block old = byFirst.get(first);
    if (old == null || atMillis < old.atMillis()) {
      if (old != null) {
        byTime.remove(old);
      }
      Block block = new Block(first, atMillis);
      byFirst.put(first, block);
      byTime.add(block);
    }
  }

  /** The first number of a block whose time has come, which is then forgotten; else -1. */
  long takeDue(long nowMillis) {
    if (byTime.isEmpty() || byTime.first().atMillis() > nowMillis) {
      return -1;
    }
    long first = byTime.removeFirst().first();
    byFirst.remove(first);
    return first;
  }

  /**
   * Most jobs finish long before they would expire, so their blocks go each time that the number
   * doubles.
   */
  void prune(LongPredicate isEmptyFrom) {
    if (byFirst.size() > 2 * keptByLastPruning + BLOCK_JOBS) {
      byTime.removeIf(
          block -> isEmptyFrom.test(block.first()) && byFirst.remove(block.first(), block));
      keptByLastPruning = byFirst.size();
    }
  }
}
