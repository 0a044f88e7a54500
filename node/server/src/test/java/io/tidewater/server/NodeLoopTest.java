package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.platform.Component;
import io.tidewater.server.runtime.Loops;
import io.tidewater.server.runtime.NodeLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class NodeLoopTest {
  private static class Idle implements Component {
    @Override
    public void tick() {}

    @Override
    public void flush() {}
  }

  private final Loops loops = new Loops(1);
  private final NodeLoop loop = loops.main();

  @AfterEach
  void close() {
    loops.close();
  }

  @Test
  void anIoThreadRunsTheRoundsMissesNoEventAndHandsAFailureBack() throws Exception {
    var ended = loop.start(new Idle());
    String name = "";
    for (int i = 0; i < 2_000; i++) {
      name = CompletableFuture.supplyAsync(() -> Thread.currentThread().getName(), loop).get();
    }
    assertThat(name).startsWith("log");

    loop.execute(() -> {
      throw new IllegalStateException("planted");
    });
    assertThat(ended)
        .failsWithin(1, TimeUnit.MINUTES)
        .withThrowableThat()
        .withMessageContaining("planted");
  }

  @Test
  void aFailureOfTheDispatcherStopsBothLoops() {
    var planted = new IllegalStateException("planted");
    loops
        .dispatch()
        .execute(() -> {
          throw planted;
        });

    assertThatThrownBy(() -> loops.run(new Idle(), new Idle())).isSameAs(planted);
  }

  @Test
  void aRestingNodeIsWokenLessOften() {
    long startNanos = System.nanoTime();

    loops.run(
        new Idle() {
          private int ticks;

          @Override
          public void tick() {
            if (++ticks == 6) {
              loop.stop();
            }
          }

          @Override
          public boolean isAtRest() {
            return true;
          }
        },
        new Idle());

    assertThat(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos))
        .isGreaterThan(4 * Component.RESTING_TICK_MILLIS);
  }

  /** A busy machine only adds rounds. */
  @Test
  @ExpectedToFail(value = "late-jobs-on-starved-nodes", withExceptions = AssertionError.class)
  void pullsGetHalfOfALoopWhoseFlushesAreSlow() {
    int[] rounds = {0};
    for (int i = 0; i < 300; i++) {
      loop.executeWhenFree(() -> spendMillis(1));
    }
    loop.executeWhenFree(loop::stop);

    loops.run(
        new Idle() {
          @Override
          public void flush() {
            rounds[0]++;
            spendMillis(100);
            loop.execute(() -> {});
          }
        },
        new Idle());

    assertThat(rounds[0]).as("rounds for 300 ms of pulls, with some to adapt").isLessThan(10);
  }

  private static void spendMillis(long millis) {
    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    while (endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }
}
