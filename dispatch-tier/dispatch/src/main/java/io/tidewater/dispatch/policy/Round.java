package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Conduct.JOBS_AVERAGED;
import static io.tidewater.dispatch.policy.Times.LASTING;

/** Measures throughput under one limit, from the jobs that both started and ended under it. */
final class Round {
  /** So many jobs measure throughput to within half of the least step. */
  private static final int JOBS_ENOUGH = 256;

  private static final long NOT_YET = Long.MAX_VALUE;

  private final long madeAt;
  private long beganAt = NOT_YET;
  private long firstStart = NOT_YET;
  private long lastEnd;

  /** Unlike the other counts, this includes the jobs that started before it began. */
  private int ends;

  private int jobs;
  private int answered;
  private double heldSum;

  /** Each job stands for its run time over the number that ran beside it, by Little's law. */
  private double time;

  private double timeSquares;

  Round(long now) {
    madeAt = now;
  }

  /** The limit is in force from now, if it was not before. */
  Round begin(long now) {
    beganAt = Math.min(beganAt, now);
    return this;
  }

  void add(long startedAt, double beside, boolean wasAnswered, long now) {
    ends++;
    lastEnd = now;
    if (startedAt >= beganAt) {
      double share = (now - startedAt + 1) / beside;
      firstStart = Math.min(firstStart, startedAt);
      jobs++;
      answered += wasAnswered ? 1 : 0;
      heldSum += beside;
      time += share;
      timeSquares += share * share;
    }
  }

  /**
   * It needs half as many jobs as run at once, or it would see only the shortest, and several
   * batches of them, or it would measure the chance delay of one.
   */
  boolean isComplete(long now) {
    return (jobs >= JOBS_AVERAGED && mostlyTimedOut())
        || (jobs > 0
            && now - firstStart >= Times.NOISE
            && jobs >= meanHeld() / 2
            && (jobs >= JOBS_ENOUGH || now - firstStart > LASTING));
  }

  /** Fewer may all have failed by chance. */
  boolean hasSeveralJobs() {
    return jobs >= Conduct.STRIKES_MAX;
  }

  boolean mostlyTimedOut() {
    return answered < jobs - answered;
  }

  boolean anyTimedOut() {
    return answered < jobs;
  }

  double meanHeld() {
    return heldSum / jobs;
  }

  long length() {
    return lastEnd - madeAt + 1;
  }

  /** The logarithm of the ratio of their throughputs. */
  double gainOver(Round other) {
    return StrictMath.log(answered / time * other.time / other.answered);
  }

  double gainByClockOver(Round other) {
    return StrictMath.log((double) ends / length() * other.length() / other.ends);
  }

  /** The standard error of {@link #gainOver}. */
  double noiseBeside(Round other) {
    return Math.sqrt(variance() + other.variance());
  }

  private double variance() {
    return Math.max(0, timeSquares / (time * time) - 1.0 / jobs);
  }
}
