package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.Component;
import io.tidewater.server.runtime.NodeLoop;
import io.tidewater.transport.Pace;
import io.tidewater.transport.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NodeLoopTest {
  @Test
  void anIoThreadRunsTheRoundsMissesNoEventAndHandsAFailureBack() throws Exception {
    NodeLoop loop = new NodeLoop(new Pace(Pace.SERVER_ROUND_NANOS));
    try (Transport transport = new Transport("host", 1, loop.pace())) {
      loop.share(transport.threads(), 1);
      Component idle =
          new Component() {
            @Override
            public void tick() {}

            @Override
            public void flush() {}
          };
      var ended =
          CompletableFuture.runAsync(() -> loop.run(idle), task -> new Thread(task).start());
      String name = "";
      for (int i = 0; i < 2_000; i++) {
        name = CompletableFuture.supplyAsync(() -> Thread.currentThread().getName(), loop).get();
      }
      assertThat(name).startsWith("host");

      loop.execute(() -> {
        throw new IllegalStateException("planted");
      });
      assertThat(ended)
          .failsWithin(1, TimeUnit.MINUTES)
          .withThrowableThat()
          .withMessageContaining("planted");
    }
  }

  @Test
  void aRestingNodeIsWokenLessOften() {
    NodeLoop loop = new NodeLoop(new Pace(Pace.SERVER_ROUND_NANOS));
    long startNanos = System.nanoTime();

    loop.run(
        new Component() {
          private int ticks;

          @Override
          public void tick() {
            if (++ticks == 6) {
              loop.stop();
            }
          }

          @Override
          public void flush() {}

          @Override
          public boolean isAtRest() {
            return true;
          }
        });

    assertThat(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos))
        .isGreaterThan(4 * Component.RESTING_TICK_MILLIS);
  }
}
