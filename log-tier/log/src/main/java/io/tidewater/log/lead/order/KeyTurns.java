package io.tidewater.log.lead.order;

import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.Transitions;
import io.tidewater.log.lead.limits.LimitGate.Verdict;
import io.tidewater.log.life.JobEvent.Block;
import io.tidewater.log.life.JobEvent.Unblock;
import io.tidewater.log.life.JobState.Blocked;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.lines.Line;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the jobs of an order key through in turn. Those that run keep their turns, the first of the
 * others get what the key's concurrency leaves, and the rest are blocked.
 *
 * <p>A keyed job starts only once its lease is on record, and {@link #check} comes before that. So
 * a lowered concurrency can take turns back at leisure. Nor need a turn be given in the entry that
 * frees it, and a new leader makes up for those that were not.
 */
public final class KeyTurns {
  private static final int LINES_PER_FLUSH = 1_024;

  /**
   * A line's reviews are equal, so that one waits for a read however many were asked for. Each
   * passes over all that has been read, and every enqueue into a long line may ask for one.
   */
  private record Review(KeyTurns turns, Line line) implements Runnable {
    @Override
    public void run() {
      turns.review(line);
    }
  }

  private final Proposals proposals;
  private final Transitions transitions;
  private final HashRange hashRange;
  private final Supplier<Policies> policies;
  private final Fronts fronts;
  private final FrontReads reads;
  private final LineWalk walk;
  private final Successors successors;
  private final RuinedInLine ruined;
  private Map<Long, Integer> concurrencies = Map.of();

  public KeyTurns(
      ShardStore store,
      Proposals proposals,
      Transitions transitions,
      HashRange hashRange,
      Supplier<Policies> policies,
      Fronts fronts) {
    this.proposals = proposals;
    this.transitions = transitions;
    this.hashRange = hashRange;
    this.policies = policies;
    this.fronts = fronts;
    reads = new FrontReads(store, proposals, fronts);
    walk = new LineWalk(store, proposals, fronts);
    ruined = new RuinedInLine(store, proposals, transitions, hashRange);
    successors = new Successors(store, transitions, hashRange, fronts);
  }

  /** Whether a waiting job may be leased. After {@code WAIT}, {@code retry} runs in time. */
  public Verdict check(JobRef job, Runnable retry) {
    Line line = Line.of(job);
    if (!fronts.isStrict(line) && !settle(job, retry)) {
      return Verdict.WAIT;
    }
    Front front = fronts.existing(line);
    JobRef now = proposals.current(job);
    boolean passes = now != null && !now.isBlocked();
    // The next job is then at hand when this one ends, and gets its turn in the same entry.
    if (passes && front != null && !fronts.isWhole(front) && !knowsNext(front)) {
      reads.readOn(front, () -> {});
    }
    return passes ? Verdict.PASS : Verdict.REFUSE;
  }

  private boolean knowsNext(Front front) {
    return fronts.firstOf(front).stream().anyMatch(JobRef::isBlocked);
  }

  /**
   * Gives every turn that is owed in the job's line. If it cannot yet, {@code retry} runs in time.
   */
  public boolean settle(JobRef job, Runnable retry) {
    Front front = fronts.of(Line.of(job));
    boolean settled = settle(front);
    if (!settled) {
      reads.readOn(front, retry);
    }
    return settled;
  }

  /** The first job that has a turn in this one's line, which must have been settled just now. */
  public @Nullable JobRef holderBefore(JobRef job) {
    return fronts.firstOf(fronts.of(Line.of(job))).stream()
        .filter(other -> !other.isBlocked())
        .findFirst()
        .orElse(null);
  }

  public void tick() {
    Map<Long, Integer> inForce = policies.get().keyConcurrencies();
    if (fronts.takeOverflow() || !inForce.equals(concurrencies)) {
      concurrencies = inForce;
      walk.again();
    }
    ruined.tick();
    fronts.trim();
  }

  public void flush() {
    for (int left = LINES_PER_FLUSH; left > 0 && !reads.isBehind(); left--) {
      Line line = fronts.nextUnsettled();
      if (line == null) {
        break;
      }
      review(line);
    }
    reads.flush();
    successors.flush();
    walk.step();
  }

  private void review(Line line) {
    if (hashRange.serves(line.key())) {
      Front front = fronts.of(line);
      if (!settle(front)) {
        reads.readOn(front, new Review(this, line));
      }
      fronts.release(front);
    }
  }

  /** Gives and takes the line's turns. False if more of it must be read first. */
  private boolean settle(Front front) {
    int turns = fronts.useConcurrencyOf(front.line());
    boolean isWhole = fronts.isWhole(front);
    boolean hasAllHolders = isWhole;
    List<JobRef> idle = new ArrayList<>();
    int running = 0;
    long lastRunning = 0;
    for (JobRef job : fronts.firstOf(front)) {
      if (job.isBlocked() && !isOvertaken(job)) {
        hasAllHolders = true;
        if (running + idle.size() >= turns) {
          break;
        }
      }
      if (job.fillsSlot()) {
        running++;
        lastRunning = job.sequence();
      } else {
        idle.add(job);
      }
    }
    if (!hasAllHolders) {
      return false;
    }
    int free = Math.clamp(turns - running, 0, idle.size());
    for (JobRef job : idle.subList(0, free)) {
      if (job.isBlocked()) {
        transitions.apply(job, new Unblock());
      }
    }
    // From the back, so that each mark is true even if the log ends among them.
    for (JobRef job : idle.subList(free, idle.size()).reversed()) {
      boolean isOvertaken = job.sequence() < lastRunning;
      if (!job.isBlocked() || isOvertaken(job) != isOvertaken) {
        transitions.apply(job, new Block(isOvertaken));
      }
    }
    return isWhole || running + idle.size() >= turns;
  }

  private static boolean isOvertaken(JobRef job) {
    return job.state() instanceof Blocked blocked && blocked.isOvertaken();
  }
}
