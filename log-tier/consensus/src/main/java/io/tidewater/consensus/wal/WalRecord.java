package io.tidewater.consensus.wal;

import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.state.HardState;
import io.tidewater.protocol.wire.Checksums;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** One record of the write-ahead log. docs/internals/formats-wal.md describes the bytes. */
record WalRecord(
    Type type,
    Entry.Kind kind,
    int group,
    long index,
    long term,
    long previousTerm,
    long commit,
    byte[] data) {
  static final int HEADER_BYTES = Entry.HEADER_BYTES;

  private static final int LENGTH_OFFSET = 4;
  private static final int SECOND_CHECKSUM_OFFSET = 10;
  private static final Type[] TYPES = Type.values();
  private static final Entry.Kind[] KINDS = Entry.Kind.values();

  /** The order is part of the disk format. */
  enum Type {
    /** An entry, which ends its group's log. */
    APPENDED,
    /** A copy of an entry, which leaves later ones as they are. */
    MOVED,
    /** A {@link HardState.Saved}, and where the group's log ends. */
    STATE,
    /** All earlier records of the group are void. */
    REMOVED
  }

  static WalRecord removal(int group) {
    return new WalRecord(Type.REMOVED, Entry.Kind.NO_OP, group, 0, 0, 0, 0, Entry.NO_DATA);
  }

  int bytes() {
    return HEADER_BYTES + data.length;
  }

  /** Returns all of the second checksum. */
  @SuppressWarnings("EnumOrdinal") // Constants are only ever added at the end.
  int writeTo(ByteBuffer out) {
    int start = out.position();
    out.putInt(0).putInt(data.length).put((byte) type.ordinal()).put((byte) kind.ordinal());
    out.putShort((short) 0).putInt(group).putLong(index).putLong(term).putLong(previousTerm);
    out.putLong(commit).put(data);
    int second = secondChecksum(out, start, bytes());
    out.putShort(start + SECOND_CHECKSUM_OFFSET, (short) second);
    out.putInt(start, Checksums.ofRest(out, start, bytes()));
    return second;
  }

  /** The size of the record at an offset, or 0 if it is cut short or fails its checksum. */
  static int verifiedBytes(ByteBuffer in, int offset) {
    int bytes = statedBytes(in, offset);
    return bytes > 0 && in.getInt(offset) == Checksums.ofRest(in, offset, bytes) ? bytes : 0;
  }

  /**
   * Like {@link #verifiedBytes}, after putting right the record's one flipped bit, if it has one.
   */
  static int mendedBytes(ByteBuffer in, int offset) {
    int bytes = verifiedBytes(in, offset);
    if (bytes > 0 || in.limit() - offset < HEADER_BYTES) {
      return bytes;
    }
    int stated = statedBytes(in, offset);
    boolean mended = stated > 0 && isMendedBy(Checksums.flippedBit(in, offset, stated), in, offset);
    for (int bit = 0; bit < Integer.SIZE && !mended; bit++) {
      mended = isMendedBy(Byte.SIZE * LENGTH_OFFSET + bit, in, offset);
    }
    return mended ? statedBytes(in, offset) : 0;
  }

  private static boolean isMendedBy(int bit, ByteBuffer in, int offset) {
    if (bit < 0) {
      return false;
    }
    Checksums.flip(in, offset, bit);
    int bytes = verifiedBytes(in, offset);
    if (bytes > 0
        && in.getShort(offset + SECOND_CHECKSUM_OFFSET)
            == (short) secondChecksum(in, offset, bytes)) {
      return true;
    }
    Checksums.flip(in, offset, bit);
    return false;
  }

  /**
   * By the first checksum alone, one torn record of a megabyte in 500 would pass for one with a
   * flipped bit. This one has another polynomial, and is read only to confirm a mend.
   */
  static int secondChecksum(ByteBuffer in, int offset, int bytes) {
    int rest = SECOND_CHECKSUM_OFFSET + Short.BYTES;
    CRC32 crc = new CRC32();
    crc.update(in.slice(offset + rest, bytes - rest));
    return (int) crc.getValue();
  }

  /** The size that its header states, or 0 if that does not fit. */
  static int statedBytes(ByteBuffer in, int offset) {
    int room = in.limit() - offset - HEADER_BYTES;
    int length = room < 0 ? -1 : in.getInt(offset + LENGTH_OFFSET);
    return length < 0 || length > room ? 0 : HEADER_BYTES + length;
  }

  /** Reads a verified record, leaving out a proposal's data. Null if it is of no known sort. */
  static @Nullable WalRecord outline(ByteBuffer in, int offset) {
    int type = Byte.toUnsignedInt(in.get(offset + 8));
    int kind = Byte.toUnsignedInt(in.get(offset + 9));
    if (type >= TYPES.length || kind >= KINDS.length) {
      return null;
    }
    byte[] data = Entry.NO_DATA;
    if (KINDS[kind] != Entry.Kind.PROPOSAL) {
      data = new byte[in.getInt(offset + LENGTH_OFFSET)];
      in.get(offset + HEADER_BYTES, data);
    }
    return new WalRecord(
        TYPES[type],
        KINDS[kind],
        in.getInt(offset + 12),
        in.getLong(offset + 16),
        in.getLong(offset + 24),
        in.getLong(offset + 32),
        in.getLong(offset + 40),
        data);
  }
}
