package io.tidewater.server.storage;

import io.tidewater.platform.DiskFile;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;

/**
 * Disk space held in a file until the very moment at which the index needs it. Given up any sooner,
 * it would go to whatever is filling the disk.
 */
final class Reserve {
  private final Path file;
  private final File folder;
  private final long sizeBytes;

  Reserve(Path folder, String name, long sizeBytes) {
    this.file = folder.resolve(name);
    this.folder = folder.toFile();
    this.sizeBytes = sizeBytes;
  }

  synchronized void releaseIfShort() throws IOException {
    if (folder.getUsableSpace() < sizeBytes / 2) {
      Files.deleteIfExists(file);
    }
  }

  /** Takes the space again, once that leaves plenty. */
  synchronized void restore() throws IOException {
    if (file.toFile().length() >= sizeBytes || folder.getUsableSpace() < 2 * sizeBytes) {
      return;
    }
    // Random bytes, because some file systems store zeros in no space.
    byte[] block = new byte[256 << 10];
    new SplittableRandom().nextBytes(block);
    try (DiskFile reserve = new ChannelFile(file)) {
      for (long at = 0; at < sizeBytes; at += block.length) {
        reserve.write(at, ByteBuffer.wrap(block));
      }
    }
  }
}
