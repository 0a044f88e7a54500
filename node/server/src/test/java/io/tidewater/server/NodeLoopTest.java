package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.Component;
import io.tidewater.server.runtime.NodeLoop;
import io.tidewater.transport.Pace;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NodeLoopTest {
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
