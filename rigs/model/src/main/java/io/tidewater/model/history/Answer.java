package io.tidewater.model.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a caller gets back. A part is null where the interface does not show it. */
public sealed interface Answer {
  /** The call may or may not have taken effect. Any call may get this. */
  record Unknown() implements Answer {}

  /** Also for a removal that took effect, where the interface says no more. */
  record Ok() implements Answer {}

  record Stale() implements Answer {}

  record Invalid() implements Answer {}

  record NoRoom() implements Answer {}

  /** Saved or a duplicate. */
  record Accepted() implements Answer {}

  /** Ok or stale, from a worker that does not say which. */
  record Settled() implements Answer {}

  record Saved() implements Answer {}

  record Duplicate(@Nullable String type) implements Answer {}

  record Count(long count) implements Answer {}

  record Offers(List<Offer> offers) implements Answer {}

  record Jobs(List<View> jobs) implements Answer {}

  /** A leased job. */
  record Offer(
      Name name,
      String type,
      String payload,
      int attempt,
      @Nullable String key,
      long leaseMillis,
      String token,
      @Nullable Standing standing,
      @Nullable Long sequence) {}

  /**
   * A job as a look-up or a listing shows it, with when it is due, its lease ends, or it died or
   * finished. A finished one has its result in place of its payload.
   */
  record View(
      Name name,
      String type,
      String payload,
      String key,
      Shown state,
      int attempts,
      long atMillis,
      String error,
      Standing standing,
      @Nullable Name behind,
      @Nullable String worker) {}

  enum Shown {
    WAITING,
    DELAYED,
    BLOCKED,
    DISPATCHED,
    LEASED,
    DEAD,
    COMPLETED,
    CANCELLED
  }
}
