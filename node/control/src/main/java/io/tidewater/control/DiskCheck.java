package io.tidewater.control;

import io.tidewater.platform.Background;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Platform;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Finds out whether this node's disk takes a write now, which nothing shows in an idle cluster. */
final class DiskCheck {
  /** A disk whose writes take this long keeps no replica current. */
  static final long STALLED_MILLIS = 2_000;

  private static final String FILE = "control/probe";
  private static final long PATIENCE_MILLIS = 1_500;

  private record Asker(Consumer<Boolean> answer, long deadlineMillis) {}

  private final Platform platform;
  private final ArrayDeque<Asker> askers = new ArrayDeque<>();
  private final Supplier<OptionalLong> logLagMillis;
  private boolean writing;
  private long lagMillis;

  /** The log says how long its writes take, while it has one under way. */
  DiskCheck(Platform platform, Supplier<OptionalLong> logLagMillis) {
    this.platform = platform;
    this.logLagMillis = logLagMillis;
  }

  void ask(Consumer<Boolean> answer) {
    askers.add(new Asker(answer, platform.clock().monotonicMillis() + PATIENCE_MILLIS));
    probe();
  }

  /** How long a write takes. A stalled disk that the log leaves idle is probed until it is well. */
  long lagMillis() {
    OptionalLong ofLog = logLagMillis.get();
    if (ofLog.isPresent() || lagMillis < STALLED_MILLIS) {
      lagMillis = ofLog.orElse(0);
    } else {
      probe();
    }
    return lagMillis;
  }

  private void probe() {
    // A hung disk must not take a thread for each question.
    if (!writing) {
      writing = true;
      long startMillis = platform.clock().monotonicMillis();
      Disk disk = platform.disk();
      platform
          .background()
          .run(
              Background.Pool.READ,
              () -> write(disk),
              _ -> answerAll(true, startMillis),
              // The node's figures show a full disk.
              failure -> answerAll(failure instanceof DiskFullException, startMillis));
    }
  }

  void tick() {
    while (!askers.isEmpty()
        && askers.element().deadlineMillis() <= platform.clock().monotonicMillis()) {
      askers.remove().answer().accept(false);
    }
  }

  private void answerAll(boolean works, long startMillis) {
    writing = false;
    lagMillis = platform.clock().monotonicMillis() - startMillis;
    for (int left = askers.size(); left > 0; left--) {
      askers.remove().answer().accept(works);
    }
  }

  private static boolean write(Disk disk) throws IOException {
    try (DiskFile file = disk.open(FILE)) {
      file.write(0, ByteBuffer.allocate(1));
      file.sync();
    }
    return true;
  }
}
