package io.tidewater.client;

import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A change to a policy. What it does not mention stays as it is. */
public final class PolicyEdit {
  private Policy set = Policy.EMPTY;
  private final List<PolicyChange.Field> cleared = new ArrayList<>();

  /** The wait after each failed attempt. Three waits allow four attempts. */
  public PolicyEdit retries(Duration... waits) {
    set = set.withRetries(Arrays.stream(waits).map(Duration::toMillis).toList());
    return this;
  }

  /** How long a job stays with a worker that has gone silent. */
  public PolicyEdit lease(Duration length) {
    set = set.withLease(length.toMillis());
    return this;
  }

  /** How long a worker renews one attempt's lease. */
  public PolicyEdit maxRun(Duration length) {
    set = set.withMaxRun(length.toMillis());
    return this;
  }

  /** How long a finished job's ID still counts as a duplicate. */
  public PolicyEdit remember(Duration length) {
    set = set.withRemember(length.toMillis());
    return this;
  }

  /** A job that has not started so long after it fell due becomes a dead letter. */
  public PolicyEdit expiresIn(Duration length) {
    set = set.withExpiry(length.toMillis());
    return this;
  }

  /** The most jobs to start in a second, across the cluster. */
  public PolicyEdit rate(double jobsPerSecond) {
    set = set.withRate(jobsPerSecond);
    return this;
  }

  /** The most jobs to run at once, across the cluster. */
  public PolicyEdit concurrency(int jobs) {
    set = set.withConcurrency(jobs);
    return this;
  }

  /**
   * Shares a limit, which {@link Admin#putLimit} has defined, with the queue's types that name it.
   */
  public PolicyEdit limit(String name) {
    set = set.withLimit(name);
    return this;
  }

  /** The type's share of worker slots against other backlogged types, whose default is 1. */
  public PolicyEdit weight(double share) {
    set = set.withWeight(share);
    return this;
  }

  public PolicyEdit paused(boolean isPaused) {
    set = set.withPaused(isPaused);
    return this;
  }

  /** The most disk that the queue's jobs may use. It belongs in the policy of type {@code *}. */
  public PolicyEdit queueQuotaBytes(long bytes) {
    set = set.withQueueQuota(bytes);
    return this;
  }

  /**
   * How many jobs of one order key may be leased at once; 1 by default. It belongs in the policy of
   * type {@code *}.
   */
  public PolicyEdit keyConcurrency(int jobs) {
    set = set.withKeyConcurrency(jobs);
    return this;
  }

  /**
   * Dead letters are deleted so long after they died, but for salvaged ones. By default they stay.
   */
  public PolicyEdit keepDead(Duration time) {
    set = set.withKeepDead(time.toMillis());
    return this;
  }

  /**
   * A look-up shows a job, and its result, for so long after it has finished. Zero for not at all.
   */
  public PolicyEdit keepFinished(Duration time) {
    set = set.withKeepFinished(time.toMillis());
    return this;
  }

  /** Makes these fields inherit again. */
  public PolicyEdit clear(PolicyChange.Field... fields) {
    cleared.addAll(List.of(fields));
    return this;
  }

  public PolicyChange toChange() {
    return new PolicyChange(set, List.copyOf(cleared));
  }
}
