package io.tidewater.client;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A set of hashes. All but the first go to a temporary file, so that its memory is bounded. */
final class FiledSet implements Closeable {
  private static final int IN_MEMORY_MAX = 1 << 13;
  private static final long FIRST_SLOTS = 1 << 12;

  /** Each table is so many times as large as the one before, which stays as it is. */
  private static final int GROWTH = 4;

  private static final long FREE = 0;

  private final Path folder;
  private final Set<Long> first = new HashSet<>();
  private final ByteBuffer slot = ByteBuffer.allocate(Long.BYTES);
  private @Nullable FileChannel file;
  private long lastSlots = FIRST_SLOTS;
  private long inLast;

  FiledSet(Path folder) {
    this.folder = folder;
  }

  /** Opens a file that goes when it is closed. */
  static FileChannel openScratch(Path folder) throws IOException {
    return FileChannel.open(
        Files.createTempFile(folder, "tidewater-", ".lines"),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** One hash for a job's hash and any number. */
  static long hashOf(long hash, long number) {
    byte[] both = ByteBuffer.allocate(2 * Long.BYTES).putLong(hash).putLong(number).array();
    return JobKey.hashOf(both, 0, both.length);
  }

  /** The same through redrives and salvages, but not for a later job with its ID. */
  static long hashOf(Job job) {
    return hashOf(JobKey.hashOf("/" + job.queue() + "/" + job.id()), job.identity());
  }

  boolean isEmpty() {
    return first.isEmpty();
  }

  boolean contains(long hash) throws IOException {
    for (long slots = lastSlots; file != null && slots >= FIRST_SLOTS; slots /= GROWTH) {
      if (read(find(hash, slots)) != FREE) {
        return true;
      }
    }
    return first.contains(hash);
  }

  Set<Long> among(List<Long> hashes) throws IOException {
    Set<Long> found = new HashSet<>();
    for (long hash : hashes) {
      if (contains(hash)) {
        found.add(hash);
      }
    }
    return found;
  }

  void add(long hash) throws IOException {
    if (first.size() < IN_MEMORY_MAX) {
      first.add(hash);
      return;
    }
    FileChannel open = file != null ? file : openScratch(folder);
    file = open;
    if (inLast >= lastSlots / 2) {
      lastSlots *= GROWTH;
      inLast = 0;
    }
    long offset = find(hash, lastSlots);
    inLast += read(offset) == FREE ? 1 : 0;
    slot.clear().putLong(0, ~hash);
    while (slot.hasRemaining()) {
      open.write(slot, offset + slot.position());
    }
  }

  /** Where the table of this size has the hash, or would put it. */
  private long find(long hash, long slots) throws IOException {
    long start = (slots - FIRST_SLOTS) / (GROWTH - 1);
    for (long i = hash % slots; ; i = (i + 1) % slots) {
      long offset = (start + i) * Long.BYTES;
      long stored = read(offset);
      if (stored == FREE || stored == ~hash) {
        return offset;
      }
    }
  }

  private long read(long offset) throws IOException {
    slot.clear();
    while (slot.hasRemaining()) {
      if (Objects.requireNonNull(file).read(slot, offset + slot.position()) < 0) {
        return FREE;
      }
    }
    return slot.getLong(0);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
