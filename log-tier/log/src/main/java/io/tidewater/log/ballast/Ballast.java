package io.tidewater.log.ballast;

import static io.tidewater.platform.DiskFile.BLOCK_BYTES;

import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Platform;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Files that hold nothing but room. A write that finds the disk full takes what it needs from them,
 * and a deleted file joins them while they are short. So the room passes from one of the node's
 * files to the next, and never lies free for whatever is filling the disk. Thread-safe and
 * blocking.
 */
public final class Ballast {
  private static final String NAME = "ballast";

  /** In many files, it also holds room on a file system that runs out of inodes. */
  private static final int PIECE_BYTES = 1 << 20;

  interface Write {
    void run() throws IOException;
  }

  private final Platform bare;
  private final Disk disk;
  private final long quotaBytes;
  private final NavigableMap<Long, Long> bytesByPiece = new TreeMap<>();
  private volatile long heldBytes;
  private volatile long wantedBytes;

  /** Picks up the files that an earlier life left. */
  public Ballast(Platform bare, long quotaBytes) throws IOException {
    this.quotaBytes = quotaBytes;
    this.bare = bare;
    disk = bare.disk();
    for (String name : disk.list("")) {
      if (isPiece(name)) {
        note(
            name.equals(NAME) ? 0 : Long.parseLong(name.substring(NAME.length() + 1)),
            sizeOf(name));
      }
    }
    wantedBytes = heldBytes;
  }

  /** For a node that has not started. Returns whether there was one. */
  public static boolean deletePiece(Disk disk) throws IOException {
    for (String name : disk.list("")) {
      if (isPiece(name)) {
        disk.deleteDurably(name);
        return true;
      }
    }
    return false;
  }

  /** Likewise, as many as it takes for so many bytes to be free. */
  public static boolean free(Disk disk, long bytes) throws IOException {
    boolean freed = false;
    while (disk.usableBytes() < bytes && deletePiece(disk)) {
      freed = true;
    }
    return freed;
  }

  /** Some file systems store zeros in no space, and equal blocks only once. */
  public static ByteBuffer noise(int bytes, long seed) {
    byte[] noise = new byte[bytes];
    new SplittableRandom(seed).nextBytes(noise);
    return ByteBuffer.wrap(noise);
  }

  /** The platform with a disk and an index whose writes this ballast backs. */
  public Platform platform() {
    return new Platform(
        bare.self(),
        bare.clock(),
        bare.random(),
        bare.network(),
        bare.background(),
        new BackedDisk(disk, this),
        new BackedIndex(bare.index(), this, bare.clock()));
  }

  /** Does not block. */
  public void want(long bytes) {
    wantedBytes = bytes;
  }

  /** Does not block. */
  public long heldBytes() {
    return heldBytes;
  }

  /** Whether it holds just what is wanted. Does not block. */
  public boolean isLevel() {
    return heldBytes == wantedBytes;
  }

  /** All that the node can still write: the free space, and the ballast. */
  public synchronized long roomBytes() throws IOException {
    return disk.usableBytes() + heldBytes;
  }

  long quotaBytes() {
    return quotaBytes;
  }

  /** Shrinks by as much as so many more bytes would take the directory past its quota. */
  public void makeRoom(long bytes) throws IOException {
    want(heldBytes - Math.clamp(disk.usedBytes("") + bytes - quotaBytes, 0, heldBytes));
    level();
  }

  /** Comes as near to the wanted size as the free space allows. */
  public void level() throws IOException {
    while (!isLevel() && step()) {
      // In steps, so that a write which needs room does not wait for all of them.
    }
  }

  /** Runs a write of about this size, again and again with more room if it finds none. */
  void back(long bytes, Write write) throws IOException {
    try {
      write.run();
    } catch (DiskFullException e) {
      retry(Math.max(bytes, BLOCK_BYTES), write, e);
    }
  }

  private synchronized void retry(long firstBytes, Write write, DiskFullException failure)
      throws IOException {
    for (long bytes = firstBytes; giveUp(bytes); bytes *= 2) {
      try {
        write.run();
        level();
        return;
      } catch (DiskFullException _) {
        // The first failure stands for all.
      }
    }
    level();
    throw failure;
  }

  /** Runs work that can wait in so much free room, unless there is less in all. */
  synchronized void lend(long bytes, Write work) throws IOException {
    long lackingBytes = bytes - disk.usableBytes();
    if (lackingBytes <= heldBytes) {
      giveUp(lackingBytes);
      try {
        work.run();
      } finally {
        level();
      }
    }
  }

  /** Takes a file that is to be deleted, if there is a use for its room. */
  boolean adopt(String name) throws IOException {
    if (heldBytes >= wantedBytes) {
      return false;
    }
    synchronized (this) {
      try {
        long bytes = sizeOf(name);
        if (bytes < BLOCK_BYTES || disk.isLinked(name) || hasHoles(name)) {
          // Its size is no measure of its room, which must still not be left free.
          disk.delete(name);
          level();
          return true;
        }
        long piece = bytesByPiece.isEmpty() ? 0 : bytesByPiece.lastKey() + 1;
        disk.rename(name, nameOf(piece));
        note(piece, bytes);
      } catch (DiskFullException _) {
        return false;
      }
    }
    disk.syncFolder("");
    return true;
  }

  /** Returns whether there was anything to give. */
  private synchronized boolean giveUp(long bytes) throws IOException {
    long heldBefore = heldBytes;
    while (heldBytes > Math.max(0, heldBefore - bytes)) {
      long piece = bytesByPiece.lastKey();
      long keptBytes = bytesByPiece.lastEntry().getValue() - (heldBytes - (heldBefore - bytes));
      if (keptBytes > 0) {
        try (DiskFile file = disk.open(nameOf(piece))) {
          file.truncate(keptBytes);
        }
      } else {
        disk.deleteDurably(nameOf(piece));
      }
      note(piece, Math.max(0, keptBytes));
    }
    return heldBytes < heldBefore;
  }

  private synchronized boolean step() throws IOException {
    return giveUp(heldBytes - wantedBytes) || grow();
  }

  private boolean grow() throws IOException {
    long last = bytesByPiece.isEmpty() ? 0 : bytesByPiece.lastKey();
    long piece = bytesByPiece.getOrDefault(last, 0L) < PIECE_BYTES ? last : last + 1;
    int pieceBytes = bytesByPiece.getOrDefault(piece, 0L).intValue();
    int bytes =
        Math.clamp(
            Math.min(wantedBytes - heldBytes, disk.usableBytes()), 0, PIECE_BYTES - pieceBytes);
    if (bytes == 0) {
      return false;
    }
    try (DiskFile file = disk.open(nameOf(piece))) {
      if (pieceBytes == 0) {
        // A power cut could otherwise drop it, and leave its room to whatever is filling the disk.
        disk.syncFolder("");
      }
      try {
        long end = file.size();
        if (!file.allocate(end, end + bytes)) {
          file.write(end, noise(bytes, heldBytes));
        }
        file.sync();
      } finally {
        note(piece, file.size());
      }
      return true;
    } catch (DiskFullException _) {
      return false;
    }
  }

  private synchronized void note(long piece, long bytes) {
    Long before = bytes == 0 ? bytesByPiece.remove(piece) : bytesByPiece.put(piece, bytes);
    heldBytes += bytes - (before == null ? 0 : before);
  }

  private long sizeOf(String name) throws IOException {
    try (DiskFile file = disk.open(name)) {
      return file.size();
    }
  }

  private boolean hasHoles(String name) throws IOException {
    try (DiskFile file = disk.open(name)) {
      return file.usedBytes() < file.size();
    }
  }

  public static boolean isPiece(String name) {
    return name.matches(NAME + "(-\\d+)?");
  }

  private static String nameOf(long piece) {
    return piece == 0 ? NAME : NAME + "-" + piece;
  }
}
