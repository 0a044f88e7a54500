package io.tidewater.protocol;

import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Extension;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A merge into a policy: the fields in {@code clear} are unset, then those of {@code set} set.
 *
 * @param expected if not null, the change is refused with {@link #CONFLICT} unless the policy is
 *     just this
 * @param restored true if the policy comes from a backup
 * @param nameInUse true if the name has jobs or a policy, and so is not meant as a pattern
 */
public record PolicyChange(
    Policy set,
    List<Field> clear,
    @Nullable Policy expected,
    @Extension(value = 121, advisory = true) @Nullable Boolean restored,
    @Extension(value = 2333, advisory = true) @Nullable Boolean nameInUse) {
  public static final String CONFLICT = "conflict";

  /** A policy of this queue {@linkplain ClosedForRestore closes the cluster} for a restore. */
  public static final String RESTORE_QUEUE = "tidewater.restore";

  /** All policies together, so that the map fits in a frame. Those of that queue count apart. */
  public static final long POLICY_BYTES_MAX = 3 << 20;

  /**
   * Room beyond that for the changes that hold jobs back, as an incident needs them whatever else
   * is stored. Rates and concurrencies may take three quarters of it, and pauses all.
   */
  public static final long RESERVE_BYTES = 256 << 10;

  /** Clearing these fields clears the later ones too, which release 18101d19 cannot name. */
  public static final PolicyChange DELETE =
      new PolicyChange(
          Policy.EMPTY, List.copyOf(EnumSet.range(Field.RETRY_MS, Field.EXPIRES_IN_MS)));

  public static final int KEY_CONCURRENCY_MAX = 1_000;

  private static final int RETRIES_MAX = 1_000;
  private static final int LABEL_CHARS_MAX = 32 << 10;

  private static final Codec<NamedPolicy> POLICIES = Codec.of(NamedPolicy.class);

  record NamedPolicy(TypeName name, Policy policy) {}

  /** The fields of a {@link Policy}. */
  public enum Field {
    RETRY_MS,
    LEASE_MS,
    MAX_RUN_MS,
    REMEMBER_MS,
    RATE_PER_S,
    CONCURRENCY,
    WEIGHT,
    PAUSED,
    QUEUE_QUOTA_BYTES,
    LABELS,
    LIMIT,
    EXPIRES_IN_MS,
    KEY_CONCURRENCY,
    KEEP_DEAD_MS,
    KEEP_FINISHED_MS
  }

  public PolicyChange(Policy set, List<Field> clear) {
    this(set, clear, null);
  }

  public PolicyChange(Policy set, List<Field> clear, @Nullable Policy expected) {
    this(set, clear, expected, null);
  }

  public PolicyChange(
      Policy set, List<Field> clear, @Nullable Policy expected, @Nullable Boolean restored) {
    this(set, clear, expected, restored, null);
  }

  public PolicyChange forNameInUse() {
    return new PolicyChange(set, clear, expected, restored, true);
  }

  /** Sets a policy to just what a backup has. */
  public static PolicyChange restoring(Policy policy) {
    return new PolicyChange(policy, DELETE.clear, null, true);
  }

  /** What a policy counts toward {@link #POLICY_BYTES_MAX}. */
  public static long bytesOf(TypeName name, Policy policy) {
    return policy.equals(Policy.EMPTY) ? 0 : POLICIES.encode(new NamedPolicy(name, policy)).length;
  }

  /** How much of the {@link #RESERVE_BYTES} it may use. */
  public long reserveBytes() {
    if (Boolean.TRUE.equals(restored) || set.withPaused(null).equals(Policy.EMPTY)) {
      return RESERVE_BYTES;
    }
    return set.onlyHoldsBack() ? RESERVE_BYTES * 3 / 4 : 0;
  }

  /** A compare-and-set. */
  public static PolicyChange replacing(Policy before, Policy after) {
    return new PolicyChange(after, DELETE.clear, before);
  }

  /** Whether it sets or clears a queue's quota, or might. */
  public boolean changesQuota() {
    return expected == null
        ? set.queueQuotaBytes() != null || clear.contains(Field.QUEUE_QUOTA_BYTES)
        : !Objects.equals(expected.queueQuotaBytes(), applyTo(expected).queueQuotaBytes());
  }

  /** For a tenant, which inherits nothing: it is not paused by having no such setting. */
  public PolicyChange clearingFalsePause() {
    if (!Boolean.FALSE.equals(set.paused())) {
      return this;
    }
    List<Field> cleared = new ArrayList<>(clear);
    cleared.add(Field.PAUSED);
    return new PolicyChange(set.withPaused(null), cleared, expected, restored, nameInUse);
  }

  public Policy applyTo(Policy old) {
    return set.over(
        new Policy(
            clear.contains(Field.RETRY_MS) ? null : old.retryMillis(),
            clear.contains(Field.LEASE_MS) ? null : old.leaseMillis(),
            clear.contains(Field.MAX_RUN_MS) ? null : old.maxRunMillis(),
            clear.contains(Field.REMEMBER_MS) ? null : old.rememberMillis(),
            clear.contains(Field.RATE_PER_S) ? null : old.ratePerSecond(),
            clear.contains(Field.CONCURRENCY) ? null : old.concurrency(),
            clear.contains(Field.WEIGHT) ? null : old.weight(),
            clear.contains(Field.PAUSED) ? null : old.paused(),
            clear.contains(Field.QUEUE_QUOTA_BYTES) ? null : old.queueQuotaBytes(),
            clear.contains(Field.LABELS) ? null : old.labels(),
            clear.contains(Field.LIMIT) ? null : old.limit(),
            clear.contains(Field.EXPIRES_IN_MS) ? null : old.expiresInMillis(),
            clearsLater(Field.KEY_CONCURRENCY) ? null : old.keyConcurrency(),
            clearsLater(Field.KEEP_DEAD_MS) ? null : old.keepDeadMillis(),
            clearsLater(Field.KEEP_FINISHED_MS) ? null : old.keepFinishedMillis()));
  }

  private boolean clearsLater(Field field) {
    return clear.contains(field) || clear.containsAll(DELETE.clear);
  }

  /** What is wrong with making this change to the named policy, naming the field, or null. */
  public @Nullable String check(TypeName name) {
    String tenant = name.tenant();
    boolean wholeQueue = name.type().equals(TypeName.ANY);
    List<Long> retries = Objects.requireNonNullElse(set.retryMillis(), List.of());
    List<@Nullable String> problems = new ArrayList<>();
    // A policy that an earlier version took under a pattern can be read, deleted and restored.
    BiFunction<String, String, @Nullable String> checkName =
        set.equals(Policy.EMPTY) || Boolean.TRUE.equals(restored) || nameInUse != null
            ? Limits::checkName
            : Limits::checkExactName;
    problems.add(checkName.apply("queue", name.queue()));
    if (tenant != null) {
      problems.add(Limits.checkTenant(tenant));
      problems.add(
          name.equals(TypeName.ofTenant(name.queue(), tenant)) && set.onlyHoldsBack()
              ? null
              : "a tenant has only paused, rate_per_s and concurrency, for all types of its queue");
    } else if (!wholeQueue) {
      problems.add(checkName.apply("type", name.type()));
    }
    problems.add(checkRange("the length of retry_ms", retries.size(), 0, RETRIES_MAX));
    for (long wait : retries.subList(0, Math.min(retries.size(), RETRIES_MAX))) {
      problems.add(checkRange("each of retry_ms", wait, 0, Limits.DELAY_MILLIS_MAX));
    }
    problems.add(checkRange("lease_ms", set.leaseMillis(), 1, Limits.DELAY_MILLIS_MAX));
    problems.add(checkRange("max_run_ms", set.maxRunMillis(), 1, Limits.DELAY_MILLIS_MAX));
    problems.add(checkRange("remember_ms", set.rememberMillis(), 0, Limits.DELAY_MILLIS_MAX));
    problems.add(checkRange("expires_in_ms", set.expiresInMillis(), 1, Limits.DELAY_MILLIS_MAX));
    problems.add(checkRange("keep_dead_ms", set.keepDeadMillis(), 1, Limits.DELAY_MILLIS_MAX));
    problems.add(
        checkRange("keep_finished_ms", set.keepFinishedMillis(), 0, Limits.DELAY_MILLIS_MAX));
    problems.add(checkPositive("rate_per_s", set.ratePerSecond()));
    problems.add(checkRange("concurrency", set.concurrency(), 1, Integer.MAX_VALUE));
    problems.add(checkPositive("weight", set.weight()));
    problems.add(checkRange("queue_quota_bytes", set.queueQuotaBytes(), 1, Long.MAX_VALUE));
    if (set.queueQuotaBytes() != null && !wholeQueue) {
      problems.add("queue_quota_bytes belongs to a whole queue, so the type must be *");
    }
    problems.add(checkRange("key_concurrency", set.keyConcurrency(), 1, KEY_CONCURRENCY_MAX));
    if (set.keyConcurrency() != null && !wholeQueue) {
      problems.add("key_concurrency belongs to a whole queue, so the type must be *");
    }
    if (set.labels() != null) {
      int chars = set.labels().toString().length();
      problems.add(checkRange("the length of the labels", chars, 0, LABEL_CHARS_MAX));
      problems.add(Limits.checkUnicode("labels", set.labels()));
    }
    problems.add(set.limit() == null ? null : Limits.checkExactName("limit", set.limit()));
    problems.removeIf(Objects::isNull);
    return problems.isEmpty() ? null : problems.get(0);
  }

  private static @Nullable String checkRange(
      String field, @Nullable Number value, long min, long max) {
    return value == null ? null : Limits.checkRange(field, value.longValue(), min, max);
  }

  static @Nullable String checkPositive(String field, @Nullable Double value) {
    return value == null || (value >= 1e-6 && value <= 1e9)
        ? null
        : field + " must be from 0.000001 to 1000000000, got " + value;
  }
}
