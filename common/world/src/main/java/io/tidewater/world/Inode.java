package io.tidewater.world;

import static io.tidewater.platform.DiskFile.BLOCK_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A file's bytes, and how to undo the writes that are not yet synced. */
final class Inode {
  private static final int SECTOR_BYTES = 512;

  private record Unsynced(int position, byte[] before) {}

  private final List<Unsynced> unsynced = new ArrayList<>();

  /** By sector, what the disk holds where a failed sync left something else in the page cache. */
  private final Map<Integer, byte[]> stranded = new TreeMap<>();

  private byte[] bytes = new byte[0];
  private final BitSet holes = new BitSet();
  private final BitSet badSectors = new BitSet();
  private int size;
  private int syncedSize;

  int size() {
    return size;
  }

  /** The room that it takes. */
  int usedBytes() {
    return size - holes.cardinality() * BLOCK_BYTES;
  }

  void write(int position, ByteBuffer from) {
    int length = from.remaining();
    if (length == 0) {
      return;
    }
    int hole = holes.nextSetBit(position / BLOCK_BYTES);
    if (hole >= 0 && hole * BLOCK_BYTES < position + length) {
      throw new IllegalStateException("a write into a hole");
    }
    if (position + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(position + length, bytes.length * 2));
    }
    unsynced.add(new Unsynced(position, Arrays.copyOfRange(bytes, position, position + length)));
    from.get(bytes, position, length);
    badSectors.clear(position / SECTOR_BYTES, Math.ceilDiv(position + length, SECTOR_BYTES));
    size = Math.max(size, position + length);
  }

  void read(long position, ByteBuffer into) {
    if (position < size) {
      into.put(bytes, (int) position, (int) Math.min(into.remaining(), size - position));
    }
  }

  /** Takes effect on the disk at once, with all that was written before. */
  void truncate(int newSize) {
    if (newSize < size) {
      Arrays.fill(bytes, newSize, size, (byte) 0);
      holes.clear(newSize / BLOCK_BYTES, Integer.MAX_VALUE);
      size = newSize;
      sync();
    }
  }

  /** Takes effect on the disk at once, like {@link #truncate}. */
  void punch(int from, int to) {
    if (from % BLOCK_BYTES != 0 || to % BLOCK_BYTES != 0) {
      throw new IllegalArgumentException("a hole must be whole blocks");
    }
    int end = Math.min(to, size / BLOCK_BYTES * BLOCK_BYTES);
    if (from < end) {
      Arrays.fill(bytes, from, end, (byte) 0);
      holes.set(from / BLOCK_BYTES, end / BLOCK_BYTES);
      sync();
    }
  }

  void sync() {
    for (Unsynced write : stranded.isEmpty() ? List.<Unsynced>of() : unsynced) {
      int last = (write.position + write.before.length - 1) / SECTOR_BYTES;
      stranded.keySet().removeIf(at -> at >= write.position / SECTOR_BYTES && at <= last);
    }
    unsynced.clear();
    syncedSize = size;
  }

  /**
   * As on Linux, the writes stay readable and count as clean. So a later sync passes over them, and
   * only writing them again gets them to the disk.
   */
  void failSync(World world) {
    byte[] cached = bytes.clone();
    int cachedSize = size;
    tear(world);
    for (int at = 0; at < cachedSize; at += SECTOR_BYTES) {
      int end = Math.min(cachedSize, at + SECTOR_BYTES);
      if (!Arrays.equals(bytes, at, end, cached, at, end)) {
        stranded.putIfAbsent(at / SECTOR_BYTES, Arrays.copyOfRange(bytes, at, end));
      }
    }
    bytes = cached;
    size = cachedSize;
    syncedSize = size;
  }

  void losePower(World world) {
    tear(world);
    stranded.forEach((sector, onDisk) -> {
      int at = sector * SECTOR_BYTES;
      if (at < size) {
        System.arraycopy(onDisk, 0, bytes, at, Math.min(onDisk.length, size - at));
      }
    });
    stranded.clear();
  }

  /** Keeps all, none, or any sectors of the unsynced writes. A sector is never half written. */
  private void tear(World world) {
    if (unsynced.isEmpty()) {
      return;
    }
    double dropChance = world.random().nextInt(4) / 3.0;
    world.count(dropChance > 0 && dropChance < 1 ? "write torn" : "write dropped or kept whole");
    Set<Integer> keptSectors = new HashSet<>();
    for (Unsynced write : unsynced.reversed()) {
      int end = write.position + write.before.length;
      for (int at = write.position; at < end; ) {
        int sector = at / SECTOR_BYTES;
        int next = Math.min(end, (sector + 1) * SECTOR_BYTES);
        if (!keptSectors.contains(sector) && world.chance(dropChance)) {
          System.arraycopy(write.before, at - write.position, bytes, at, next - at);
        } else {
          keptSectors.add(sector);
        }
        at = next;
      }
    }
    if (world.chance(dropChance)) {
      size = world.chance(dropChance) ? syncedSize : world.random().nextInt(syncedSize, size + 1);
      Arrays.fill(bytes, size, bytes.length, (byte) 0);
    }
    unsynced.clear();
    syncedSize = size;
  }

  void breakSector(int position) {
    badSectors.set(position / SECTOR_BYTES);
  }

  boolean hasBadSector(long position, int length) {
    int bad = badSectors.nextSetBit((int) (position / SECTOR_BYTES));
    return bad >= 0 && (long) bad * SECTOR_BYTES < position + length;
  }

  void flipBit(int position, int bit) {
    bytes[position] = (byte) (bytes[position] ^ (1 << bit));
  }

  Inode copy() {
    Inode copy = new Inode();
    copy.bytes = Arrays.copyOf(bytes, size);
    copy.holes.or(holes);
    copy.size = size;
    copy.syncedSize = size;
    return copy;
  }
}
