package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Times.LASTING;
import static io.tidewater.dispatch.policy.Times.LONG_RUN;
import static io.tidewater.dispatch.policy.Times.MEMORY;
import static io.tidewater.dispatch.policy.Times.NEVER;

import org.jspecify.annotations.Nullable;

/**
 * Finds the concurrency at which a pool's sluggish types complete the most, by hill climbing. It
 * tries a little less now and then. If more gets done, the downstream is being overloaded, and the
 * limit keeps moving whichever way does better until it no longer holds anything back. Otherwise
 * there is no limit.
 */
final class ConcurrencySearch {
  /** The least step, as a logarithm. Swinging by it around the best limit loses under a tenth. */
  private static final double STEP_MIN = 0.15;

  /** As in a binary search, steps double or halve, and so does the limit at most. */
  private static final double GROWTH = 2;

  private static final double STEP_MAX = StrictMath.log(GROWTH);

  /** A try that did not help is followed by a rest this many times as long, so it costs 2%. */
  private static final int REST_FACTOR = 8;

  /** Around the best limit it turns after two steps. More in a row mean that it has far to go. */
  private static final int STREAK = 3;

  /** In a collapse the gain equals the step, and in a plain queue it is zero. This parts them. */
  private static final double GAIN_SHARE = 0.33;

  private static final int OTHER_LINE_FACTOR = 8;

  private static final int NO_LIMIT = Integer.MAX_VALUE;

  private final Slots slots;
  private final StuckJobs stuck = new StuckJobs();

  /** Slots, less those of the stuck jobs. */
  private int held;

  private int heldBefore;
  private final Average run = new Average(LONG_RUN);
  private final Average runSquared = new Average(LONG_RUN);
  private double heldTime;
  private long heldChangedAt;

  private int limit = NO_LIMIT;
  private boolean overloaded;
  private boolean follows;
  private boolean wantedMore;

  /** The last change in the limit's logarithm. */
  private double step;

  /** How many rounds in a row have sent it on in the same direction. */
  private int streak;

  /** Whether a step of this try has gained more than its own size. */
  private boolean gainedTooMuch;

  private boolean turned;
  private Round round = new Round(NEVER);
  private Round last = round;
  private long restsUntil = NEVER;
  private long boundAt = NEVER;

  ConcurrencySearch(Slots slots) {
    this.slots = slots;
  }

  int held() {
    return held;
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
    return leads() ? new Backoff((double) limit / whole(), overloaded) : null;
  }

  /** Takes a peer's limit in place of its own. */
  void follow(Backoff backoff, long now) {
    heldBefore = follows ? heldBefore : held;
    overloaded = backoff.overloaded();
    limit = (int) Math.max(1, Math.round(backoff.share() * whole()));
    follows = true;
    boundAt = now;
  }

  boolean admits(long now) {
    return held < limit || stuck.admitsProbe(now);
  }

  void started(long now) {
    stuck.started(held >= limit, now);
    count(1, now);
  }

  /** Whether it took under half as long as the job that holds a typical slot. */
  boolean isQuick(long took) {
    return 2.0 * took * run.value() < runSquared.value();
  }

  /**
   * Whether a job of this length is too short to have stood in the line that those jobs stand in.
   * Short and long jobs of one downstream differ by less, once it is slow.
   */
  boolean dwarfs(double took) {
    return OTHER_LINE_FACTOR * took * run.value() < runSquared.value();
  }

  void ended(long startedAt, long now) {
    double took = (double) (now - startedAt);
    run.add(took, now);
    runSquared.add(took * took, now);
    count(-stuck.ended(startedAt, held, now), now);
  }

  /** Follows any other change in the slots that the sluggish types hold. */
  void hold(int change, long now) {
    // Those that leave may be the stuck ones.
    count(change < 0 ? change + stuck.forget() : change, now);
  }

  private void count(int change, long now) {
    heldTime = heldTime(now);
    heldChangedAt = now;
    held += change;
    boundAt = leads() && held >= limit ? now : boundAt;
    if (held <= limit) {
      round.begin(now);
    }
  }

  /** The slot time that they have used so far. A job notes it as it starts. */
  double heldTime(long now) {
    return heldTime + (double) held * (now - heldChangedAt);
  }

  /** {@code answered} is false for a job that failed after a long wait. */
  void finished(long startedAt, double heldTimeAtStart, boolean answered, long now) {
    double beside = (heldTime(now) - heldTimeAtStart) / (now - startedAt + 1);
    if (!follows && beside > 0) {
      round.add(startedAt, beside, answered, now);
      // Deciding at once keeps a whole batch from starting under the old limit.
      if ((isLimiting() || (now - boundAt <= LASTING && round.hasSeveralJobs()))
          && round.isComplete(now)) {
        // Few are held while a batch of jobs ends, but this one ran beside them all.
        decide(Math.max(held, beside), now);
      }
    }
  }

  /**
   * @param wantsMore whether any sluggish type is waiting for a slot
   * @param inDoubt the slots of all the types that may be slow. While most of those are not known
   *     to be sluggish, no limit could tell anything
   */
  void review(boolean wantsMore, int inDoubt, long now) {
    wantedMore = wantsMore;
    count(0, now);
    if (!isLimiting() && wantsMore && held >= inDoubt - held) {
      boundAt = now;
    }
    // A limit that was hard to find outlasts a gap in the jobs, or their flood would undo it.
    if (now - boundAt > (follows ? LONG_RUN : overloaded ? MEMORY : LASTING)) {
      lift(now);
    }
  }

  /** No round from before the dispatcher's stall can be compared with one after it. */
  void stalled(long now) {
    if (!overloaded) {
      lift(now);
    }
    round = new Round(now);
    count(0, now);
  }

  private void decide(double heldLately, long now) {
    double gain = round.gainOver(last);
    // A poller's slots also stand empty between its polls, which run times do not show.
    double gainByClock = slots.isExact() ? gain : round.gainByClockOver(last);
    double gainOfLess = step < 0 ? Math.min(gain, gainByClock) : -Math.max(gain, gainByClock);

    double margin = Math.max(round.noiseBeside(last), Math.abs(step) * GAIN_SHARE);
    boolean lessIsBetter = gainOfLess > margin;
    gainedTooMuch = isLimiting() && (gainedTooMuch || gain > margin - step);
    if (round.mostlyTimedOut() && limit > 1) {
      overloaded = true;
      move(heldLately, -STEP_MAX, now);
    } else if (!isLimiting()) {
      // A rest is cut short when the downstream is plainly not what it was.
      if (now < restsUntil && Math.abs(gain) < STEP_MAX) {
        round = new Round(now).begin(now);
      } else {
        move(heldLately, -STEP_MIN, now);
      }
    } else if (step > 0 && round.meanHeld() < limit * StrictMath.exp(-step - STEP_MIN)) {
      // Something else holds them back now. If that is other types' stall, it is no recovery.
      if (overloaded && wantedMore && limit < slots.size()) {
        round = new Round(now).begin(now);
      } else {
        lift(now);
      }
    } else if ((!overloaded && !lessIsBetter) || showsRecovery(gain)) {
      restsUntil = now + REST_FACTOR * round.length();
      lift(now);
    } else if (!overloaded && streak > 0 && step > 0) {
      // The gain was lost again, so the limit had caused it.
      overloaded = true;
      streak++;
      move(heldLately, -Math.min(STEP_MAX, step + GROWTH * step), now);
    } else if (!overloaded && streak > 0 && gainedTooMuch) {
      // That may have been a recovery, which a step back would not undo.
      move(heldLately, -step, now);
    } else {
      boolean goesOn = lessIsBetter == (step < 0);
      streak = goesOn ? streak + 1 : 0;
      overloaded |= streak > 1;
      turned |= !goesOn;
      boolean farToGo = (!turned || streak >= STREAK) && gain > Math.abs(step) - margin;
      double next = (goesOn ? step : -step) * (farToGo ? GROWTH : 1 / GROWTH);
      move(heldLately, Math.copySign(Math.clamp(Math.abs(next), STEP_MIN, STEP_MAX), next), now);
    }
  }

  /** No step explains such a gain. A limit that rests on a turn or on timeouts is kept anyway. */
  private boolean showsRecovery(double gain) {
    return gain > STEP_MAX - step && (!overloaded || (step < 0 && !turned && !last.anyTimedOut()));
  }

  private void move(double heldLately, double by, long now) {
    int from = isLimiting() ? limit : (int) Math.min(heldLately, round.meanHeld() + 1);
    heldBefore = isLimiting() ? heldBefore : from;
    step = from > 1 ? by : STEP_MIN;
    int to = (int) Math.round(from * StrictMath.exp(step));
    limit = step < 0 ? Math.min(to, from - 1) : Math.max(to, from + 1);
    last = round;
    round = new Round(now);
    hold(0, now);
  }

  private void lift(long now) {
    limit = NO_LIMIT;
    overloaded = false;
    streak = 0;
    turned = false;
    follows = false;
    round = new Round(now).begin(heldChangedAt);
  }

  private boolean leads() {
    return isLimiting() && !follows;
  }

  /** What a limit is a share of, between peers. */
  private int whole() {
    return Math.max(1, overloaded ? slots.size() : heldBefore);
  }
}
