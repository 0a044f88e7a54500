package io.tidewater.client;

import static io.tidewater.client.Backups.refusal;

import io.tidewater.protocol.ClosedForRestore;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import java.io.IOException;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Loads a backup into an empty cluster, which is {@linkplain ClosedForRestore closed} meanwhile.
 * Each step can be repeated, so to resume is to start again. Blocking.
 */
final class Restore implements Backups.Load {
  private static final TypeName CLOSED = ClosedForRestore.POLICY;

  private final Engine engine;
  private final Admin admin;
  private final BackupReader backup;
  private final RestoredSettings settings;
  private final boolean isResumed;

  /** Throws if the cluster cannot take this backup. */
  Restore(Engine engine, Admin admin, BackupReader backup, ClusterMap map) {
    this.engine = engine;
    this.admin = admin;
    this.backup = backup;
    if (map.clusterId() == backup.start().clusterId()) {
      throw refusal(
          "this backup was taken from this very cluster; restore it into a new one, or merge it");
    }
    String closedFor = ClosedForRestore.backupOf(map);
    isResumed = closedFor != null;
    if (isResumed && !backup.name().equals(closedFor)) {
      throw refusal(
          "the restore of another backup is unfinished; run that again, or run `tidewater restore"
              + " --abandon`");
    }
    if (!isResumed && hasJobs()) {
      throw notEmpty();
    }
    settings = new RestoredSettings(admin, backup.start(), map);
    settings.check();
  }

  private boolean hasJobs() {
    ClusterStats stats = admin.stats(false);
    return stats.unfinished() + stats.dead() > 0;
  }

  private static TidewaterException notEmpty() {
    return refusal("the cluster has jobs already; restore into an empty one, or merge");
  }

  @Override
  public long check() throws IOException {
    return backup.forEachPart(part -> {}, count -> {});
  }

  @Override
  public long run(LongConsumer progress) throws IOException {
    Policy closed = ClosedForRestore.policyFor(backup.name());
    replaceClosure(isResumed ? closed : Policy.EMPTY, closed);
    // A producer may have got in since the first look.
    if (!isResumed && hasJobs()) {
      replaceClosure(closed, Policy.EMPTY);
      throw notEmpty();
    }
    settings.setLimitsAndPolicies();
    long jobs = backup.forEachPart(Backups.sender(engine, backup.name()), progress);
    // Schedules come last, so that the time which the restore takes owes no ticks.
    settings.setSchedules();
    Map<String, Long> used = backup.start().usedQueues();
    if (used != null) {
      engine.await(() -> admin.async().recordUses(used));
    }
    Long unmarkedBefore = backup.start().unmarkedBeforeMillis();
    if (unmarkedBefore != null) {
      engine.await(() -> admin.async().markLettersFrom(unmarkedBefore));
    }
    replaceClosure(closed, Policy.EMPTY);
    return jobs;
  }

  /** It fails sooner than close or open the cluster for another restore. */
  private void replaceClosure(Policy before, Policy after) {
    try {
      admin.changePolicy(CLOSED.queue(), CLOSED.type(), PolicyChange.replacing(before, after));
    } catch (TidewaterException e) {
      if (!e.code().equals(PolicyChange.CONFLICT)) {
        throw e;
      }
      // A resend meets its own first try. Unlike a read, this also waits until that is in force.
      admin.changePolicy(CLOSED.queue(), CLOSED.type(), PolicyChange.replacing(after, after));
    }
  }
}
