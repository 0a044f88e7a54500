package io.tidewater.log.store.entry;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.TypeName;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A job as of one moment, without its ID and payload.
 *
 * @param length of its record
 * @param file the spill file that holds the record at {@code offset}, or 0 if that is not known
 */
public record JobRef(
    long sequence,
    long hash,
    TypeName name,
    int length,
    long enqueuedAtMillis,
    @Nullable Status status,
    long file,
    int offset) {
  public static final Comparator<JobRef> BY_DUE_TIME =
      Comparator.comparingLong(JobRef::atMillis).thenComparingLong(JobRef::sequence);

  /** Of several jobs with one ID, the greatest is the one that the ID stands for. */
  public static final Comparator<JobRef> UNFINISHED_THEN_LATEST =
      Comparator.comparing(JobRef::isUnfinished).thenComparingLong(JobRef::sequence);

  public JobKey key() {
    return new JobKey(hash, sequence);
  }

  public JobRef with(Status changed) {
    return new JobRef(sequence, hash, name, length, enqueuedAtMillis, changed, 0, 0);
  }

  /** About what it takes in a log entry or a message, and no less. */
  public int encodedBytes() {
    return 96 + 3 * (name.queue().length() + name.type().length()) + Status.errorBytesOf(status);
  }

  public Status statusOrInitial() {
    return status != null ? status : Status.dueAt(enqueuedAtMillis);
  }

  public Status.State state() {
    return status != null ? status.state() : Status.State.WAITING;
  }

  public long atMillis() {
    return status != null ? status.atMillis() : enqueuedAtMillis;
  }

  /** The number of the record that has its newest payload, if that is not its own. */
  public @Nullable Long version() {
    return status == null || status.version() == null ? null : status.version().sequence();
  }

  /** The number of the record that has its newest payload. */
  public long newestSequence() {
    Long version = version();
    return version == null ? sequence : version;
  }

  /** Whether it only holds the ID of a job that has finished. */
  public boolean isStandIn() {
    return status != null && status.state() == Status.State.REMEMBERED && !status.isPayload();
  }

  public boolean isUnfinished() {
    return status == null || status.isUnfinished();
  }

  /** A job with no status is due whatever the clock says. */
  public boolean isDue(long nowMillis) {
    return status == null || status.atMillis() <= nowMillis;
  }
}
