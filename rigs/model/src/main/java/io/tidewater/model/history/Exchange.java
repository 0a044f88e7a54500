package io.tidewater.model.history;

/**
 * A call and its answer. The call took effect, if at all, between the two times, which are
 * nanoseconds since 1970. So for an unknown answer the end is when a late copy can no longer
 * arrive.
 *
 * @param number tells it from all others of its history
 */
public record Exchange(int number, long startNanos, long endNanos, Call call, Answer answer) {
  public boolean isUnknown() {
    return answer instanceof Answer.Unknown;
  }

  public boolean precedes(Exchange other) {
    return endNanos <= other.startNanos;
  }

  /** Whether this is the answer that came, or may be the one that was lost. */
  public boolean allows(Answer predicted) {
    boolean duplicate = predicted instanceof Answer.Duplicate;
    return isUnknown()
        || answer.equals(predicted)
        || (duplicate && answer.equals(new Answer.Duplicate(null)))
        || (answer instanceof Answer.Settled
            && (predicted instanceof Answer.Ok || predicted instanceof Answer.Stale))
        || (answer instanceof Answer.Accepted && (duplicate || predicted instanceof Answer.Saved));
  }
}
