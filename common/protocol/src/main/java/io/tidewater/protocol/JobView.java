package io.tidewater.protocol;

/**
 * A job and where it stands.
 *
 * @param attempts how many have been charged, a recorded lease included
 * @param atMillis when it is due, its recorded lease ends, it died, or its ID is forgotten
 */
public record JobView(
    JobKey key, Job job, State state, int attempts, long atMillis, String lastError) {
  /** A job in its first second of running still shows as {@code DISPATCHED}. */
  public enum State {
    WAITING,
    DELAYED,
    DISPATCHED,
    LEASED,
    DEAD,
    REMEMBERED
  }
}
