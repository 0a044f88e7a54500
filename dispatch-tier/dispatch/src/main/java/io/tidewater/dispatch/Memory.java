package io.tidewater.dispatch;

import java.util.EnumMap;
import java.util.Map;

/**
 * The byte bound. A job is paid for before it is asked for, and its bytes then only change their
 * use or are freed, so a full dispatcher still drains.
 */
final class Memory {
  /** What bytes are held for. */
  enum Use {
    /** Promised to relays for fresh jobs. */
    CREDIT,
    /** Jobs that wait here, and pulls that will bring more. */
    BUFFER,
    /** Deliveries that a socket has not taken yet. */
    UNSENT,
    /** Leases and their outcomes. */
    LEASES,
    /** The records of workers, and of the queues, pools and permits that they are served by. */
    WORKERS,
    SESSIONS,
    TYPES
  }

  private final long limitBytes;
  private final long[] bytesByUse = new long[Use.values().length];
  private long usedBytes;

  /** By kind, what it was about to hold when a record last did not fit. */
  private final Map<Use, Long> expectedBytes = new EnumMap<>(Use.class);

  Memory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  long limitBytes() {
    return limitBytes;
  }

  long usedBytes() {
    return usedBytes;
  }

  @SuppressWarnings("EnumOrdinal")
  long bytesOf(Use use) {
    return bytesByUse[use.ordinal()];
  }

  /** Room for more jobs. The last sixteenth is kept for records and the texts of errors. */
  long roomBytes() {
    return limitBytes - limitBytes / 16 - usedBytes;
  }

  long creditBytesMax() {
    // The second bound leaves room for the largest job at the smallest limit.
    return Math.min(bytesForJobs() * 5 / 16, limitBytes * 2 / 3 - recordBytes());
  }

  long bufferBytesMax() {
    return bytesForJobs() / 2;
  }

  long recordRoomBytes() {
    return recordBytesMax() - recordBytes();
  }

  /**
   * What one kind of record may hold. Workers come first, then sessions, then types. Each leaves
   * some for those after it, and lends them the rest but for a margin.
   */
  long budgetBytes(Use use) {
    return switch (use) {
      case WORKERS -> limitBytes * 7 / 16;
      case SESSIONS -> {
        long left = bytesLeftByWorkers();
        yield left - Math.max(limitBytes * 3 / 64, Math.min(expectedOf(Use.TYPES), left / 4));
      }
      case TYPES -> {
        long wanted = Math.max(bytesOf(Use.SESSIONS), expectedOf(Use.SESSIONS)) + limitBytes / 64;
        yield bytesLeftByWorkers() - Math.min(wanted, budgetBytes(Use.SESSIONS));
      }
      case CREDIT, BUFFER, UNSENT, LEASES -> throw new IllegalArgumentException("not a record");
    };
  }

  /** Calls in what a kind has lent, until {@link #expectNothing}. False if that was done before. */
  boolean expect(Use use, long moreBytes) {
    long bytes = bytesOf(use) + moreBytes;
    long before = expectedOf(use);
    expectedBytes.put(use, Math.max(before, bytes));
    return bytes > before;
  }

  void expectNothing() {
    expectedBytes.clear();
  }

  /** Whether records that only inform, such as those of idle types, should make way. */
  boolean isShortOfRecords() {
    return recordBytes() > limitBytes * 3 / 8;
  }

  /** Those that count as workers' may use the margin, but never what sessions and types need. */
  boolean tryRecord(Use use, long bytes) {
    boolean spares = use != Use.WORKERS || bytesOf(use) + bytes <= limitBytes * 15 / 32;
    return spares && bytes <= recordRoomBytes() && tryTake(use, bytes);
  }

  boolean tryTake(Use use, long bytes) {
    if (bytes > limitBytes - usedBytes) {
      return false;
    }
    add(use, bytes);
    return true;
  }

  /** For bytes that the caller knows to be free. */
  void take(Use use, long bytes) {
    if (!tryTake(use, bytes)) {
      throw new IllegalStateException("dispatch memory would pass its bound");
    }
  }

  void free(Use use, long bytes) {
    add(use, -bytes);
  }

  void move(Use from, Use to, long bytes) {
    add(from, -bytes);
    add(to, bytes);
  }

  private long expectedOf(Use use) {
    return expectedBytes.getOrDefault(use, 0L);
  }

  private long recordBytesMax() {
    return limitBytes * 9 / 16;
  }

  private long recordBytes() {
    return bytesOf(Use.WORKERS) + bytesOf(Use.SESSIONS) + bytesOf(Use.TYPES);
  }

  private long bytesLeftByWorkers() {
    long held = bytesOf(Use.WORKERS);
    long wanted = Math.min(expectedOf(Use.WORKERS), budgetBytes(Use.WORKERS));
    return recordBytesMax() - Math.max(held, wanted) - limitBytes / 64;
  }

  private long bytesForJobs() {
    return limitBytes - recordBytes() - bytesOf(Use.LEASES);
  }

  @SuppressWarnings("EnumOrdinal")
  private void add(Use use, long bytes) {
    bytesByUse[use.ordinal()] += bytes;
    usedBytes += bytes;
  }
}
