package io.tidewater.client;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A cluster's policies, with only their gaps filled from a backup's, and the harm in that. */
final class PolicyMerge {
  private final Map<TypeName, Policy> cluster;
  private final Map<TypeName, Policy> backup;
  private final Map<TypeName, Policy> merged;

  PolicyMerge(Map<TypeName, Policy> cluster, Map<TypeName, Policy> backup) {
    this.cluster = cluster;
    this.backup = backup;
    merged = new HashMap<>(cluster);
    for (Map.Entry<TypeName, Policy> each : backup.entrySet()) {
      TypeName name = each.getKey();
      Policy added = withoutFieldsOf(inForce(cluster, name), each.getValue());
      merged.put(name, cluster.getOrDefault(name, Policy.EMPTY).over(added));
    }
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
      for (PolicyChange.Field field : PolicyChange.Field.values()) {
        if (!without(field, kept).over(theirs).over(kept).equals(kept)) {
          names.add(
              "%s of %s/%s"
                  .formatted(field.name().toLowerCase(Locale.ROOT), name.queue(), name.type()));
        }
      }
    });
    return names;
  }

  /** A setting of the backup that would cut short or reorder the cluster's jobs of this name. */
  @Nullable String harmToCluster(TypeName name) {
    Policy before = inForce(cluster, name);
    Policy after = inForce(merged, name);
    if (Objects.requireNonNullElse(after.keyConcurrency(), 1)
        > Objects.requireNonNullElse(before.keyConcurrency(), 1)) {
      return "key_concurrency";
    }
    return shortened(before, after, true, true);
  }

  /** A setting of the cluster that would cut short this job of the backup. */
  @Nullable String harmTo(JobView view) {
    if (view.end() != null || view.state() == JobView.State.REMEMBERED) {
      return null;
    }
    TypeName name = new TypeName(view.job().queue(), view.job().type());
    boolean dead = view.state() == JobView.State.DEAD;
    boolean expiring = !dead && view.job().expiresInMillis() == null;
    return shortened(inForce(backup, name), inForce(merged, name), dead, expiring);
  }

  private static @Nullable String shortened(
      Policy before, Policy after, boolean dead, boolean expiring) {
    if (dead && shrinks(before.keepDeadMillis(), after.keepDeadMillis())) {
      return "keep_dead_ms";
    }
    if (expiring && shrinks(before.expiresInMillis(), after.expiresInMillis())) {
      return "expires_in_ms";
    }
    return after.retentionSeconds() < before.retentionSeconds() ? "MessageRetentionPeriod" : null;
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

  private static Policy withoutFieldsOf(Policy taken, Policy policy) {
    Policy rest = policy;
    for (PolicyChange.Field field : PolicyChange.Field.values()) {
      if (!without(field, taken).equals(taken)) {
        rest = without(field, rest);
      }
    }
    return rest;
  }

  private static Policy without(PolicyChange.Field field, Policy policy) {
    return new PolicyChange(Policy.EMPTY, List.of(field)).applyTo(policy);
  }
}
