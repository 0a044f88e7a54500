package io.tidewater.client;

import static io.tidewater.client.Backups.refusal;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Definitions;
import io.tidewater.protocol.FormatWait;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Records;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.SqsLabels;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.wire.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a backup's policies, limits and schedules do to a cluster. A merge only fills gaps. */
final class RestoredSettings {
  private static final Codec<Schedule> SCHEDULES = Codec.of(Schedule.class);

  private final Admin admin;
  private final BackupFile.Start backup;
  private final ClusterMap map;
  private final boolean merge;
  private final PolicyMerge merger;

  /** Those that are to change, as they will be. */
  private final Map<TypeName, Policy> policies;

  RestoredSettings(Admin admin, BackupFile.Start backup, ClusterMap map, boolean merge) {
    this.admin = admin;
    this.backup = backup;
    this.map = map;
    this.merge = merge;
    Map<TypeName, Policy> brought = new HashMap<>(backup.policies());
    // These are about the other cluster itself, and not about its jobs.
    brought.remove(FormatWait.HOLD);
    brought.keySet().removeIf(RestoredSettings::isProgress);
    if (merge) {
      // So is a queue's deletion, which would free the IDs of this cluster's jobs.
      brought.replaceAll((name, policy) -> SqsLabels.withoutDeletions(policy));
      brought.values().removeIf(Policy.EMPTY::equals);
    }
    merger = new PolicyMerge(map.policies(), brought, name -> hasJobs(admin, name));
    policies = merge ? merger.changed() : keepingPauses(brought, map.policies());
  }

  private static boolean isProgress(TypeName name) {
    return name.queue().equals(PolicyChange.RESTORE_QUEUE);
  }

  /** Throws if the cluster would refuse them, or they would harm its jobs. */
  void check() {
    policies.forEach(this::checkValid);
    checkRoomForPolicies();
    checkDefinitions();
    if (merge) {
      policies.keySet().forEach(this::checkSparesOwnJobs);
    }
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
            .filter(each -> !isProgress(each.getKey()))
            .mapToLong(each -> PolicyChange.bytesOf(each.getKey(), each.getValue()))
            .sum();
    if (bytes > PolicyChange.POLICY_BYTES_MAX) {
      throw refusal(
          "the cluster's policies and the backup's would take %d bytes of at most %d; delete some"
              .formatted(bytes, PolicyChange.POLICY_BYTES_MAX));
    }
  }

  private void checkDefinitions() {
    Map<String, Limit> limits = new HashMap<>(map.defined().limits());
    limits.putAll(toSet(backup.limits(), limits));
    Map<String, Schedule> schedules = new HashMap<>(admin.schedules());
    toSet(backup.schedules(), schedules)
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

  private void checkSparesOwnJobs(TypeName name) {
    String setting = merger.harmToCluster(name);
    if (setting != null && hasJobs(admin, name)) {
      throw refusal(
          "the backup's policy for %s/%s would put the cluster's jobs under its %s; set that first"
              .formatted(name.queue(), name.type(), setting));
    }
  }

  /** Dead letters come last, so that a job which dies meanwhile is not missed. */
  private static boolean hasJobs(Admin admin, TypeName name) {
    var jobs = Selections.type(name.queue(), name.type().equals(TypeName.ANY) ? "" : name.type());
    return admin.purge(jobs).dryRun(true).run() > 0
        || admin.deleteDead(jobs).dryRun(true).run() > 0;
  }

  /** Throws if the cluster's settings would harm any of these jobs of the backup. */
  void checkSpares(List<JobView> jobs) {
    for (JobView view : jobs) {
      String setting = merge ? merger.harmTo(view) : null;
      if (setting != null) {
        throw refusal(
            "the backup's jobs of %s/%s would get the cluster's %s; clear it or match the backup's"
                .formatted(view.job().queue(), view.job().type(), setting));
      }
    }
  }

  /**
   * A merge brings no queue's deletion, and so must not bring the holds that one has ended. Nor
   * does a plain restore, as the merge that finishes it must number the jobs alike.
   */
  List<JobView> withoutFreedIds(List<JobView> jobs) {
    return jobs.stream()
        .flatMap(view -> isOfDeletedQueue(view) ? withoutHold(view) : Stream.of(view))
        .toList();
  }

  private static Stream<JobView> withoutHold(JobView view) {
    if (view.state() == JobView.State.DEAD && view.sequel() == null) {
      return Stream.of(Records.with(JobView.class, view, "sequel", JobView.Sequel.QUEUE_DELETED));
    }
    return view.state() == JobView.State.REMEMBERED ? Stream.of() : Stream.of(view);
  }

  private boolean isOfDeletedQueue(JobView view) {
    Policy queue = backup.policies().get(new TypeName(view.job().queue(), TypeName.ANY));
    return queue != null
        && view.job().enqueuedAtMillis() < SqsLabels.number(queue, SqsLabels.LAST_DELETED);
  }

  /** Names the settings that the cluster keeps, though the backup's differ. */
  List<String> differences() {
    if (!merge) {
      return List.of();
    }
    List<String> names = new ArrayList<>(merger.differences());
    map.defined()
        .limits()
        .forEach((name, own) -> {
          Limit other = backup.limits().get(name);
          if (other != null && !other.equals(own)) {
            names.add("limit " + name);
          }
        });
    admin
        .schedules()
        .forEach((name, own) -> {
          Schedule other = backup.schedules().get(name);
          if (other != null && !Arrays.equals(SCHEDULES.encode(other), SCHEDULES.encode(own))) {
            names.add("schedule " + name);
          }
        });
    return names.stream().sorted().toList();
  }

  void setLimitsAndPolicies() {
    toSet(backup.limits(), admin.limits()).forEach(admin::putLimit);
    // Those that shrink make room for the others. Types precede queues, or a merge that finishes
    // this would take a queue's settings for the cluster's own.
    policies.entrySet().stream()
        .sorted(
            Comparator.comparing(
                    (Map.Entry<TypeName, Policy> each) -> growthOf(each, map.policies()) >= 0)
                .thenComparing(each -> each.getKey().type().equals(TypeName.ANY)))
        .forEachOrdered(each -> set(each.getKey(), each.getValue()));
  }

  /** A merge fails sooner than undo an edit that was made after its check. */
  private void set(TypeName name, Policy policy) {
    Policy expected = merge ? map.policies().getOrDefault(name, Policy.EMPTY) : null;
    try {
      replace(name, expected, policy);
    } catch (TidewaterException e) {
      if (!e.code().equals(PolicyChange.CONFLICT)) {
        throw e;
      }
      // A resend meets its own first try. Unlike a read, this also waits until that is in force.
      replace(name, policy, policy);
    }
  }

  private void replace(TypeName name, @Nullable Policy expected, Policy policy) {
    admin.changePolicy(
        name.queue(),
        name.type(),
        new PolicyChange(policy, PolicyChange.DELETE.clear(), expected, true));
  }

  void setSchedules() {
    toSet(backup.schedules(), admin.schedules()).forEach(admin::putSchedule);
  }

  private <T> Map<String, T> toSet(Map<String, T> restored, Map<String, T> present) {
    Map<String, T> chosen = new HashMap<>(restored);
    if (merge) {
      chosen.keySet().removeAll(present.keySet());
    }
    return chosen;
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
