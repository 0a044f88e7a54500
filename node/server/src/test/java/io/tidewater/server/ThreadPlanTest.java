package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.runtime.ThreadPlan;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ThreadPlanTest {
  private static final long REVIEW = ThreadPlan.REVIEW_NANOS;

  private final ThreadPlan plan = new ThreadPlan(4, 16);

  /** The loads are in threads. Returns how often the plan changed. */
  private int run(int millis, double sockets, double stateMachines) {
    int changes = 0;
    for (long nanos = 0; nanos < millis * 1_000_000L; nanos += REVIEW) {
      int threads = plan.ioThreads();
      boolean hosted = plan.isHosted();
      double each = Math.min(1, sockets / threads + (hosted ? stateMachines : 0));
      long[] io = new long[4];
      Arrays.fill(io, 0, threads, (long) (each * REVIEW));
      plan.review(REVIEW, io, hosted ? 0 : (long) (stateMachines * REVIEW));
      changes += threads != plan.ioThreads() || hosted != plan.isHosted() ? 1 : 0;
    }
    return changes;
  }

  @Test
  void aLightLoadGathersOnOneThreadAndAHeavyOneSpreadsAtOnce() {
    run(10_000, 0.3, 0.2);
    assertThat(plan.isHosted()).isTrue();
    run(300, 2.5, 0.9);
    assertThat(plan.isHosted()).isFalse();
    assertThat(plan.ioThreads()).isEqualTo(4);
  }

  @Test
  void noSteadyLoadMakesItGoBackAndForth() {
    for (double sockets = 0.05; sockets < 4; sockets += 0.05) {
      run(15_000, sockets, Math.min(1, sockets * 0.7));
      assertThat(run(30_000, sockets, Math.min(1, sockets * 0.7))).as("at " + sockets).isZero();
    }
  }
}
