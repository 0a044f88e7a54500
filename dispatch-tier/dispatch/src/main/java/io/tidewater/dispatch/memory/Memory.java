package io.tidewater.dispatch.memory;

import io.tidewater.platform.Invariant;

/**
 * The byte bound. A job is paid for before it is asked for, and its bytes then only change their
 * use or are freed, so a full dispatcher still drains.
 */
public final class Memory {
  /** What bytes are held for. */
  public enum Use {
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
    TYPES,
    /** The records of limited tenants, which so take no room from any type. */
    TENANTS
  }

  private final long limitBytes;
  private final long[] bytesByUse = new long[Use.values().length];
  private long usedBytes;
  private long awaitedPullBytes;

  public Memory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long limitBytes() {
    return limitBytes;
  }

  public long usedBytes() {
    return usedBytes;
  }

  @SuppressWarnings("EnumOrdinal")
  public long bytesOf(Use use) {
    return bytesByUse[use.ordinal()];
  }

  /** Room for more jobs. The last sixteenth is kept for records and the texts of errors. */
  public long roomBytes() {
    return limitBytes - limitBytes / 16 - usedBytes;
  }

  public long creditBytesMax() {
    // The second bound leaves room for the largest job at the smallest limit.
    long usual = Math.min(bytesForJobs() * 5 / 16, limitBytes * 2 / 3 - recordBytes());
    return Math.max(0, Math.min(usual, largestPullBytes() - awaitedPullBytes));
  }

  /** The room that there would be with no credit out and no job here. */
  public long largestPullBytes() {
    return bytesForJobs() - limitBytes / 16;
  }

  /** Credit cannot be evicted, so less is granted while a pull waits for this much. */
  public void awaitPull(long bytes) {
    awaitedPullBytes = bytes;
  }

  public long bufferBytesMax() {
    return bytesForJobs() / 2;
  }

  /**
   * What workers, types or limited tenants may hold. Types have what the others leave, and a little
   * in any case.
   */
  public long recordBudgetBytes(Use use) {
    if (use == Use.TENANTS) {
      return limitBytes / 10;
    }
    return use == Use.WORKERS
        ? limitBytes * 7 / 16
        : Math.max(
            limitBytes / 16, limitBytes * 9 / 16 - bytesOf(Use.WORKERS) - bytesOf(Use.SESSIONS));
  }

  /** Negative for types after workers have come, until some are evicted. */
  public long recordRoomBytes(Use use) {
    return recordBudgetBytes(use) - bytesOf(use);
  }

  /** Whether records that only inform, such as those of idle types, should make way. */
  public boolean isShortOfRecords() {
    return recordBytes() - bytesOf(Use.TENANTS) > limitBytes * 3 / 8;
  }

  public boolean hasTooManyLeases() {
    return bytesOf(Use.LEASES) > limitBytes / 4;
  }

  /** Whether there are too many leases, and these are half of their share or more. */
  public boolean isCrowdedBy(long leaseBytes) {
    return hasTooManyLeases() && leaseBytes > limitBytes / 8;
  }

  public boolean tryRecord(Use use, long bytes) {
    return bytes <= recordRoomBytes(use) && tryTake(use, bytes);
  }

  public boolean tryTake(Use use, long bytes) {
    if (bytes > limitBytes - usedBytes) {
      return false;
    }
    add(use, bytes);
    return true;
  }

  /** For bytes that the caller knows to be free. */
  public void take(Use use, long bytes) {
    Invariant.check(tryTake(use, bytes), "dispatch memory is within its bound", use);
  }

  public void free(Use use, long bytes) {
    add(use, -bytes);
  }

  public void move(Use from, Use to, long bytes) {
    add(from, -bytes);
    add(to, bytes);
  }

  private long recordBytes() {
    return bytesOf(Use.WORKERS) + bytesOf(Use.SESSIONS) + bytesOf(Use.TYPES) + bytesOf(Use.TENANTS);
  }

  private long bytesForJobs() {
    return limitBytes - recordBytes() - bytesOf(Use.LEASES);
  }

  @SuppressWarnings("EnumOrdinal")
  private void add(Use use, long bytes) {
    bytesByUse[use.ordinal()] += bytes;
    usedBytes += bytes;
    Invariant.check(bytesByUse[use.ordinal()] >= 0, "only bytes that were taken are freed", use);
  }
}
