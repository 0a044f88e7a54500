package io.tidewater.server.storage;

import io.tidewater.platform.DiskFullException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tells a full disk from other failures, which Java reports only as text. */
final class FullDisk {
  private static final long NEARLY_NOTHING_BYTES = 64 << 10;

  private FullDisk() {}

  /** The failure of a write to {@code file}, as a {@link DiskFullException} if it is one. */
  static IOException explain(Path file, IOException failure) {
    String message = String.valueOf(failure.getMessage());
    return isNamedIn(message) || hasNoRoom(file)
        ? new DiskFullException("no room to write " + file + ": " + message)
        : failure;
  }

  static boolean isNamedIn(String message) {
    return message.contains("No space left on device") || message.contains("Disk quota exceeded");
  }

  /** The C library translates its messages, so the text alone does not do in every locale. */
  private static boolean hasNoRoom(Path file) {
    Path folder = file.getParent();
    return folder != null
        && Files.isDirectory(folder)
        && folder.toFile().getUsableSpace() < NEARLY_NOTHING_BYTES;
  }
}
