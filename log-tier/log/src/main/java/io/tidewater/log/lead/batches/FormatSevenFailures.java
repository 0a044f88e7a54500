package io.tidewater.log.lead.batches;

import io.tidewater.protocol.batch.BatchState;
import io.tidewater.protocol.batch.PartEnd;
import org.jspecify.annotations.Nullable;

/**
 * While nodes of 0.5.0 answer no roll call, word of a failure or a revival is counted as it comes.
 * Each must be later than the last of the other kind, so that a late copy undoes nothing.
 */
final class FormatSevenFailures {
  /** A time that is further ahead is from before the cluster's was set back. */
  private static final long SKEW_MILLIS_MAX = 60_000;

  private FormatSevenFailures() {}

  /** Null if the word is turned down, whereupon its sender looks again. */
  static @Nullable BatchState after(Word word, BatchState state, long nowMillis) {
    long latestMillis = nowMillis + SKEW_MILLIS_MAX;
    long failedAsOf = state.failedAsOfMillis() > latestMillis ? 0 : state.failedAsOfMillis();
    long revivedAsOf = state.revivedAsOfMillis() > latestMillis ? 0 : state.revivedAsOfMillis();
    long asOf = word.message().asOfMillis();
    if (word.ends().end() == PartEnd.PENDING) {
      return asOf <= failedAsOf ? null : state.heardAsOf(failedAsOf, Math.max(revivedAsOf, asOf));
    }
    // One message is of one moment, and has its revivals first.
    return asOf < revivedAsOf ? null : state.heardAsOf(Math.max(failedAsOf, asOf), revivedAsOf);
  }
}
