package io.tidewater.client;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.SqsLabels;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.UsedQueues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A cluster's policies, with only their gaps filled from a backup's, and the harm in that. */
final class PolicyMerge {
  private final Map<TypeName, Policy> cluster;
  private final Map<TypeName, Policy> backup;
  private final Map<TypeName, Policy> merged;

  PolicyMerge(
      Map<TypeName, Policy> cluster, Map<TypeName, Policy> backup, Predicate<TypeName> hasJobs) {
    this.cluster = cluster;
    this.backup = backup;
    merged = new HashMap<>(cluster);
    for (Map.Entry<TypeName, Policy> each : backup.entrySet()) {
      TypeName name = each.getKey();
      Policy added = each.getValue();
      for (PolicyChange.Field field : PolicyChange.Field.values()) {
        if (has(field, added) && !admits(name, field, hasJobs)) {
          added = without(field, added);
        }
      }
      Policy own = cluster.getOrDefault(name, Policy.EMPTY);
      merged.put(name, withMissingLabels(own, each.getValue()).over(added));
    }
  }

  /** Each label is a setting of its own. A deleted queue gets none. */
  private static Policy withMissingLabels(Policy own, Policy theirs) {
    if (own.labels() == null || theirs.labels() == null || UsedQueues.deletedAtMillis(own) > 0) {
      return own;
    }
    Map<String, String> labels = new TreeMap<>(theirs.labels());
    labels.putAll(own.labels());
    String delay = theirs.labels().get(SqsLabels.DELAY);
    if (delay != null) {
      labels.replace(SqsLabels.DELAY, SqsLabels.UNSET_DELAY, delay);
    }
    return own.withLabels(labels);
  }

  private boolean admits(TypeName name, PolicyChange.Field field, Predicate<TypeName> hasJobs) {
    if (has(field, cluster.getOrDefault(name, Policy.EMPTY))) {
      return false;
    }
    Policy inherited = inForce(cluster, name);
    Policy theirs = inForce(backup, name);
    // An equal value still matters, as the queue's may change.
    if (!has(field, inherited) || agree(field, inherited, theirs)) {
      return true;
    }
    if (field == PolicyChange.Field.PAUSED) {
      return Boolean.TRUE.equals(theirs.paused());
    }
    // The type was an exception to this very value.
    return agree(field, inherited, inForce(backup, name.wholeQueue())) && !hasJobs.test(name);
  }

  /** The policies that gain a setting, as they are to be. */
  Map<TypeName, Policy> changed() {
    Map<TypeName, Policy> changed = new HashMap<>(merged);
    cluster.forEach(changed::remove);
    return changed;
  }

  /** Names each setting of the backup that does not come into force. */
  List<String> differences() {
    List<String> names = new ArrayList<>();
    backup.forEach((name, theirs) -> {
      Policy kept = inForce(merged, name);
      Policy wanted = withMissingLabels(theirs, kept);
      for (PolicyChange.Field field : PolicyChange.Field.values()) {
        if (has(field, theirs) && !agree(field, kept, wanted)) {
          names.add(
              "%s of %s/%s"
                  .formatted(field.name().toLowerCase(Locale.ROOT), name.queue(), name.type()));
        }
      }
    });
    return names;
  }

  /**
   * A setting of the backup that would cut short or reorder the cluster's jobs of this name.
   * Retries and an SQS retention only say when a job that keeps failing is set aside.
   */
  @Nullable String harmToCluster(TypeName name) {
    Policy before = inForce(cluster, name);
    Policy after = inForce(merged, name);
    return loosensKeys(before, after) ? "key_concurrency" : shortened(before, after, true, true);
  }

  /** A setting of the cluster that would cut short or reorder this job of the backup. */
  @Nullable String harmTo(JobView view) {
    if (view.end() != null || view.state() == JobView.State.REMEMBERED) {
      return null;
    }
    TypeName name = new TypeName(view.job().queue(), view.job().type());
    boolean dead = view.state() == JobView.State.DEAD;
    boolean expiring = !dead && view.job().expiresInMillis() == null;
    // Its queue's time may have been raised for the merge alone.
    if (dead && isLeftToQueue(name, PolicyChange.Field.KEEP_DEAD_MS)) {
      return "keep_dead_ms";
    }
    if (expiring && isLeftToQueue(name, PolicyChange.Field.EXPIRES_IN_MS)) {
      return "expires_in_ms";
    }
    Policy before = inForce(backup, name);
    Policy after = inForce(merged, name);
    if (after.retentionSeconds() < before.retentionSeconds()) {
      return "MessageRetentionPeriod";
    }
    return OrderedId.isOne(view.job().id()) && loosensKeys(before, after)
        ? "key_concurrency"
        : shortened(before, after, dead, expiring);
  }

  private boolean isLeftToQueue(TypeName name, PolicyChange.Field field) {
    return has(field, backup.getOrDefault(name, Policy.EMPTY))
        && !has(field, merged.getOrDefault(name, Policy.EMPTY));
  }

  private static boolean loosensKeys(Policy before, Policy after) {
    return Objects.requireNonNullElse(after.keyConcurrency(), 1)
        > Objects.requireNonNullElse(before.keyConcurrency(), 1);
  }

  private static @Nullable String shortened(
      Policy before, Policy after, boolean dead, boolean expiring) {
    if (dead && shrinks(before.keepDeadMillis(), after.keepDeadMillis())) {
      return "keep_dead_ms";
    }
    if (expiring && shrinks(before.expiresInMillis(), after.expiresInMillis())) {
      return "expires_in_ms";
    }
    return null;
  }

  /** Null is for ever. */
  private static boolean shrinks(@Nullable Long before, @Nullable Long after) {
    return after != null && (before == null || after < before);
  }

  private static Policy inForce(Map<TypeName, Policy> policies, TypeName name) {
    return policies
        .getOrDefault(name, Policy.EMPTY)
        .over(policies.getOrDefault(name.wholeQueue(), Policy.EMPTY));
  }

  private static boolean has(PolicyChange.Field field, Policy policy) {
    return !without(field, policy).equals(policy);
  }

  /** Whether both have the same value, or neither has one. */
  private static boolean agree(PolicyChange.Field field, Policy one, Policy other) {
    Policy rest = without(field, one.over(other));
    return rest.over(one).equals(rest.over(other));
  }

  private static Policy without(PolicyChange.Field field, Policy policy) {
    return new PolicyChange(Policy.EMPTY, List.of(field)).applyTo(policy);
  }
}
