package io.tidewater.client;

import static io.tidewater.client.Backups.refusal;

import io.tidewater.protocol.ClosedForRestore;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.SqsLabels;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.UsedQueues;
import io.tidewater.protocol.wire.Codec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds a backup's jobs to a cluster that serves, as dead letters. It changes nothing that the
 * cluster has, except that batches hear of {@link LateCompletions}, and brings no setting.
 * Blocking.
 */
final class Merge implements Backups.Load {
  private static final Codec<Schedule> SCHEDULES = Codec.of(Schedule.class);

  private final Engine engine;
  private final BackupReader backup;
  private final ClusterMap map;

  /** Throws if the cluster is closed. */
  Merge(Engine engine, BackupReader backup, ClusterMap map) {
    this.engine = engine;
    this.backup = backup;
    this.map = map;
    if (ClosedForRestore.backupOf(map) != null) {
      throw new TidewaterException.NotDone(
          ClosedForRestore.CODE,
          "a restore is unfinished; run it again without merge, or run `tidewater restore"
              + " --abandon`");
    }
  }

  @Override
  public long check() throws IOException {
    return backup.forEachPart(part -> part.forEach(this::checkOutlivesMerge), count -> {});
  }

  @Override
  public long run(LongConsumer progress) throws IOException {
    BackupFile.Reached reached = backup.start().reached();
    if (reached != null && map.allowsCuts()) {
      // Its letters' keys may have had later jobs, whose writes a lower sequence would lose to.
      long below = reached.orderSequenceBelow();
      engine.await(() -> engine.call(core -> core.backups().inherit(below, List.of())));
    }
    Backups.PartVisitor sender = Backups.sender(engine, null);
    try (var completions = new LateCompletions()) {
      long jobs =
          backup.forEachPart(
              part -> {
                part.forEach(this::checkOutlivesMerge);
                completions.keepThoseOf(part);
                sender.visit(
                    part.stream()
                        .filter(view -> !LateCompletions.isOne(view) && isWanted(view))
                        .map(this::markedIfInDoubt)
                        .toList());
              },
              progress);
      completions.drain(sender);
      return jobs;
    }
  }

  /** A letter from before cluster format 6 does not show that its payload was replaced. */
  private JobView markedIfInDoubt(JobView view) {
    Long unmarkedBefore = backup.start().unmarkedBeforeMillis();
    return view.state() == JobView.State.DEAD
            && view.sequel() == null
            && unmarkedBefore != null
            && view.atMillis() < unmarkedBefore
            && map.allowsUnknownSequels()
        ? view.withSequel(JobView.Sequel.UNKNOWN)
        : view;
  }

  /** What a finished job has left comes only if this cluster would keep it for as long. */
  private boolean isWanted(JobView view) {
    if (view.isWhole()) {
      return true;
    }
    return view.end() != null
        ? keepsAsLong(view, Policy::keepFinishedMillis, 0) && !mayPrecedeUntracedJob(view)
        : keepsAsLong(view, Policy::rememberMillis, 0) && !isOfDeletedQueue(view);
  }

  /**
   * A later job with the record's ID may have left no trace, if it ended under an earlier release
   * or in a cluster that this one was restored from. That cluster's own backups would hide the
   * record. The shards know of such ends since.
   */
  private boolean mayPrecedeUntracedJob(JobView view) {
    Long tracedFrom = map.endsTracedFromMillis();
    return tracedFrom != null
        && !backup.hasClusterOf(map.restoredBackup())
        && view.atMillis() < tracedFrom
        && UsedQueues.mayHaveHadJobBy(map, view.job().queue(), tracedFrom);
  }

  private boolean isOfDeletedQueue(JobView view) {
    Policy queue = backup.start().policies().get(new TypeName(view.job().queue(), TypeName.ANY));
    return queue != null
        && view.job().enqueuedAtMillis() < SqsLabels.number(queue, SqsLabels.LAST_DELETED);
  }

  /** An ordinary dead letter keeps the time of its death, and so could age out as it arrives. */
  private void checkOutlivesMerge(JobView view) {
    if (view.state() == JobView.State.DEAD
        && view.cause() != JobView.Cause.SALVAGED
        && !keepsAsLong(view, Policy::keepDeadMillis, Long.MAX_VALUE)) {
      throw refusal(
          "the cluster would delete the dead letters of %s/%s sooner than the backup's policy does; raise or clear its keep_dead_ms"
              .formatted(view.job().queue(), view.job().type()));
    }
  }

  private boolean keepsAsLong(
      JobView view, Function<Policy, @Nullable Long> setting, long unsetMillis) {
    TypeName name = new TypeName(view.job().queue(), view.job().type());
    Long own = setting.apply(inForce(map.policies(), name));
    Long theirs = setting.apply(inForce(backup.start().policies(), name));
    return Objects.requireNonNullElse(own, unsetMillis)
        >= Math.max(1, Objects.requireNonNullElse(theirs, unsetMillis));
  }

  private static Policy inForce(Map<TypeName, Policy> policies, TypeName name) {
    return policies
        .getOrDefault(name, Policy.EMPTY)
        .over(policies.getOrDefault(name.wholeQueue(), Policy.EMPTY));
  }

  /** Names the backup's settings that the cluster lacks, or has otherwise. */
  List<String> differences(Map<String, Schedule> ownSchedules) {
    List<String> names = new ArrayList<>();
    RestoredSettings.policiesOf(backup.start())
        .forEach((name, policy) -> {
          if (!policy.equals(map.policies().get(name))) {
            names.add(
                name.tenant() == null
                    ? "policy " + name.queue() + "/" + name.type()
                    : "tenant " + name.queue() + "/" + name.tenant());
          }
        });
    backup
        .start()
        .limits()
        .forEach((name, limit) -> {
          if (!limit.equals(map.defined().limits().get(name))) {
            names.add("limit " + name);
          }
        });
    backup
        .start()
        .schedules()
        .forEach((name, schedule) -> {
          Schedule own = ownSchedules.get(name);
          if (own == null || !Arrays.equals(SCHEDULES.encode(schedule), SCHEDULES.encode(own))) {
            names.add("schedule " + name);
          }
        });
    return names.stream().sorted().toList();
  }
}
