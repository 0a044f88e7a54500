package io.tidewater.simulator.history;

import io.tidewater.protocol.Policy;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The types of the workload. Each has a fixed retry policy, which the checks rely on. */
public enum Kind {
  /** Completes within milliseconds. */
  QUICK(2_000, 50, 50, 100, 100, 200, 200),
  /** Runs for seconds, extending its lease. */
  SLOW(2_000, 50, 100, 200),
  /** Fails, is released, or outlives its short lease. */
  FLAKY(400, 20, 300, 900),
  /** Fails until the operator redrives or deletes it. */
  POISON(2_000, 30),
  /** Is paused for a while, so it spills. */
  BACKLOG(2_000, 50, 50, 100, 100, 200, 200),
  /** Has a concurrency limit, and is purged. */
  SCRAP(2_000, 50, 50, 100),
  /** Keeps its ID for {@link #REMEMBER_MILLIS} after it completes. */
  REMEMBERED(2_000, 50, 50, 100, 100),
  /** Shares {@link #SHARED_LIMIT}, and completes or fails within milliseconds. */
  SHARING(2_000, 50, 50, 100, 100, 200, 200),
  /** Shares it too, has a limit of its own, and now and then runs for seconds. */
  SHARING_LONG(2_000, 50, 50, 100, 100, 200, 200),
  /** Expires unless it starts soon, by its own expiry or by {@link #EXPIRY_MILLIS}. */
  PERISHABLE(2_000, 50, 50, 100, 100, 200, 200),
  /** The same under a concurrency limit, so its lease is recorded before it starts. */
  PERISHABLE_LIMITED(2_000, 50, 50, 100, 100, 200, 200),
  /** Is enqueued again and again under a few IDs, each time to run again with the new payload. */
  EDITED(2_000, 50, 50, 100, 100, 200, 200),
  /** Comes from a schedule. */
  TICK(2_000, 50, 50, 100, 100, 200, 200),
  /** Has a queue and a worker of its own, so it never meets a backlog. */
  BEACON(2_000, 50, 50, 100, 100, 200, 200);

  public static final long REMEMBER_MILLIS = 1_500;
  public static final long EXPIRY_MILLIS = 600;
  public static final String SHARED_LIMIT = "database";
  public static final int SHARED_CONCURRENCY = 3;

  private final long leaseMillis;

  @SuppressWarnings("ImmutableEnumChecker") // Stream.toList cannot be changed.
  private final List<Long> retryMillis;

  Kind(long leaseMillis, long... retryMillis) {
    this.leaseMillis = leaseMillis;
    this.retryMillis = Arrays.stream(retryMillis).boxed().toList();
  }

  public Policy policy() {
    Long remember = this == REMEMBERED ? REMEMBER_MILLIS : null;
    return Policy.EMPTY
        .withRetries(retryMillis)
        .withLease(leaseMillis)
        .withRemember(remember)
        .withConcurrency(concurrency())
        .withLimit(sharesLimit() ? SHARED_LIMIT : null)
        .withExpiry(expires() ? EXPIRY_MILLIS : null);
  }

  @Nullable Integer concurrency() {
    return switch (this) {
      case SCRAP, PERISHABLE_LIMITED -> 3;
      case SHARING_LONG -> 2;
      default -> null;
    };
  }

  boolean expires() {
    return this == PERISHABLE || this == PERISHABLE_LIMITED;
  }

  boolean sharesLimit() {
    return this == SHARING || this == SHARING_LONG;
  }

  int attemptsMax() {
    return retryMillis.size() + 1;
  }

  long retryMillisAfter(int attempt) {
    return retryMillis.get(attempt - 1);
  }
}
