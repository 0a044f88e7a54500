package io.tidewater.dispatch;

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
    /** Sessions, types and workers. */
    RECORDS
  }

  private final long limitBytes;
  private final long[] bytesByUse = new long[Use.values().length];
  private long usedBytes;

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
    return bytesForJobs() * 5 / 16;
  }

  long bufferBytesMax() {
    return bytesForJobs() / 2;
  }

  /** Records may take half, which leaves room for the largest job at the smallest limit. */
  long recordRoomBytes() {
    return limitBytes / 2 - bytesOf(Use.RECORDS);
  }

  /** Types that have work get a little more, so that sessions and workers never crowd them out. */
  long typeRoomBytes() {
    return recordRoomBytes() + limitBytes / 16;
  }

  /** Whether records that only inform, such as those of idle types, should make way. */
  boolean isShortOfRecords() {
    return bytesOf(Use.RECORDS) > limitBytes * 3 / 8;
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

  private long bytesForJobs() {
    return limitBytes - bytesOf(Use.RECORDS) - bytesOf(Use.LEASES);
  }

  @SuppressWarnings("EnumOrdinal")
  private void add(Use use, long bytes) {
    bytesByUse[use.ordinal()] += bytes;
    usedBytes += bytes;
  }
}
