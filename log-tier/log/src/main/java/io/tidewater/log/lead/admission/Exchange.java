package io.tidewater.log.lead.admission;

import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.protocol.Job;
import java.util.List;

/**
 * Jobs that one entry adds as it ends another: a step's follow-ups, or a moved job's copy. A full
 * quota drains only through these, so they need no room unless they take more than they free, and
 * then they draw on a reserve that no enqueue gets.
 */
record Exchange(long freedBytes, long addedBytes) {
  /** From the smallest record to the most that a completion can add. */
  private static final double LOG_OF_BYTES_MIN = Math.log(64);

  private static final double LOG_OF_BYTES_MAX = Math.log(2 << 20);

  /** {@code bytesPerJob} is what the quota counts beside each record. */
  static Exchange of(long freedBytes, List<Job> added, int bytesPerJob) {
    return new Exchange(
        freedBytes == 0 ? 0 : freedBytes + bytesPerJob,
        added.stream().mapToLong(job -> JobRecords.lengthOf(job) + bytesPerJob).sum());
  }

  boolean grows() {
    return addedBytes > freedBytes;
  }

  /**
   * How much of a reserve may be in use for it to get in: from a half for the smallest to all for
   * the largest. So where a chain grows twice, its first growth leaves room for its second.
   */
  double reserveShare() {
    double rank =
        (Math.log((double) addedBytes) - LOG_OF_BYTES_MIN) / (LOG_OF_BYTES_MAX - LOG_OF_BYTES_MIN);
    return (1 + Math.clamp(rank, 0, 1)) / 2;
  }
}
