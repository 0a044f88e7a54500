package io.tidewater.platform;

import static io.tidewater.platform.DiskFile.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads that get past bad sectors. A block that cannot be read comes back as zeros, which fail
 * their checksum like any other damage, and the blocks around it are not lost with it. Blocking.
 */
public final class Sectors {
  private static final Logger LOG = LoggerFactory.getLogger(Sectors.class);

  /** With more than this in one read, the whole disk or file is taken to be failing. */
  private static final int BAD_BLOCKS_MAX = 64;

  private static final int TRIES = 8;
  private static final String PROBE = "probe";

  private interface BlockReader {
    /** False for a bad sector. */
    boolean read(long position, ByteBuffer block) throws IOException;
  }

  private Sectors() {}

  /** For a reader that can come again. It throws only if much of the range fails. */
  public static void read(ReadableFile file, long position, ByteBuffer into) throws IOException {
    readAround(file, position, into, (at, block) -> tryRead(file, at, block));
  }

  /**
   * For a reader whose source is then deleted or overwritten. It gives up a block only if that
   * keeps failing while the disk takes writes and reads the rest of the file. Otherwise it throws.
   *
   * @return whether every block was read
   */
  public static boolean readForGood(
      Disk disk, String name, ReadableFile file, long position, ByteBuffer into)
      throws IOException {
    try {
      return readAround(file, position, into, (at, block) -> insist(disk, name, file, at, block));
    } catch (IOException e) {
      throw new IOException("cannot read " + name + ": " + e.getMessage(), e);
    }
  }

  private static boolean insist(
      Disk disk, String name, ReadableFile file, long position, ByteBuffer block)
      throws IOException {
    long distance = (long) BAD_BLOCKS_MAX * BLOCK_BYTES;
    long elsewhere = position < distance ? position + distance : position - distance;
    for (int tries = 0; tries < TRIES; tries++) {
      if (tryRead(file, position, block)) {
        return true;
      }
      probe(disk);
      file.read(elsewhere, ByteBuffer.allocate(1));
    }
    LOG.error("The block at offset {} of {} cannot be read. Replace the disk", position, name);
    return false;
  }

  /** A read may be served from the page cache, but a sync needs the device. */
  private static synchronized void probe(Disk disk) throws IOException {
    try (DiskFile file = disk.open(PROBE)) {
      file.write(0, ByteBuffer.allocate(1));
      file.sync();
    } catch (DiskFullException _) {
      disk.syncFolder("");
    }
    disk.delete(PROBE);
  }

  private static boolean readAround(
      ReadableFile file, long position, ByteBuffer into, BlockReader blocks) throws IOException {
    int start = into.position();
    if (tryRead(file, position, into)) {
      return true;
    }
    int bad = 0;
    while (into.hasRemaining()) {
      long at = position + into.position() - start;
      int length = (int) Math.min(into.remaining(), BLOCK_BYTES - at % BLOCK_BYTES);
      ByteBuffer block = into.slice(into.position(), length);
      if (!blocks.read(at, block)) {
        if (++bad > BAD_BLOCKS_MAX) {
          throw new IOException("the disk fails to read over " + BAD_BLOCKS_MAX + " blocks");
        }
        block.put(new byte[length]);
      }
      into.position(into.position() + block.position());
      if (block.hasRemaining()) {
        break;
      }
    }
    return bad == 0;
  }

  /** After a failure the buffer stands where it stood. */
  private static boolean tryRead(ReadableFile file, long position, ByteBuffer into) {
    int start = into.position();
    try {
      file.read(position, into);
      return true;
    } catch (IOException _) {
      into.position(start);
      return false;
    }
  }
}
