package io.tidewater.log.store.entry;

import org.jspecify.annotations.Nullable;

/**
 * The records of finished jobs that a replica must not show, as it may lack later ones with their
 * IDs.
 *
 * @param below those with lower numbers
 * @param throughMillis and those whose jobs had finished by then, since restored ones are dropped
 *     by their times
 */
public record Hidden(long below, long throughMillis) {
  public static final Hidden NONE = new Hidden(0, Long.MIN_VALUE);

  public static Hidden below(long number) {
    return new Hidden(number, Long.MIN_VALUE);
  }

  public boolean covers(Finished record) {
    return record.number() < below || record.atMillis() <= throughMillis;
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
