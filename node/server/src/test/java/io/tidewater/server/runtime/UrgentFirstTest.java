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
