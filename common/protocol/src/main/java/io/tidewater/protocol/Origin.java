package io.tidewater.protocol;

import io.tidewater.protocol.wire.Extension;
import org.jspecify.annotations.Nullable;

/**
 * A sender's number for a job, by which a shard knows every copy of it, whoever passes it on.
 *
 * @param floor the sender's lowest serial that still awaits an answer
 * @param row set instead of the numbers if a {@link RowReceipt} is to tell the job's copies
 */
public record Origin(
    long sender, long floor, long serial, Doubt doubt, @Extension(7400) @Nullable Row row) {
  /**
   * A row of an outbox.
   *
   * @param readAfterMillis a cluster time since which the row has been seen in its table
   * @param follows the identity of a row with the same queue and hash that must be decided first
   */
  public record Row(long identity, long readAfterMillis, @Nullable Long follows) {}

  public Origin(long sender, long floor, long serial, Doubt doubt) {
    this(sender, floor, serial, doubt, null);
  }

  public static Origin ofRow(long identity, long readAfterMillis, @Nullable Long follows) {
    return new Origin(0, 0, 0, Doubt.NOTHING, new Row(identity, readAfterMillis, follows));
  }

  /** What the sender has sent before with no definite answer, and so may yet arrive. */
  public enum Doubt {
    NOTHING,
    OTHER_JOBS,
    THIS_JOB
  }

  /** Of a job whose producer does not number it. */
  public static final Origin NONE = new Origin(0, 0, 0, Doubt.NOTHING);

  private static final long ANY_CALLER = Long.MIN_VALUE + 1;

  /** The bits that tell lasting senders apart. The others are those of {@link #LASTING}. */
  private static final long OWN_BITS = (1L << 44) - 1;

  private static final long LASTING = 0x1A571L << 44;

  /**
   * A sender that shards remember however long it is silent, as it keeps its serials in a database.
   * An outbox's relay is one until it can use receipts. One random sender in a million is such a
   * one by chance, which costs a little memory.
   */
  public static long lastingSender(long random) {
    return LASTING | (random & OWN_BITS);
  }

  public static boolean isLasting(long sender) {
    return (sender & ~OWN_BITS) == LASTING;
  }

  /**
   * Of a job whose producer has no serials, but gives each call a random number that its resends
   * repeat.
   */
  public static Origin ofCall(long number) {
    return new Origin(ANY_CALLER, 0, number >>> 1, Doubt.NOTHING);
  }

  public boolean isOfCall() {
    return sender == ANY_CALLER && floor == 0;
  }
}
