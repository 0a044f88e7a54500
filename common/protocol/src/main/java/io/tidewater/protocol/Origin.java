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
}
