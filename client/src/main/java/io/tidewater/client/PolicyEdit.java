package io.tidewater.client;

import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change to a policy. What it does not mention stays as it is. */
public final class PolicyEdit {
  private @Nullable List<Long> retryMillis;
  private @Nullable Long leaseMillis;
  private @Nullable Long maxRunMillis;
  private @Nullable Long rememberMillis;
  private @Nullable Double ratePerSecond;
  private @Nullable Integer concurrency;
  private @Nullable String limit;
  private @Nullable Long expiresInMillis;
  private @Nullable Double weight;
  private @Nullable Boolean paused;
  private @Nullable Long queueQuotaBytes;
  private final List<PolicyChange.Field> cleared = new ArrayList<>();

  /** The wait after each failed attempt. Three waits allow four attempts. */
  public PolicyEdit retries(Duration... waits) {
    retryMillis = Arrays.stream(waits).map(Duration::toMillis).toList();
    return this;
  }

  /** How long a job stays with a worker that has gone silent. */
  public PolicyEdit lease(Duration length) {
    leaseMillis = length.toMillis();
    return this;
  }

  /** How long a worker renews one attempt's lease. */
  public PolicyEdit maxRun(Duration length) {
    maxRunMillis = length.toMillis();
    return this;
  }

  /** How long a finished job's ID still counts as a duplicate. */
  public PolicyEdit remember(Duration length) {
    rememberMillis = length.toMillis();
    return this;
  }

  /** A job that has not started so long after it fell due becomes a dead letter. */
  public PolicyEdit expiresIn(Duration length) {
    expiresInMillis = length.toMillis();
    return this;
  }

  /** The most jobs to start in a second, across the cluster. */
  public PolicyEdit rate(double jobsPerSecond) {
    ratePerSecond = jobsPerSecond;
    return this;
  }

  /** The most jobs to run at once, across the cluster. */
  public PolicyEdit concurrency(int jobs) {
    concurrency = jobs;
    return this;
  }

  /**
   * Shares a limit, which {@link Admin#putLimit} has defined, with the queue's types that name it.
   */
  public PolicyEdit limit(String name) {
    limit = name;
    return this;
  }

  /** The type's share of worker slots against other backlogged types, whose default is 1. */
  public PolicyEdit weight(double share) {
    weight = share;
    return this;
  }

  public PolicyEdit paused(boolean isPaused) {
    paused = isPaused;
    return this;
  }

  /** The most disk that the queue's jobs may use. It belongs in the policy of type {@code *}. */
  public PolicyEdit queueQuotaBytes(long bytes) {
    queueQuotaBytes = bytes;
    return this;
  }

  /** Makes these fields inherit again. */
  public PolicyEdit clear(PolicyChange.Field... fields) {
    cleared.addAll(List.of(fields));
    return this;
  }

  public PolicyChange toChange() {
    return new PolicyChange(
        new Policy(
                retryMillis,
                leaseMillis,
                maxRunMillis,
                rememberMillis,
                ratePerSecond,
                concurrency,
                weight,
                paused,
                queueQuotaBytes)
            .withLimit(limit)
            .withExpiry(expiresInMillis),
        List.copyOf(cleared));
  }
}
