package io.tidewater.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.Component;
import io.tidewater.transport.Pace;
import io.tidewater.transport.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GatheringTest {
  /** Says that it has a beat. Its thread is never started, so none comes. */
  private record HeldUp(long beatNanos) implements Pace {
    @Override
    public long nextBeat(long startNanos, int events, long nowNanos) {
      return nowNanos + beatNanos;
    }
  }

  @Test
  void aLoopGathersUntilTheBeatButNotOnceThatIsOverdue() {
    assertThat(seesGathering(TimeUnit.HOURS.toNanos(1), true)).succeedsWithin(1, TimeUnit.MINUTES);
    assertThat(seesGathering(1_000_000, false)).succeedsWithin(1, TimeUnit.MINUTES);
  }

  private static CompletableFuture<Boolean> seesGathering(long beatNanos, boolean wanted) {
    Transport own = Transport.ofNode("loop", 1, () -> new HeldUp(0));
    Transport clients = Transport.ofNode("clients", 1, () -> new HeldUp(beatNanos));
    var loop = new NodeLoop(own.threads().getFirst(), clients.threads(), 1, 0);
    return loop.start(
            new Component() {
              @Override
              public void tick() {}

              @Override
              public void flush() {
                if (loop.isGathering() == wanted) {
                  loop.stop();
                }
              }
            })
        .thenApplyAsync(_ -> {
          own.close();
          clients.close();
          return true;
        });
  }
}
