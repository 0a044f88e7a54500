package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Conduct.JOBS_AVERAGED;
import static io.tidewater.dispatch.policy.Times.NEVER;
import static io.tidewater.dispatch.policy.Times.SECOND;

import org.jspecify.annotations.Nullable;

/**
 * Finds the concurrency at which a pool's sluggish types complete the most. It tries a little less
 * now and then. If more gets done, the downstream is being overloaded, and the limit keeps moving
 * whichever way does better until it no longer holds anything back. Otherwise there is no limit.
 */
final class ConcurrencySearch {
  /** Swinging by this much around the best concurrency loses about a tenth of the throughput. */
  private static final double STEP = 1.2;

  /** After so many good steps in a row they double in size. */
  private static final int STREAK = 3;

  /** So many steps at once are about a halving or a doubling. */
  private static final int STEPS_MAX = 4;

  /** So many jobs measure throughput to within a third of a step. */
  private static final int JOBS_PER_ROUND = 256;

  /** A try that did not help is followed by a rest this many times as long, so it costs 2%. */
  private static final int REST_FACTOR = 8;

  private static final int NO_LIMIT = Integer.MAX_VALUE;
  private static final long NOT_YET = Long.MAX_VALUE;

  /** The jobs that started under one limit, and have ended. */
  private static final class Round {
    long from;
    long firstStart = NOT_YET;
    int jobs;
    int answered;
    double heldSum;

    /** Each job stands for its run time over the number that ran beside it, by Little's law. */
    double time;

    double timeSquares;

    Round(long from) {
      this.from = from;
    }

    double rate() {
      return answered / time;
    }

    /** Of the rate, relative to it. */
    double variance() {
      return Math.max(0, timeSquares / (time * time) - 1.0 / jobs);
    }

    boolean mostlyTimedOut() {
      return 2 * answered < jobs;
    }

    /** It needs about as many jobs as run at once, or it would see only the shortest. */
    boolean isComplete(long now) {
      return (jobs >= JOBS_AVERAGED && mostlyTimedOut())
          || (jobs > 0
              && jobs >= heldSum / jobs * 3 / 4
              && (jobs >= JOBS_PER_ROUND || now - firstStart > 2 * SECOND));
    }
  }

  private final Slots slots;

  private int held;
  private int heldBefore;
  private double heldTime;
  private long heldChangedAt;

  private int limit = NO_LIMIT;
  private boolean overloaded;
  private boolean lowering;
  private boolean scales;
  private boolean follows;
  private boolean turned;
  private double steps;
  private int streak;
  private Round round = new Round(NEVER);
  private Round last = round;
  private long movedAt;
  private long restsUntil = NEVER;
  private long boundAt = NEVER;

  ConcurrencySearch(Slots slots) {
    this.slots = slots;
  }

  boolean isLimiting() {
    return limit != NO_LIMIT;
  }

  /** Whether less concurrency has been seen to complete more, and not just once. */
  boolean hasFoundOverload() {
    return overloaded;
  }

  /** Its own limit, if it has set one, for its peers to follow. */
  @Nullable Backoff backoff() {
    int whole = Math.max(1, overloaded ? slots.size() : heldBefore);
    return leads() ? new Backoff((double) limit / whole, overloaded) : null;
  }

  /** Takes a peer's limit in place of its own. */
  void follow(Backoff backoff, long now) {
    heldBefore = follows ? heldBefore : held;
    overloaded = backoff.overloaded();
    limit =
        (int) Math.max(1, Math.round(backoff.share() * (overloaded ? slots.size() : heldBefore)));
    follows = true;
    boundAt = now;
  }

  private boolean leads() {
    return isLimiting() && !follows;
  }

  /** Whether the last try has just shown that each slot adds its full share of completions. */
  boolean hasFoundNoQueue(long now) {
    return scales && now < restsUntil && !isLimiting();
  }

  boolean admits() {
    return held < limit;
  }

  /** Follows each change in the slots that the sluggish types hold. */
  void hold(int change, long now) {
    heldTime = heldTime(now);
    heldChangedAt = now;
    held += change;
    boundAt = leads() && held >= limit ? now : boundAt;
    round.from = round.from == NOT_YET && held <= limit ? now : round.from;
  }

  /** The slot time that they have used so far. A job notes it as it starts. */
  double heldTime(long now) {
    return heldTime + (double) held * (now - heldChangedAt);
  }

  /** {@code answered} is false for a job that failed after a long wait. */
  void finished(long startedAt, double heldTimeAtStart, boolean answered, long now) {
    double took = now - startedAt + 1.0;
    double beside = (heldTime(now) - heldTimeAtStart) / took;
    if (!follows && startedAt >= round.from && beside > 0) {
      round.firstStart = Math.min(round.firstStart, startedAt);
      round.jobs++;
      round.answered += answered ? 1 : 0;
      round.heldSum += beside;
      round.time += took / beside;
      round.timeSquares += took * took / (beside * beside);
      // Deciding at once keeps a whole batch from starting under the old limit.
      if ((isLimiting() || now - boundAt <= SECOND) && round.isComplete(now)) {
        decide(now);
      }
    }
  }

  /**
   * @param wantsMore whether any sluggish type is waiting for a slot
   * @param inDoubt the slots of all the types that may be slow. While most of those are not known
   *     to be sluggish, no limit could tell anything
   */
  void review(boolean wantsMore, int inDoubt, long now) {
    if (!isLimiting() && wantsMore && 2 * held >= inDoubt) {
      boundAt = now;
    }
    // A limit that was hard to find outlasts a gap in the jobs, or their flood would undo it.
    if (now - boundAt > (follows ? Times.LONG_RUN : overloaded ? Times.MEMORY / 4 : SECOND)) {
      lift();
    }
  }

  private void decide(long now) {
    double gain = StrictMath.log(round.rate() / last.rate());
    // It takes more to believe in an overload than to keep track of one.
    double noise = Math.sqrt(round.variance() + last.variance()) * (overloaded ? 1 : 2);
    double margin = Math.max(noise, steps * StrictMath.log(STEP) / 3);
    // Half steps stay closer to the best, but only where their gain stands out from the noise.
    double stepsMin = noise < StrictMath.log(STEP) / 6 && !slots.hasPeers() ? 0.5 : 1;
    if (round.mostlyTimedOut() && limit > 1) {
      overloaded = true;
      lowering = true;
      steps = STEPS_MAX;
      streak = 0;
    } else if (!isLimiting()) {
      // A rest is cut short when the downstream is plainly not what it was.
      if (now < restsUntil && Math.abs(gain) < STEPS_MAX * StrictMath.log(STEP)) {
        round = new Round(now);
        return;
      }
      lowering = true;
      steps = 1;
      streak = 0;
    } else if (!overloaded
        && last.answered == last.jobs
        && gain > STEPS_MAX * steps * StrictMath.log(STEP)) {
      // No step explains that. The downstream has recovered.
      lift();
      return;
    } else if (!lowering && round.heldSum / round.jobs < limit / (STEP * STEP)) {
      // Something else holds them back now.
      lift();
      return;
    } else if (lowering ? gain > margin : gain > -margin) {
      overloaded |= ++streak > 1;
      boolean farToGo = gain > steps * StrictMath.log(STEP) * 3 / 4;
      steps =
          farToGo && (streak >= STREAK || !turned)
              ? Math.min(2 * steps, STEPS_MAX)
              : Math.max(stepsMin, steps / 2);
    } else if (overloaded) {
      lowering = !lowering;
      turned = true;
      steps = Math.max(stepsMin, steps / 2);
      streak = 0;
    } else {
      restsUntil = now + REST_FACTOR * (now - movedAt);
      scales = lowering && gain < -steps * StrictMath.log(STEP) / 2;
      lift();
      return;
    }
    move(
        isLimiting() ? limit : Math.max(1, (int) Math.min(held, round.heldSum / round.jobs + 1)),
        now);
  }

  private void move(int from, long now) {
    heldBefore = isLimiting() ? heldBefore : from;
    double factor = StrictMath.pow(STEP, steps);
    lowering &= from > 1;
    limit =
        lowering
            ? Math.clamp(Math.round(from / factor), 1, from - 1)
            : Math.max(from + 1, (int) Math.round(from * factor));
    last = round;
    round = new Round(held <= limit ? now : NOT_YET);
    movedAt = now;
  }

  private void lift() {
    limit = NO_LIMIT;
    overloaded = false;
    turned = false;
    follows = false;
    round = new Round(heldChangedAt);
  }
}
