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
import java.util.HashMap;
import java.util.Map;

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
        .forEachOrdered(each -> admin.restorePolicy(each.getKey(), each.getValue()));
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
