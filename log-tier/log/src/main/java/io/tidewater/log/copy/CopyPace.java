package io.tidewater.log.copy;

import io.tidewater.log.store.entry.JobRecords;
import java.util.List;

/** Makes the catch-ups that a node sends or receives give way to its enqueues. */
public final class CopyPace {
  /** What a copy always keeps. */
  private static final long BYTES_PER_MILLI_MIN = 8_000;

  /** A page gets a small part of the time in which its jobs came, so a copy gains on them. */
  private static final int ARRIVAL_PARTS = 16;

  private double restraint;

  /** From 0, for full speed, to 1. */
  public void restrain(double newRestraint) {
    restraint = newRestraint;
  }

  /** From the start of this page to that of the next, so a copy that is slow anyway never rests. */
  long millisFor(LogMessage.Page page) {
    List<byte[]> records = page.records();
    if (records.isEmpty()) {
      return 0;
    }
    long arrivalMillis = enqueuedAt(records.getLast()) - enqueuedAt(records.getFirst());
    long bytes = records.stream().mapToLong(record -> record.length).sum();
    return (long)
        (restraint * Math.clamp(arrivalMillis / ARRIVAL_PARTS, 0, bytes / BYTES_PER_MILLI_MIN));
  }

  private static long enqueuedAt(byte[] record) {
    return JobRecords.headAt(record, 0).enqueuedAtMillis();
  }
}
