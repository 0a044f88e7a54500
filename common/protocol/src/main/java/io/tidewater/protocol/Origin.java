package io.tidewater.protocol;

/**
 * A sender's number for a job, by which a shard knows every copy of it, whoever passes it on.
 *
 * @param floor the sender's lowest serial that still awaits an answer
 */
public record Origin(long sender, long floor, long serial, Doubt doubt) {
  /** What the sender has sent before with no definite answer, and so may yet arrive. */
  public enum Doubt {
    NOTHING,
    OTHER_JOBS,
    THIS_JOB
  }

  /** Of a job whose producer does not number it. */
  public static final Origin NONE = new Origin(0, 0, 0, Doubt.NOTHING);

  private static final long ANY_CALLER = Long.MIN_VALUE + 1;

  /**
   * Of a job whose producer has no serials, but gives each call a random number that its resends
   * repeat. From cluster format 4.
   */
  public static Origin ofCall(long number) {
    return new Origin(ANY_CALLER, 0, number >>> 1, Doubt.NOTHING);
  }

  public boolean isOfCall() {
    return sender == ANY_CALLER && floor == 0;
  }
}
