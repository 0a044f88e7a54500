package io.tidewater.protocol;

/**
 * Names the record which proves that a row of an outbox has been saved. That record lies beside the
 * row's job, so splits, standbys and backups take it along. docs/internals/receipts.md has the
 * rules.
 *
 * @param row the row's identity
 */
public record RowReceipt(String queue, long jobHash, long row) {
  /** A shard decides no row that was read longer ago. A relay has given up on it by then. */
  public static final long READ_LASTS_MILLIS = 40_000;

  /** The time by which two shards' clocks may differ without harm. */
  public static final long SKEW_MILLIS_MAX = 20_000;

  /** A released receipt outlasts every reading of its row that a shard would accept. */
  public static final long KEPT_MILLIS = READ_LASTS_MILLIS + SKEW_MILLIS_MAX;

  public RowReceipt {
    if (jobHash < 0) {
      throw new IllegalArgumentException("a hash is not negative");
    }
  }

  public static boolean areKeptBy(ClusterMap map) {
    return map.hasFormat(8);
  }
}
