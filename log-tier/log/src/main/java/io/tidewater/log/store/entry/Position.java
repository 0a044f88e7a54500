package io.tidewater.log.store.entry;

import org.jspecify.annotations.Nullable;

/** A place among a type's cold jobs. Plain jobs go by number alone, so their time is 0. */
public record Position(long atMillis, long sequence) implements Comparable<Position> {
  public static final Position START = new Position(0, 0);
  public static final Position END = new Position(Long.MAX_VALUE, Long.MAX_VALUE);

  public static Position of(JobRef job) {
    return of(job.status(), job.sequence());
  }

  public static Position of(@Nullable Status status, long sequence) {
    return new Position(status == null ? 0 : status.atMillis(), sequence);
  }

  public Position min(Position other) {
    return compareTo(other) <= 0 ? this : other;
  }

  public Position max(Position other) {
    return compareTo(other) >= 0 ? this : other;
  }

  public Position next() {
    return new Position(atMillis, sequence + 1);
  }

  @Override
  public int compareTo(Position other) {
    return atMillis != other.atMillis
        ? Long.compare(atMillis, other.atMillis)
        : Long.compare(sequence, other.sequence);
  }
}
