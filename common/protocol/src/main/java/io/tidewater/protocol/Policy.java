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
    @Extension(84) @Nullable Long expiresInMillis,
    @Extension(value = 702, advisory = true) @Nullable Integer keyConcurrency,
    @Extension(value = 750, advisory = true) @Nullable Long keepDeadMillis,
    @Extension(value = 850, advisory = true) @Nullable Long keepFinishedMillis) {
  public static final Policy EMPTY =
      new Policy(
          null, null, null, null, null, null, null, null, null, null, null, null, null, null, null);

  /** The label of a queue's policy that holds its SQS retention period, in seconds. */
  private static final String RETENTION_LABEL = "sqs:MessageRetentionPeriod";

  public static final long RETENTION_SECONDS_MAX = 999_999_999_999L;

  private static final long RETENTION_SECONDS_DEFAULT = 1_209_600;

  /** A label can hold any text, so one that is no period counts as absent. */
  public long retentionSeconds() {
    String text = labels == null ? null : labels.get(RETENTION_LABEL);
    long seconds = text != null && text.matches("\\d{1,12}") ? Long.parseLong(text) : 0;
    return seconds > 0 ? seconds : RETENTION_SECONDS_DEFAULT;
  }

  public Policy withRetries(@Nullable List<Long> waitsMillis) {
    return Records.with(Policy.class, this, "retryMillis", waitsMillis);
  }

  public Policy withLease(@Nullable Long millis) {
    return Records.with(Policy.class, this, "leaseMillis", millis);
  }

  public Policy withMaxRun(@Nullable Long millis) {
    return Records.with(Policy.class, this, "maxRunMillis", millis);
  }

  public Policy withRemember(@Nullable Long millis) {
    return Records.with(Policy.class, this, "rememberMillis", millis);
  }

  public Policy withRate(@Nullable Double perSecond) {
    return Records.with(Policy.class, this, "ratePerSecond", perSecond);
  }

  public Policy withConcurrency(@Nullable Integer jobs) {
    return Records.with(Policy.class, this, "concurrency", jobs);
  }

  public Policy withWeight(@Nullable Double share) {
    return Records.with(Policy.class, this, "weight", share);
  }

  public Policy withPaused(@Nullable Boolean isPaused) {
    return Records.with(Policy.class, this, "paused", isPaused);
  }

  public Policy withQueueQuota(@Nullable Long bytes) {
    return Records.with(Policy.class, this, "queueQuotaBytes", bytes);
  }

  public Policy withLabels(@Nullable Map<String, String> texts) {
    return Records.with(Policy.class, this, "labels", texts);
  }

  public Policy withLimit(@Nullable String name) {
    return Records.with(Policy.class, this, "limit", name);
  }

  public Policy withExpiry(@Nullable Long millis) {
    return Records.with(Policy.class, this, "expiresInMillis", millis);
  }

  public Policy withKeyConcurrency(@Nullable Integer jobs) {
    return Records.with(Policy.class, this, "keyConcurrency", jobs);
  }

  public Policy withKeepDead(@Nullable Long millis) {
    return Records.with(Policy.class, this, "keepDeadMillis", millis);
  }

  public Policy withKeepFinished(@Nullable Long millis) {
    return Records.with(Policy.class, this, "keepFinishedMillis", millis);
  }

  /** Whether it sets nothing but a pause, a rate or a concurrency. */
  public boolean onlyHoldsBack() {
    return withPaused(null).withRate(null).withConcurrency(null).equals(EMPTY);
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
        expiresInMillis != null ? expiresInMillis : base.expiresInMillis,
        keyConcurrency != null ? keyConcurrency : base.keyConcurrency,
        keepDeadMillis != null ? keepDeadMillis : base.keepDeadMillis,
        keepFinishedMillis != null ? keepFinishedMillis : base.keepFinishedMillis);
  }
}
