package io.tidewater.protocol;

/**
 * The last extension that a lease has taken, by which a later one is told from a late one.
 *
 * @param number only ever rises. An extension names it in {@link Outcome#replacesRevision}
 * @param millis the length that it asked for
 */
public record Revision(long number, long millis) {
  /** That of a lease which has not been extended. */
  public static final Revision FIRST = new Revision(0, 0);

  /**
   * Named for a caller that may have gone, and may since have asked for something else. A paused
   * node must still take the renewals that lay in its sockets, or their leases run out.
   */
  public static final long ANY_IF_REPEATED = -1;

  /**
   * Whether an extension may follow this one.
   *
   * @param firstMillis the length with which the lease began
   */
  public boolean admits(long named, long askedMillis, long firstMillis) {
    if (named != ANY_IF_REPEATED) {
      return named == number;
    }
    return equals(FIRST) ? askedMillis >= firstMillis : askedMillis == millis;
  }
}
