package io.tidewater.log;

import io.tidewater.platform.Background;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Platform;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/** A file that is given up when the disk is really full, so that draining can be recorded. */
final class Ballast {
  private static final String NAME = "ballast";
  private static final int WRITE_BYTES = 1 << 20;

  private final Platform platform;
  private final int bytes;
  private boolean held;
  private boolean busy;

  Ballast(Platform platform, int bytes) {
    this.platform = platform;
    this.bytes = bytes;
  }

  long heldBytes() {
    return held ? bytes : 0;
  }

  boolean isHeld() {
    return held;
  }

  void take() {
    change(this::fill);
  }

  void release() {
    change(this::drop);
  }

  private void change(Background.Task<Boolean> task) {
    if (!busy) {
      busy = true;
      platform
          .background()
          .run(
              Background.Pool.MAINTENANCE,
              task,
              nowHeld -> {
                held = nowHeld;
                busy = false;
              });
    }
  }

  /** Picks up the file that an earlier life left. Blocks. */
  void recover() throws IOException {
    try (DiskFile file = platform.disk().open(NAME)) {
      // A crash, or a smaller quota, may have left it short.
      held = file.size() >= bytes || (file.size() > 0 && fill());
    } catch (DiskFullException e) {
      held = false;
    }
  }

  private boolean fill() throws IOException {
    byte[] noise = new byte[Math.min(bytes, WRITE_BYTES)];
    // Some file systems store zeros in no space.
    new SplittableRandom(0).nextBytes(noise);
    try (DiskFile file = platform.disk().open(NAME)) {
      for (int at = 0; at < bytes; at += noise.length) {
        file.write(at, ByteBuffer.wrap(noise, 0, Math.min(noise.length, bytes - at)));
      }
      file.sync();
      return true;
    } catch (DiskFullException e) {
      return drop();
    }
  }

  private boolean drop() throws IOException {
    platform.disk().delete(NAME);
    return false;
  }
}
