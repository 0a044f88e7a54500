package io.tidewater.server.node;

import io.tidewater.control.history.Readings;
import io.tidewater.log.LogTier;
import io.tidewater.platform.Background;
import io.tidewater.platform.Census;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Reading;
import io.tidewater.protocol.TypeName;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Has both tiers take a {@link Census}, each on its own thread, and sums them in the background.
 */
final class Censuses {
  private record Pair(
      List<TypeName> watched, Census ofLog, Census ofDispatcher, Consumer<List<Reading>> done) {
    List<Reading> sum() {
      return Readings.sum(Stream.concat(ofLog.readings(), ofDispatcher.readings()), watched);
    }
  }

  private final Platform platform;
  private final LogTier log;
  private final DispatchSide dispatcher;
  private final ArrayDeque<Pair> open = new ArrayDeque<>();

  Censuses(Platform platform, LogTier log, DispatchSide dispatcher) {
    this.platform = platform;
    this.log = log;
    this.dispatcher = dispatcher;
  }

  void take(List<TypeName> watched, Consumer<List<Reading>> done) {
    long nowMillis = platform.clock().wallMillis();
    var ofLog = new Census(watched, nowMillis);
    log.enrol(ofLog);
    var ofDispatcher = new Census(watched, nowMillis);
    dispatcher.take(ofDispatcher);
    open.add(new Pair(watched, ofLog, ofDispatcher, done));
  }

  void tick() {
    Pair first = open.peek();
    if (first != null && first.ofLog().advance() && first.ofDispatcher().isTaken()) {
      open.remove();
      platform.background().run(Background.Pool.READ, first::sum, first.done());
    }
  }

  boolean isAtRest() {
    return open.isEmpty();
  }
}
