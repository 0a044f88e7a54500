package io.tidewater.server.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidewater.platform.DiskFile;
import io.tidewater.protocol.wire.Checksums;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts single flipped bits right in RocksDB's files, while it is closed. Without this, one bit in
 * the only copy's index would bring back finished jobs. Whatever it cannot mend, it leaves alone.
 */
final class RocksMender {
  private static final Logger LOG = LoggerFactory.getLogger(RocksMender.class);

  // A log or manifest is blocks of records: a masked CRC32C, a length, a type and the payload.
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int MASK = 0xa282ead8;
  private static final int LENGTH_AT = 4;
  private static final int TYPE_AT = 6;
  private static final int PAYLOAD_AT = 7;
  private static final int WHOLE_WRITE = 1;
  private static final int LAST_TYPE_THAT_STARTS_A_WRITE = 2;
  private static final int END_OF_WRITE = 4;

  private static final Pattern BAD_TABLE_BLOCK =
      Pattern.compile(
          "stored[^=]*= (\\d+), computed = (\\d+), type = 1 +in .*/(\\d+\\.sst) offset (\\d+) size (\\d+)");

  private record Flip(long offset, int bit) {}

  private RocksMender() {}

  /**
   * Comes before each opening, since RocksDB would drop all that follows a bad record.
   *
   * @param durableSequence a later write may be torn, and must not be mistaken for a damaged one
   */
  static void mendLogs(Path folder, long durableSequence) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "{*.log,MANIFEST-*}")) {
      for (Path file : files) {
        boolean isManifest = !file.toString().endsWith(".log");
        mendRecords(file, isManifest ? Long.MAX_VALUE : durableSequence);
        if (isManifest) {
          mendPointer(folder.resolve("CURRENT"), file);
        }
      }
    }
  }

  /** Returns whether a table had one flipped bit. */
  static boolean mendTable(Path folder, String message) throws IOException {
    return mendNamedBlock(folder, message) || mendBySecondSum(folder);
  }

  /** RocksDB names no block for a bit of a footer, a checksum or the table's properties. */
  private static boolean mendBySecondSum(Path folder) throws IOException {
    SecondSums sums = tableSums(folder);
    boolean mended = false;
    for (String name : sums.names()) {
      Path table = folder.resolve(name);
      try {
        int bit = sums.flippedBit(name);
        if (bit >= 0) {
          flip(table, 0, bit);
          if (RocksStore.isSound(table)) {
            mended = true;
          } else {
            // Wide damage passed for one bit.
            flip(table, 0, bit);
          }
        }
      } catch (IOException _) {
        // A table that is gone, or cannot be read, is beyond mending.
      }
    }
    return mended;
  }

  private static boolean mendNamedBlock(Path folder, String message) throws IOException {
    Matcher block = BAD_TABLE_BLOCK.matcher(message);
    if (!block.find() || !Files.exists(folder.resolve(block.group(3)))) {
      return false;
    }
    int difference =
        Integer.parseUnsignedInt(block.group(1)) ^ Integer.parseUnsignedInt(block.group(2));
    // The checksum also covers the byte after the block.
    int bytes = Integer.parseInt(block.group(5)) + 1;
    int bit = Checksums.flippedBit(difference, bytes);
    if (bit < 0) {
      return false;
    }
    Path table = folder.resolve(block.group(3));
    long offset = Long.parseLong(block.group(4));
    if (tableSums(folder)
        .refutes(block.group(3), offset + bit / Byte.SIZE, flipped(table, offset, bit))) {
      return false;
    }
    flip(table, offset, bit);
    return true;
  }

  static SecondSums tableSums(Path folder) {
    return new SecondSums(folder, folder.resolve("table-sums"));
  }

  private static void mendRecords(Path path, long durableSequence) throws IOException {
    ByteBuffer log = ByteBuffer.wrap(readAll(path)).order(ByteOrder.LITTLE_ENDIAN);
    long sequence = 0;
    List<Flip> flips = new ArrayList<>();
    ByteArrayOutputStream write = new ByteArrayOutputStream();
    // The bits of the writes before the first that is in doubt.
    int confirmed = 0;
    boolean hasSums = false;
    for (int at = 0; at + PAYLOAD_AT <= log.limit(); ) {
      int room = Math.min(BLOCK_BYTES - at % BLOCK_BYTES, log.limit() - at);
      if (room < PAYLOAD_AT) {
        at += room;
        continue;
      }
      ByteBuffer record = log.slice(at, room).order(ByteOrder.LITTLE_ENDIAN);
      int bit = isIntact(record) ? -1 : mend(record);
      if (bit < 0 && !isIntact(record)) {
        break;
      }
      if (record.get(TYPE_AT) <= LAST_TYPE_THAT_STARTS_A_WRITE
          && bytesOf(record) >= PAYLOAD_AT + Long.BYTES) {
        sequence = record.getLong(PAYLOAD_AT);
      }
      if (bit >= 0 && sequence <= durableSequence) {
        flips.add(new Flip(at, bit));
      }
      write.write(log.array(), at + PAYLOAD_AT, bytesOf(record) - PAYLOAD_AT);
      at += bytesOf(record);
      if (record.get(TYPE_AT) == WHOLE_WRITE || record.get(TYPE_AT) == END_OF_WRITE) {
        byte[] batch = write.toByteArray();
        write.reset();
        hasSums |= BatchSums.hasTrailer(batch);
        if (hasSums && !BatchSums.isConfirmed(batch)) {
          break;
        }
        confirmed = hasSums ? flips.size() : 0;
      }
    }
    // A manifest has no second checksums, nor has the log of an earlier release.
    for (Flip each : hasSums ? flips.subList(0, confirmed) : flips) {
      flip(path, each.offset, each.bit);
    }
  }

  private static byte[] readAll(Path path) throws IOException {
    try {
      return Files.readAllBytes(path);
    } catch (FileSystemException e) {
      // It could not be opened, which says nothing of its sectors.
      throw e;
    } catch (IOException e) {
      throw Unreadable.of(path + ": " + e.getMessage());
    }
  }

  /** Returns the bit that it flipped in the buffer, or -1. */
  private static int mend(ByteBuffer record) {
    if (bytesOf(record) <= record.limit()) {
      int stored = Integer.rotateLeft(record.getInt(0) - MASK, 15);
      int bit = Checksums.flippedBit(stored ^ checksumOf(record), bytesOf(record) - TYPE_AT);
      if (bit >= 0) {
        Checksums.flip(record, TYPE_AT, bit);
        return Byte.SIZE * TYPE_AT + bit;
      }
    }
    for (int bit = 0; bit < Byte.SIZE * TYPE_AT; bit++) {
      Checksums.flip(record, 0, bit);
      if (isIntact(record)) {
        return bit;
      }
      Checksums.flip(record, 0, bit);
    }
    return -1;
  }

  private static boolean isIntact(ByteBuffer record) {
    return bytesOf(record) <= record.limit()
        && record.getInt(0) == Integer.rotateRight(checksumOf(record), 15) + MASK;
  }

  private static int bytesOf(ByteBuffer record) {
    return PAYLOAD_AT + Short.toUnsignedInt(record.getShort(LENGTH_AT));
  }

  private static int checksumOf(ByteBuffer record) {
    CRC32C crc = new CRC32C();
    crc.update(record.slice(TYPE_AT, bytesOf(record) - TYPE_AT));
    return (int) crc.getValue();
  }

  /** {@code CURRENT} has no checksum, only the name of a manifest. */
  private static void mendPointer(Path current, Path manifest) throws IOException {
    byte[] found = Files.exists(current) ? Files.readAllBytes(current) : new byte[0];
    byte[] wanted = (manifest.getFileName() + "\n").getBytes(US_ASCII);
    String named = new String(found, US_ASCII).strip();
    if (found.length != wanted.length
        || (named.matches("MANIFEST-[0-9]+")
            && Files.exists(current.resolveSibling(named))
            && found[found.length - 1] == '\n')) {
      return;
    }
    BitSet difference = BitSet.valueOf(found);
    difference.xor(BitSet.valueOf(wanted));
    if (difference.cardinality() == 1) {
      flip(current, 0, difference.nextSetBit(0));
    }
  }

  /** The byte that holds this bit, as it would be. */
  private static ByteBuffer flipped(Path path, long offset, int bit) throws IOException {
    try (DiskFile file = new ChannelFile(path)) {
      ByteBuffer one = ByteBuffer.allocate(1);
      file.read(offset + bit / Byte.SIZE, one);
      Checksums.flip(one, 0, bit % Byte.SIZE);
      return one.clear();
    }
  }

  private static void flip(Path path, long offset, int bit) throws IOException {
    long position = offset + bit / Byte.SIZE;
    try (DiskFile file = new ChannelFile(path)) {
      file.write(position, flipped(path, offset, bit));
      file.sync();
    }
    LOG.warn("Mended a flipped bit at offset {} of {}. The disk may be failing", position, path);
  }
}
