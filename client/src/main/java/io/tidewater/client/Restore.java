package io.tidewater.client;

import static io.tidewater.client.Backups.refusal;

import io.tidewater.protocol.ClosedForRestore;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.LastStart;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads a backup into an empty cluster, which is {@linkplain ClosedForRestore closed} meanwhile.
 * Each step can be repeated, so to resume is to start again. Blocking.
 */
final class Restore implements Backups.Load {
  private static final TypeName CLOSED = ClosedForRestore.POLICY;

  private final Engine engine;
  private final Admin admin;
  private final Closure closure;
  private final BackupReader backup;
  private final RestoredSettings settings;
  private final Policy closureFound;

  /** Throws if the cluster cannot take this backup. */
  Restore(Engine engine, Admin admin, BackupReader backup, ClusterMap map) {
    this.engine = engine;
    this.admin = admin;
    closure = new Closure(admin);
    this.backup = backup;
    if (map.clusterId() == backup.start().clusterId()) {
      throw refusal(
          "this backup was taken from this very cluster; restore it into a new one, or merge it");
    }
    if (backup.start().reached() != null && !map.allowsCuts()) {
      throw refusal(
          "this backup needs cluster format 8, and the cluster has "
              + map.formatVersion()
              + "; finish its upgrade first");
    }
    String closedFor = ClosedForRestore.backupOf(map);
    if (closedFor != null && !backup.name().equals(closedFor)) {
      throw refusal(
          "the restore of another backup is unfinished; run that again, or run `tidewater restore"
              + " --abandon`");
    }
    closureFound = map.policies().getOrDefault(CLOSED, Policy.EMPTY);
    TidewaterException objection = closedFor == null ? objectionToStart(map) : null;
    if (objection != null) {
      throw objection;
    }
    settings = new RestoredSettings(admin, backup.start(), map);
    settings.check();
  }

  private @Nullable TidewaterException objectionToStart(ClusterMap map) {
    // The cluster may be empty again, as workers have run the jobs.
    if (backup.name().equals(map.restoredBackup())) {
      return new TidewaterException.NotDone(
          Backups.ALREADY_RESTORED,
          "an earlier restore of this backup has finished, so there is nothing left to do");
    }
    ClusterStats stats = admin.stats(false);
    return stats.unfinished() + stats.dead() > 0
        ? refusal("the cluster has jobs already; restore into an empty one, or merge")
        : null;
  }

  @Override
  public long check() throws IOException {
    return backup.forEachPart(part -> {}, count -> {});
  }

  @Override
  public long run(LongConsumer progress) throws IOException {
    Policy closed = ClosedForRestore.policyFor(backup.name());
    closure.replace(closureFound.equals(closed) ? closed : closeIfEmpty(), closed);
    settings.setLimitsAndPolicies();
    // These come before the jobs, which need them also if the restore is abandoned.
    Map<String, Long> used = backup.start().usedQueues();
    if (used != null) {
      engine.await(() -> admin.async().recordUses(used));
    }
    Long unmarkedBefore = backup.start().unmarkedBeforeMillis();
    if (unmarkedBefore != null) {
      engine.await(() -> admin.async().markLettersFrom(unmarkedBefore));
    }
    BackupFile.Reached reached = backup.start().reached();
    if (reached != null) {
      goOnFrom(reached);
    }
    long jobs = backup.forEachPart(Backups.sender(engine, backup.name()), progress);
    settings.finishPauses(engine.await(() -> admin.async().presentTopology()).map());
    // Schedules come last, so that the time which the restore takes owes no ticks.
    settings.setSchedules();
    engine.await(() -> admin.async().recordRestore(backup.name()));
    closure.replace(closed, Policy.EMPTY);
    return jobs;
  }

  private void goOnFrom(BackupFile.Reached reached) {
    engine.await(() -> admin.async().moveTimeUpTo(reached.timeMillis()));
    List<LastStart> all = reached.lastStarts();
    int sent = 0;
    do {
      List<LastStart> starts = all.subList(sent, Math.min(all.size(), sent + LastStart.BATCH_MAX));
      engine.await(
          () -> engine.call(core -> core.backups().inherit(reached.orderSequenceBelow(), starts)));
      sent += starts.size();
    } while (sent < all.size());
  }

  /**
   * Looks again once the cluster is closed, as a producer may have got in since the first look. No
   * run loads a job under the closure that this returns, so the jobs of another run that has got
   * ahead cannot make this one open the cluster.
   */
  private Policy closeIfEmpty() {
    Policy unchecked = ClosedForRestore.uncheckedPolicyFor(backup.name());
    closure.replace(closureFound, unchecked);
    TidewaterException objection =
        objectionToStart(engine.await(() -> admin.async().presentTopology()).map());
    if (objection != null) {
      closure.replace(unchecked, Policy.EMPTY);
      throw objection;
    }
    return unchecked;
  }
}
