package io.tidewater.simulator.history;

import java.util.function.Supplier;

/** Checks that an enqueue is refused only when the disks could really be full of jobs. */
public final class QuotaAudit {
  /** How long after space is free a refusal is still excused. */
  private static final long LAG_MILLIS = 5_000;

  /** The log, the indexes and the reserves take their share, more so of a tiny quota. */
  private static final int QUOTA_PER_LIVE_BYTE = 4;

  private final History history;
  private final long quotaBytes;
  private long excusedUntil = -1;

  public QuotaAudit(History history, long quotaBytes) {
    this.history = history;
    this.quotaBytes = quotaBytes;
  }

  /** A file system is full for this long. */
  public void diskFullFor(long millis) {
    excusedUntil = Math.max(excusedUntil, history.now() + (millis + LAG_MILLIS) * History.MILLI);
  }

  /** No file system is full of anything but jobs any longer. */
  public void expectRoomIn(long millis) {
    excusedUntil = history.now() + millis * History.MILLI;
  }

  /** A shard has just refused a job. */
  public void refused() {
    if (history.now() > excusedUntil) {
      requireFullOfJobs(Check.REFUSED_ONLY_AT_QUOTA, () -> "a job was refused");
      excusedUntil = history.now() + 100 * History.MILLI;
    }
  }

  /** Fails the check for something that only disks full of jobs would excuse. */
  public void requireFullOfJobs(Check check, Supplier<String> what) {
    long liveBytes = history.bytesMaybeLive(LAG_MILLIS);
    check.require(
        liveBytes * QUOTA_PER_LIVE_BYTE >= quotaBytes,
        () -> "with at most " + liveBytes + " live bytes of " + quotaBytes + ", " + what.get());
  }
}
