package io.tidewater.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;

/**
 * The last start under a slow rate. Most shards log it before its job starts, so every later issuer
 * knows when the next may. Of two for one limit, a shard keeps that with the later time.
 *
 * @param limit see {@link #keyOf}
 * @param atMillis by when the job has started
 * @param untilMillis when the rate allows the next, and this may be forgotten
 * @param claim its dispatcher's number for it, or 0 if it takes back one that was not used
 */
public record SlowStart(long limit, long atMillis, long untilMillis, long claim) {
  /** When encoded. */
  public static final int BYTES_MAX = 40;

  /** How many go in one message or record. */
  public static final int BATCH_MAX = 512;

  /** Whether a rate's starts are logged. Its interval is too long to wait out after a failover. */
  public static boolean isNeededFor(Limit limit) {
    return limit.ratePerSecond() > 0 && limit.ratePerSecond() < 1;
  }

  /** Tells a limit from the others of its queue. */
  public static long keyOf(Limit.Name limit) {
    return Hashing.xxh3_64(limit.isOfTenant() ? 2 : limit.shared() ? 1 : 0)
        .hashBytesToLong(limit.name().getBytes(UTF_8));
  }

  /** It replaces nothing, so to log it is only to read what is there. */
  public static SlowStart none(long limit) {
    return new SlowStart(limit, 0, 0, 0);
  }
}
