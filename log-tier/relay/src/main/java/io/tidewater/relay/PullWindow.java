package io.tidewater.relay;

import io.tidewater.relay.PullLine.Waiting;

/**
 * Bounds the pulls of a shard's backlog that are being read. A checkpoint waits twice for the reads
 * that began before it, so behind a long queue of them spilling falls behind, and the log fills.
 */
final class PullWindow {
  /** A tenth of a second, where each takes a read of the disk. */
  private static final int JOBS_MAX = 4_096;

  /** Finding a pull's jobs costs about as much as reading so many. */
  private static final int JOBS_PER_PULL = 8;

  private final PullLine waiting = new PullLine();
  private int jobs;

  /** Runs the pull in its turn. It takes up room until {@link #leave}. */
  void admit(int jobsMax, long ageMillis, Runnable pull) {
    waiting.add(new Waiting(jobsMax, ageMillis, pull));
    serve();
  }

  void leave(int jobsMax) {
    jobs -= JOBS_PER_PULL + jobsMax;
  }

  void serve() {
    while (jobs < JOBS_MAX && !waiting.isEmpty()) {
      Waiting next = waiting.remove();
      jobs += JOBS_PER_PULL + next.jobsMax();
      next.pull().run();
    }
  }
}
