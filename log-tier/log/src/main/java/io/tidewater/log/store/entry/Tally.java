package io.tidewater.log.store.entry;

import io.tidewater.protocol.wire.Extension;
import org.jspecify.annotations.Nullable;

/**
 * Counts of jobs by state. {@code plain} ones have no status; {@code timed} ones wait with one, or
 * await their parts.
 *
 * @param standInBytes the part of the bytes that counts against no queue's quota; null for none
 * @param blockedJobs null for none
 */
public record Tally(
    long plain,
    long timed,
    long leased,
    long dead,
    long remembered,
    long bytes,
    @Extension(230) @Nullable Long standInBytes,
    @Extension(701) @Nullable Long blockedJobs) {
  public static final Tally ZERO = new Tally(0, 0, 0, 0, 0, 0);

  public Tally(long plain, long timed, long leased, long dead, long remembered, long bytes) {
    this(plain, timed, leased, dead, remembered, bytes, null, null);
  }

  Tally plus(@Nullable Status status, int length, int sign) {
    Status.Kind state = status == null ? null : status.kind();
    return new Tally(
        plain + (state == null ? sign : 0),
        timed + (state == Status.Kind.WAITING || state == Status.Kind.AWAITING ? sign : 0),
        leased + (state == Status.Kind.LEASED ? sign : 0),
        dead + (state == Status.Kind.DEAD ? sign : 0),
        remembered + (status != null && status.isNoJob() ? sign : 0),
        bytes + (long) sign * length,
        standInBytesPlus(status != null && status.isFreeOfQueueQuota() ? (long) sign * length : 0),
        blockedPlus(status != null && status.isBlocked() ? sign : 0));
  }

  public Tally plus(Tally other) {
    return new Tally(
        plain + other.plain,
        timed + other.timed,
        leased + other.leased,
        dead + other.dead,
        remembered + other.remembered,
        bytes + other.bytes,
        standInBytesPlus(other.bytes - other.jobBytes()),
        blockedPlus(other.blocked()));
  }

  public Tally minus(Tally other) {
    return new Tally(
        plain - other.plain,
        timed - other.timed,
        leased - other.leased,
        dead - other.dead,
        remembered - other.remembered,
        bytes - other.bytes,
        standInBytesPlus(other.jobBytes() - other.bytes),
        blockedPlus(-other.blocked()));
  }

  private @Nullable Long blockedPlus(long more) {
    return blocked() + more == 0 ? null : blocked() + more;
  }

  public long blocked() {
    return blockedJobs == null ? 0 : blockedJobs;
  }

  /** A blocked job can turn plain before the tally hears of it. */
  public boolean mayHavePlain() {
    return plain + blocked() > 0;
  }

  private @Nullable Long standInBytesPlus(long more) {
    long sum = bytes - jobBytes() + more;
    return sum == 0 ? null : sum;
  }

  /** What counts against a queue's quota. */
  public long jobBytes() {
    return standInBytes == null ? bytes : bytes - standInBytes;
  }

  public long unfinished() {
    return plain + timed + leased + blocked();
  }

  public long jobs() {
    return unfinished() + dead + remembered;
  }

  public boolean isEmpty() {
    return bytes == 0;
  }
}
