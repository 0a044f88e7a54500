package io.tidewater.log.store.entry;

import org.jspecify.annotations.Nullable;

/**
 * The records of finished jobs that a replica must not show, as it may lack later ones with their
 * IDs.
 *
 * @param below those with lower numbers
 * @param throughMillis and the restored ones whose jobs had finished by then. Records up to that
 *     time have been dropped for room, and a restored one's number says nothing of its age
 */
public record Hidden(long below, long throughMillis) {
  public static final Hidden NONE = new Hidden(0, Long.MIN_VALUE);

  public static Hidden below(long number) {
    return new Hidden(number, Long.MIN_VALUE);
  }

  public static Hidden through(long millis) {
    return new Hidden(0, millis);
  }

  /** One that is not to be shown counts as expired, so that it still hides earlier ones. */
  public Finished screen(Finished record) {
    return record.number() < below || (record.isRestored() && record.atMillis() <= throughMillis)
        ? new Finished(
            record.number(), record.atMillis(), 0, record.queue(), record.id(), record.details())
        : record;
  }

  public Hidden and(@Nullable Hidden other) {
    return other == null
        ? this
        : new Hidden(Math.max(below, other.below), Math.max(throughMillis, other.throughMillis));
  }

  /** For an extension, which is left out if it says nothing. */
  public @Nullable Hidden orNull() {
    return equals(NONE) ? null : this;
  }
}
