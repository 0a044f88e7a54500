package io.tidewater.log.store.index;

import java.nio.ByteBuffer;

/** One shard's keys in the node's index: the shard, a kind of row, and numbers. */
public record Keys(int shard) {
  public static final byte SHARD = 0;
  static final byte LANE = 1;
  static final byte FILE = 2;
  public static final byte FORMAT_1_SLOTS = 3;
  public static final byte FORMAT_1_RUN = 4;
  static final byte STATUS = 5;
  public static final byte DUE = 6;
  public static final byte FORMAT_2_SLOTS = 7;
  public static final byte FORMAT_2_LAST = 11;
  public static final byte SLOT_TABLE = 12;
  static final byte SLOT_BLOB = 13;
  public static final byte ID_TABLE = 14;
  public static final byte ID_BLOB = 15;
  static final byte LANE_NAME = 30;
  static final byte ALARM = 31;
  static final byte LANE_STAMP = 32;
  static final byte CUT = 33;
  public static final byte LINE_TABLE = 40;
  public static final byte LINE_BLOB = 41;
  public static final byte SQS_CALLS = 47;
  public static final byte FINISHED_TABLE = 50;
  public static final byte FINISHED_BLOB = 51;

  public byte[] of(byte kind, long... parts) {
    ByteBuffer key =
        ByteBuffer.allocate(Integer.BYTES + 1 + Long.BYTES * parts.length).putInt(shard).put(kind);
    for (long part : parts) {
      key.putLong(part);
    }
    return key.array();
  }

  /** The numbers that {@link #of} was given. */
  public static long[] partsOf(byte[] key) {
    long[] parts = new long[(key.length - Integer.BYTES - 1) / Long.BYTES];
    ByteBuffer.wrap(key).position(Integer.BYTES + 1).asLongBuffer().get(parts);
    return parts;
  }

  /** Past every key of the kind. */
  public byte[] after(byte kind) {
    return of((byte) (kind + 1));
  }

  /** Before every key of the shard. */
  byte[] start() {
    return ByteBuffer.allocate(Integer.BYTES).putInt(shard).array();
  }
}
