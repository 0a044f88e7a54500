package io.tidewater.control;

import io.tidewater.platform.Background;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Platform;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Finds out whether this node's disk takes a write now, which nothing shows in an idle cluster. */
final class DiskCheck {
  private static final String FILE = "control/probe";
  private static final long PATIENCE_MILLIS = 1_500;

  private record Asker(Consumer<Boolean> answer, long deadlineMillis) {}

  private final Platform platform;
  private final ArrayDeque<Asker> askers = new ArrayDeque<>();
  private boolean writing;

  DiskCheck(Platform platform) {
    this.platform = platform;
  }

  void ask(Consumer<Boolean> answer) {
    askers.add(new Asker(answer, platform.clock().monotonicMillis() + PATIENCE_MILLIS));
    // A hung disk must not take a thread for each question.
    if (!writing) {
      writing = true;
      Disk disk = platform.disk();
      platform
          .background()
          .run(
              Background.Pool.READ,
              () -> write(disk),
              this::answerAll,
              // The node's figures show a full disk.
              failure -> answerAll(failure instanceof DiskFullException));
    }
  }

  void tick() {
    while (!askers.isEmpty()
        && askers.element().deadlineMillis() <= platform.clock().monotonicMillis()) {
      askers.remove().answer().accept(false);
    }
  }

  private void answerAll(boolean works) {
    writing = false;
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
