package io.tidewater.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.Component;
import io.tidewater.transport.NodePace;
import io.tidewater.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class UrgentFirstTest {
  private final Transport own = Transport.ofNode("loop", 1, () -> new NodePace(1, () -> 0));
  private final List<String> steps = new ArrayList<>();

  @AfterEach
  void close() {
    own.close();
  }

  @Test
  void anUrgentEventIsFlushedBeforeWorkThatCanWaitBegins() {
    var loop = new NodeLoop(own.threads().getFirst(), own.threads(), 1, Long.MAX_VALUE);
    loop.executeDraining(() -> {
      steps.add("draining");
      loop.stop();
    });
    loop.execute(() -> steps.add("urgent"));
    run(loop);
    assertThat(steps).containsExactly("urgent", "flush", "draining", "tick", "flush");
  }

  @Test
  void aFloodOfUrgentEventsStarvesNeitherDrainingNorTicks() {
    var loop = new NodeLoop(own.threads().getFirst(), own.threads(), 1, 1_000_000);
    loop.executeDraining(loop::stop);
    flood(loop);
    run(loop);
    assertThat(steps).contains("tick");
  }

  @Test
  void drainingGetsLongerTurnsOnceRoundsStayLong() {
    var loop = new NodeLoop(own.threads().getFirst(), own.threads(), 1, 1_000_000);
    floodSlowly(loop);
    drainUntilTwoShareATurn(loop);
    run(loop);
    assertThat(steps)
        .startsWith("flush", "draining", "tick", "flush")
        .containsSequence("draining", "draining");
  }

  /** Each event outlasts a usual turn. */
  private void drainUntilTwoShareATurn(NodeLoop loop) {
    loop.executeDraining(() -> {
      if (steps.getLast().equals("draining")) {
        loop.stop();
      }
      steps.add("draining");
      spendMicros(4_000);
      drainUntilTwoShareATurn(loop);
    });
  }

  /** A full round of these takes 20 ms. */
  private static void floodSlowly(NodeLoop loop) {
    loop.execute(() -> {
      spendMicros(5);
      floodSlowly(loop);
    });
  }

  private static void spendMicros(long micros) {
    long endNanos = System.nanoTime() + TimeUnit.MICROSECONDS.toNanos(micros);
    while (System.nanoTime() - endNanos < 0) {
      Thread.onSpinWait();
    }
  }

  private static void flood(NodeLoop loop) {
    loop.execute(() -> flood(loop));
  }

  private void run(NodeLoop loop) {
    Component work =
        new Component() {
          @Override
          public void tick() {
            steps.add("tick");
          }

          @Override
          public void flush() {
            steps.add("flush");
          }
        };
    assertThat(loop.start(work)).succeedsWithin(1, TimeUnit.MINUTES);
  }
}
