package io.tidewater.relay;

import io.tidewater.protocol.Clock;
import io.tidewater.relay.PullLine.Waiting;

/**
 * Keeps the jobs that a node pulls out of its backlog to a rate, while it has been given one. It
 * also counts what the choice of that rate goes by.
 */
public final class DrainMeter {
  public static final long UNLIMITED = Long.MAX_VALUE;

  private static final double BURST_SECONDS = 0.02;

  private final Clock clock;
  private final PullLine waiting = new PullLine();
  private long jobsPerSecond = UNLIMITED;
  private double allowance;
  private long filledAtNanos;
  private long pulledJobs;
  private long addedJobs;
  private long finishedJobs;

  DrainMeter(Clock clock) {
    this.clock = clock;
    filledAtNanos = clock.monotonicNanos();
  }

  public void limit(long newJobsPerSecond) {
    allowance = jobsPerSecond == UNLIMITED ? 0 : allowance;
    jobsPerSecond = newJobsPerSecond;
  }

  /** Since the node started. */
  public long pulledJobs() {
    return pulledJobs;
  }

  /** Likewise, the new jobs that the shards led here have taken. */
  public long addedJobs() {
    return addedJobs;
  }

  void jobAdded() {
    addedJobs++;
  }

  /** Likewise, the jobs whose last run has been reported to those shards. */
  public long finishedJobs() {
    return finishedJobs;
  }

  void jobFinished() {
    finishedJobs++;
  }

  /** Runs the pull in its turn. It is charged for all that it may take, until {@link #took}. */
  void admit(int jobsMax, long ageMillis, Runnable pull) {
    if (waiting.isEmpty()) {
      // Only idle time lapses. A thread that is short of CPU serves the line seldom.
      earn();
      allowance = Math.min(allowance, jobsPerSecond * BURST_SECONDS);
    }
    waiting.add(new Waiting(jobsMax, ageMillis, pull));
    serve();
  }

  void took(int jobs, int jobsMax) {
    pulledJobs += jobs;
    allowance += jobsMax - jobs;
  }

  void serve() {
    if (waiting.isEmpty()) {
      return;
    }
    earn();
    while (!waiting.isEmpty() && (allowance > 0 || jobsPerSecond == UNLIMITED)) {
      Waiting next = waiting.remove();
      allowance -= next.jobsMax();
      next.pull().run();
    }
  }

  private void earn() {
    long now = clock.monotonicNanos();
    allowance += jobsPerSecond * ((now - filledAtNanos) / 1e9);
    filledAtNanos = now;
  }
}
