package io.tidewater.server.storage;

import io.tidewater.protocol.wire.Checksums;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.CRC32;

/**
 * Checksums of the files in a folder that never change, by another polynomial than their own. Wide
 * damage can look like one flipped bit to one checksum, but not to both. Each is the name of an
 * empty file, so it takes no room.
 */
final class SecondSums {
  private static final int POLYNOMIAL = 0xedb88320;

  private final Path files;
  private final Path folder;

  SecondSums(Path files, Path folder) {
    this.files = files;
    this.folder = folder;
  }

  /** For a file that is known to be sound. */
  void record(String name) throws IOException {
    record(name, sumOf(name, -1, ByteBuffer.allocate(0)));
  }

  void record(String name, long sum) {
    forget(name);
    try {
      Folders.create(folder);
      new ChannelFile(folder.resolve(name + "." + sum)).close();
    } catch (IOException _) {
      // A full disk must not fail the write that this follows.
    }
  }

  /** Whether the file would still not be as it was written, with these bytes in their place. */
  boolean refutes(String name, long position, ByteBuffer mended) throws IOException {
    List<File> sums = sumsOf(name);
    return !sums.isEmpty()
        && !sums.getFirst().getName().equals(name + "." + sumOf(name, position, mended));
  }

  /** The one bit whose flip would make the file's sum right again; else -1. */
  int flippedBit(String name) throws IOException {
    long bytes = Files.size(files.resolve(name));
    List<File> sums = sumsOf(name);
    if (sums.isEmpty() || bytes > Integer.MAX_VALUE / Byte.SIZE) {
      return -1;
    }
    long recorded = Long.parseLong(sums.getFirst().getName().substring(name.length() + 1));
    int difference = (int) (recorded ^ sumOf(name, -1, ByteBuffer.allocate(0)));
    return difference == 0 ? -1 : Checksums.flippedBitBy(POLYNOMIAL, difference, (int) bytes);
  }

  Set<String> names() {
    return all().stream().map(SecondSums::nameOf).collect(Collectors.toSet());
  }

  void forget(String name) {
    sumsOf(name).forEach(File::delete);
  }

  void keepOnly(Set<String> names) {
    all().stream().filter(sum -> !names.contains(nameOf(sum))).forEach(File::delete);
  }

  private List<File> sumsOf(String name) {
    return all().stream().filter(sum -> nameOf(sum).equals(name)).toList();
  }

  private List<File> all() {
    return Arrays.asList(Objects.requireNonNullElse(folder.toFile().listFiles(), new File[0]));
  }

  private static String nameOf(File sum) {
    return sum.getName().substring(0, Math.max(0, sum.getName().lastIndexOf('.')));
  }

  private long sumOf(String name, long position, ByteBuffer replacement) throws IOException {
    CRC32 crc = new CRC32();
    byte[] step = new byte[64 << 10];
    try (InputStream in = Files.newInputStream(files.resolve(name))) {
      long at = 0;
      for (int read; (read = in.readNBytes(step, 0, step.length)) > 0; at += read) {
        long end = Math.min(at + read, position + replacement.remaining());
        for (long each = Math.max(at, position); each < end; each++) {
          step[(int) (each - at)] =
              replacement.get(replacement.position() + (int) (each - position));
        }
        crc.update(step, 0, read);
      }
    }
    return crc.getValue();
  }
}
