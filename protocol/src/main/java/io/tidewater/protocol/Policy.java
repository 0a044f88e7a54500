package io.tidewater.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Settings for one type, or a queue's default for its types. Null inherits. */
public record Policy(
    @Nullable List<Long> retryMillis,
    @Nullable Long leaseMillis,
    @Nullable Long maxRunMillis,
    @Nullable Long rememberMillis,
    @Nullable Double ratePerSecond,
    @Nullable Integer concurrency,
    @Nullable Double weight,
    @Nullable Boolean paused,
    @Nullable Long queueQuotaBytes) {
  public static final Policy EMPTY =
      new Policy(null, null, null, null, null, null, null, null, null);

  /** This policy, with its gaps filled from another. */
  public Policy over(Policy base) {
    return new Policy(
        retryMillis != null ? retryMillis : base.retryMillis,
        leaseMillis != null ? leaseMillis : base.leaseMillis,
        maxRunMillis != null ? maxRunMillis : base.maxRunMillis,
        rememberMillis != null ? rememberMillis : base.rememberMillis,
        ratePerSecond != null ? ratePerSecond : base.ratePerSecond,
        concurrency != null ? concurrency : base.concurrency,
        weight != null ? weight : base.weight,
        paused != null ? paused : base.paused,
        queueQuotaBytes != null ? queueQuotaBytes : base.queueQuotaBytes);
  }
}
