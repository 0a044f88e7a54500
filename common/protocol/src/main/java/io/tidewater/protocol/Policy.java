package io.tidewater.protocol;

import io.tidewater.protocol.wire.Extension;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Settings for one type, or a queue's default for its types. Null inherits.
 *
 * @param labels text that nodes keep but never act on, such as an SQS queue's attributes
 * @param limit the name of a shared limit
 */
public record Policy(
    @Nullable List<Long> retryMillis,
    @Nullable Long leaseMillis,
    @Nullable Long maxRunMillis,
    @Nullable Long rememberMillis,
    @Nullable Double ratePerSecond,
    @Nullable Integer concurrency,
    @Nullable Double weight,
    @Nullable Boolean paused,
    @Nullable Long queueQuotaBytes,
    @Nullable Map<String, String> labels,
    @Extension(83) @Nullable String limit,
    @Extension(84) @Nullable Long expiresInMillis) {
  public static final Policy EMPTY =
      new Policy(null, null, null, null, null, null, null, null, null);

  /** A policy with no labels, shared limit or expiry. */
  public Policy(
      @Nullable List<Long> retryMillis,
      @Nullable Long leaseMillis,
      @Nullable Long maxRunMillis,
      @Nullable Long rememberMillis,
      @Nullable Double ratePerSecond,
      @Nullable Integer concurrency,
      @Nullable Double weight,
      @Nullable Boolean paused,
      @Nullable Long queueQuotaBytes) {
    this(
        retryMillis,
        leaseMillis,
        maxRunMillis,
        rememberMillis,
        ratePerSecond,
        concurrency,
        weight,
        paused,
        queueQuotaBytes,
        null);
  }

  /** A policy with no shared limit or expiry. */
  public Policy(
      @Nullable List<Long> retryMillis,
      @Nullable Long leaseMillis,
      @Nullable Long maxRunMillis,
      @Nullable Long rememberMillis,
      @Nullable Double ratePerSecond,
      @Nullable Integer concurrency,
      @Nullable Double weight,
      @Nullable Boolean paused,
      @Nullable Long queueQuotaBytes,
      @Nullable Map<String, String> labels) {
    this(
        retryMillis,
        leaseMillis,
        maxRunMillis,
        rememberMillis,
        ratePerSecond,
        concurrency,
        weight,
        paused,
        queueQuotaBytes,
        labels,
        null,
        null);
  }

  public Policy withLimit(@Nullable String name) {
    return new Policy(null, null, null, null, null, null, null, null, null, null, name, null)
        .over(this);
  }

  public Policy withExpiry(@Nullable Long millis) {
    return new Policy(null, null, null, null, null, null, null, null, null, null, null, millis)
        .over(this);
  }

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
        queueQuotaBytes != null ? queueQuotaBytes : base.queueQuotaBytes,
        labels != null ? labels : base.labels,
        limit != null ? limit : base.limit,
        expiresInMillis != null ? expiresInMillis : base.expiresInMillis);
  }
}
