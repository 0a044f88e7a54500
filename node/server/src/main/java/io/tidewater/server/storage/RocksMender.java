package io.tidewater.server.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidewater.platform.DiskFile;
import io.tidewater.protocol.wire.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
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
  private static final int LAST_TYPE_THAT_STARTS_A_WRITE = 2;

  private static final Pattern BAD_TABLE_BLOCK =
      Pattern.compile(
          "stored[^=]*= (\\d+), computed = (\\d+), type = 1 +in .*/(\\d+\\.sst) offset (\\d+) size (\\d+)");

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

  /** Returns whether RocksDB's message named a block of a table that had one flipped bit. */
  static boolean mendTable(Path folder, String message) throws IOException {
    Matcher block = BAD_TABLE_BLOCK.matcher(message);
    if (!block.find() || !Files.exists(folder.resolve(block.group(3)))) {
      return false;
    }
    int difference =
        Integer.parseUnsignedInt(block.group(1)) ^ Integer.parseUnsignedInt(block.group(2));
    // The checksum also covers the byte after the block.
    int bytes = Integer.parseInt(block.group(5)) + 1;
    int bit = Checksums.flippedBit(difference, bytes);
    if (bit >= 0) {
      flip(folder.resolve(block.group(3)), Long.parseLong(block.group(4)), bit);
    }
    return bit >= 0;
  }

  private static void mendRecords(Path path, long durableSequence) throws IOException {
    ByteBuffer log = ByteBuffer.wrap(Files.readAllBytes(path)).order(ByteOrder.LITTLE_ENDIAN);
    long sequence = 0;
    for (int at = 0; at + PAYLOAD_AT <= log.limit(); ) {
      int room = Math.min(BLOCK_BYTES - at % BLOCK_BYTES, log.limit() - at);
      if (room < PAYLOAD_AT) {
        at += room;
        continue;
      }
      ByteBuffer record = log.slice(at, room).order(ByteOrder.LITTLE_ENDIAN);
      int bit = isIntact(record) ? -1 : mend(record);
      if (bit < 0 && !isIntact(record)) {
        return;
      }
      if (record.get(TYPE_AT) <= LAST_TYPE_THAT_STARTS_A_WRITE
          && bytesOf(record) >= PAYLOAD_AT + Long.BYTES) {
        sequence = record.getLong(PAYLOAD_AT);
      }
      if (bit >= 0 && sequence <= durableSequence) {
        flip(path, at, bit);
      }
      at += bytesOf(record);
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

  private static void flip(Path path, long offset, int bit) throws IOException {
    long position = offset + bit / Byte.SIZE;
    try (DiskFile file = new ChannelFile(path)) {
      ByteBuffer one = ByteBuffer.allocate(1);
      file.read(position, one);
      Checksums.flip(one, 0, bit % Byte.SIZE);
      file.write(position, one.clear());
      file.sync();
    }
    LOG.warn("Mended a flipped bit at offset {} of {}. The disk may be failing", position, path);
  }
}
