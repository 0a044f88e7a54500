package io.tidewater.cli.outbox;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** A relay's lines for its operator. */
final class Notes {
  private static final Duration WARNING_GAP = Duration.ofSeconds(30);

  private final Consumer<String> lines;
  private final Map<String, Pace> pacesByTrouble = new HashMap<>();

  Notes(Consumer<String> lines) {
    this.lines = lines;
  }

  void say(String line) {
    lines.accept(line);
  }

  /** Each trouble is repeated at its own pace, so that none hides another. */
  void warn(String trouble, String cause) {
    if (pacesByTrouble.computeIfAbsent(trouble, _ -> new Pace()).takeTurn(WARNING_GAP)) {
      lines.accept(trouble + ": " + cause);
    }
  }
}
