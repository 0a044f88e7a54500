package io.tidewater.recipes;

import static org.awaitility.Awaitility.await;

import io.tidewater.client.Selections;
import io.tidewater.embedded.EmbeddedTidewater;
import java.time.Duration;
import java.util.concurrent.Callable;

/** Awaitility ignores the interrupt of a test's timeout, so these waits have their own. */
final class Waits {
  private Waits() {}

  static void until(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(2)).dontCatchUncaughtExceptions().until(condition);
  }

  static void untilDrained(EmbeddedTidewater node, String queue) {
    until(() -> node.client().admin().purge(Selections.queue(queue)).dryRun(true).run() == 0);
  }
}
