package io.tidewater.protocol;

import io.tidewater.protocol.wire.Extension;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A type's policy with every default filled in. Zero for a rate, limit, quota or expiry means none.
 */
public record PolicyInForce(
    List<Long> retryMillis,
    long leaseMillis,
    long maxRunMillis,
    long rememberMillis,
    double ratePerSecond,
    int concurrency,
    double weight,
    boolean paused,
    long queueQuotaBytes,
    @Nullable String limit,
    long expiresInMillis,
    @Extension(value = 703, advisory = true) @Nullable Integer keyConcurrencyIfSet,
    @Extension(value = 751, advisory = true) @Nullable Long keepDeadMillis,
    @Extension(value = 851, advisory = true) @Nullable Long keepFinishedMillisIfSet) {
  /** From a second to twelve hours: about 27 hours in all. */
  private static final List<Long> DEFAULT_RETRY_MILLIS =
      List.of(
          1_000L,
          5_000L,
          30_000L,
          120_000L,
          600_000L,
          1_800_000L,
          3_600_000L,
          10_800_000L,
          36_000_000L,
          43_200_000L);

  public static PolicyInForce of(Policy policy) {
    return new PolicyInForce(
        Objects.requireNonNullElse(policy.retryMillis(), DEFAULT_RETRY_MILLIS),
        Objects.requireNonNullElse(policy.leaseMillis(), 30_000L),
        Objects.requireNonNullElse(policy.maxRunMillis(), 43_200_000L),
        Objects.requireNonNullElse(policy.rememberMillis(), 0L),
        Objects.requireNonNullElse(policy.ratePerSecond(), 0.0),
        Objects.requireNonNullElse(policy.concurrency(), 0),
        Objects.requireNonNullElse(policy.weight(), 1.0),
        Objects.requireNonNullElse(policy.paused(), false),
        Objects.requireNonNullElse(policy.queueQuotaBytes(), 0L),
        policy.limit(),
        Objects.requireNonNullElse(policy.expiresInMillis(), 0L),
        policy.keyConcurrency(),
        policy.keepDeadMillis(),
        policy.keepFinishedMillis());
  }

  /** How long a look-up shows a job after it has finished. */
  public long keepFinishedMillis() {
    return Objects.requireNonNullElse(keepFinishedMillisIfSet, 0L);
  }

  /** How many jobs of one order key may be leased at once. */
  public int keyConcurrency() {
    return Objects.requireNonNullElse(keyConcurrencyIfSet, 1);
  }
}
