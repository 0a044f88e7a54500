package io.tidewater.client;

import static io.tidewater.client.Backups.refusal;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Definitions;
import io.tidewater.protocol.FormatWait;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.TypeName;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Gives a cluster a backup's policies, limits and schedules. It lifts no pause. */
final class RestoredSettings {
  private final Admin admin;
  private final BackupFile.Start backup;
  private final ClusterMap map;

  /** Those that are to change, as they will be. */
  private final Map<TypeName, Policy> policies;

  RestoredSettings(Admin admin, BackupFile.Start backup, ClusterMap map) {
    this.admin = admin;
    this.backup = backup;
    this.map = map;
    policies = keepingPauses(policiesOf(backup), map.policies());
  }

  /** Without those that are about the other cluster itself, and not about its jobs. */
  static Map<TypeName, Policy> policiesOf(BackupFile.Start backup) {
    Map<TypeName, Policy> policies = new HashMap<>(backup.policies());
    policies.keySet().removeIf(name -> name.equals(FormatWait.HOLD) || isOfRestore(name));
    return policies;
  }

  private static boolean isOfRestore(TypeName name) {
    return name.queue().equals(PolicyChange.RESTORE_QUEUE);
  }

  /** Throws if the cluster would refuse them. */
  void check() {
    policies.forEach(this::checkValid);
    checkRoomForPolicies();
    checkDefinitions();
  }

  private void checkValid(TypeName name, Policy policy) {
    String problem = PolicyChange.restoring(policy).check(name);
    String limit = policy.limit();
    if (limit != null
        && !backup.limits().containsKey(limit)
        && !map.defined().limits().containsKey(limit)) {
      problem = "the backup lacks its limit " + limit + "; define that first";
    }
    if (problem != null) {
      throw refusal("the policy for " + name.queue() + "/" + name.type() + ": " + problem);
    }
  }

  private void checkRoomForPolicies() {
    Map<TypeName, Policy> all = new HashMap<>(map.policies());
    all.putAll(policies);
    long bytes =
        all.entrySet().stream()
            .filter(each -> !isOfRestore(each.getKey()))
            .mapToLong(each -> PolicyChange.bytesOf(each.getKey(), each.getValue()))
            .sum();
    long bytesMax = PolicyChange.POLICY_BYTES_MAX + PolicyChange.RESERVE_BYTES;
    if (bytes > bytesMax) {
      throw refusal(
          "the cluster's policies and the backup's would take %d bytes of at most %d; delete some"
              .formatted(bytes, bytesMax));
    }
  }

  private void checkDefinitions() {
    Map<String, Limit> limits = new HashMap<>(map.defined().limits());
    limits.putAll(backup.limits());
    Map<String, Schedule> schedules = new HashMap<>(admin.schedules());
    backup
        .schedules()
        .forEach((name, schedule) -> {
          String problem = schedule.check();
          if (problem != null) {
            throw refusal("the schedule " + name + ": " + problem);
          }
          schedules.put(name, schedule);
        });
    long now = admin.stats(false).timeMillis();
    Map<String, Definitions.Scheduled> dated = new HashMap<>();
    schedules.forEach(
        (name, schedule) -> dated.put(name, new Definitions.Scheduled(schedule, now)));
    String problem = new Definitions(limits, dated).checkSize();
    if (problem != null) {
      throw refusal("the cluster's schedules and limits do not fit with the backup's: " + problem);
    }
  }

  void setLimitsAndPolicies() {
    backup.limits().forEach(admin::putLimit);
    // Those that shrink make room for the others.
    policies.entrySet().stream()
        .sorted(Comparator.comparing(each -> growthOf(each, map.policies()) >= 0))
        .map(Map.Entry::getKey)
        .forEachOrdered(name -> admin.restorePolicy(name, keepingAnyPause(ofBackup(name))));
  }

  private Policy ofBackup(TypeName name) {
    return Objects.requireNonNull(backup.policies().get(name));
  }

  /** An operator may pause anything while the restore runs, so this leaves that field alone. */
  private static PolicyChange keepingAnyPause(Policy policy) {
    boolean pauses = Boolean.TRUE.equals(policy.paused());
    return new PolicyChange(
        pauses ? policy : policy.withPaused(null),
        List.copyOf(EnumSet.complementOf(EnumSet.of(PolicyChange.Field.PAUSED))),
        /* expected= */ null,
        /* restored= */ true);
  }

  /**
   * Sets {@code paused} as the backup has it, where that lifts no pause of the operator's. It comes
   * last, so that it knows of all that were set while the cluster was closed.
   */
  void finishPauses(ClusterMap present) {
    policies.forEach((name, wanted) -> {
      Policy own = present.policies().getOrDefault(name, Policy.EMPTY);
      TypeName queue = new TypeName(name.queue(), TypeName.ANY);
      boolean inheritsPause =
          own.paused() == null
              && isPaused(present.policies(), queue)
              && !isPaused(backup.policies(), queue);
      if (!Objects.equals(own.paused(), wanted.paused())
          && !Boolean.TRUE.equals(wanted.paused())
          && !isPaused(present.policies(), name)
          && !inheritsPause) {
        replaceUnlessEdited(name, own, own.withPaused(wanted.paused()));
      }
    });
  }

  private static boolean isPaused(Map<TypeName, Policy> policies, TypeName name) {
    return Boolean.TRUE.equals(policies.getOrDefault(name, Policy.EMPTY).paused());
  }

  private void replaceUnlessEdited(TypeName name, Policy before, Policy after) {
    try {
      admin.restorePolicy(
          name, new PolicyChange(after, PolicyChange.DELETE.clear(), before, /* restored= */ true));
    } catch (TidewaterException e) {
      if (!e.code().equals(PolicyChange.CONFLICT)) {
        throw e;
      }
    }
  }

  void setSchedules() {
    backup.schedules().forEach(admin::putSchedule);
  }

  private static Map<TypeName, Policy> keepingPauses(
      Map<TypeName, Policy> restored, Map<TypeName, Policy> present) {
    Map<TypeName, Policy> kept = new HashMap<>(restored);
    kept.replaceAll((name, policy) -> {
      Policy own = present.getOrDefault(name, Policy.EMPTY);
      Policy shared = present.getOrDefault(new TypeName(name.queue(), TypeName.ANY), Policy.EMPTY);
      // A pause that it inherits must still end with its queue's.
      return Boolean.TRUE.equals(own.over(shared).paused()) && !Boolean.TRUE.equals(policy.paused())
          ? policy.withPaused(own.paused())
          : policy;
    });
    return kept;
  }

  private static long growthOf(
      Map.Entry<TypeName, Policy> restored, Map<TypeName, Policy> present) {
    TypeName name = restored.getKey();
    return PolicyChange.bytesOf(name, restored.getValue())
        - PolicyChange.bytesOf(name, present.getOrDefault(name, Policy.EMPTY));
  }
}
