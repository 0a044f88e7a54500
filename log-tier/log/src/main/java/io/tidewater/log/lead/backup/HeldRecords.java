package io.tidewater.log.lead.backup;

import io.tidewater.log.life.JobState;
import io.tidewater.log.store.entry.ForBackups;
import io.tidewater.log.store.entry.ForBackups.AtCut;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Note.BackupHold;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.tables.ShardTables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Says what each change must keep for the backups that have yet to read its record. That goes into
 * the record's own status, so it takes no memory, and comes through failovers and splits.
 */
public final class HeldRecords {
  private final ShardTables notes;
  private final LongPredicate ownsHash;
  private final LongConsumer remove;

  /** By job, the later payloads and blocks that the change which is being made lets go of. */
  private final Map<Long, List<Long>> lettingGo = new HashMap<>();

  /** {@code notes} are the leader's own, and {@code remove} ends the record with a number. */
  public HeldRecords(ShardTables notes, LongPredicate ownsHash, LongConsumer remove) {
    this.notes = notes;
    this.ownsHash = ownsHash;
    this.remove = remove;
  }

  /** The status to log in place of {@code next}. */
  public Status changing(JobRef before, Status next) {
    return isUnconcerned(before) ? next : next.keeping(toKeep(before, /* isRemoved= */ false));
  }

  /** The status to log in place of the record's removal, or null if it can go. */
  public @Nullable Status removing(JobRef before) {
    ForBackups kept = isUnconcerned(before) ? null : toKeep(before, /* isRemoved= */ true);
    return kept == null ? null : Status.of(new JobState.Owing()).keeping(kept);
  }

  /**
   * A later payload or a block is known only by its number, which is too little to give it a
   * status. So it stays as it is, and the job's next status names it.
   */
  public void removingPayload(JobRef job, long payload) {
    if (notes.hasBackupHolds()) {
      lettingGo.computeIfAbsent(job.sequence(), _ -> new ArrayList<>()).add(payload);
    } else {
      remove.accept(payload);
    }
  }

  private boolean isUnconcerned(JobRef record) {
    return !notes.hasBackupHolds() && keptBy(record) == null;
  }

  private static @Nullable ForBackups keptBy(JobRef record) {
    return record.status() == null ? null : record.status().forBackups();
  }

  /** It removes the payloads that no backup needs. */
  private @Nullable ForBackups toKeep(JobRef record, boolean isRemoved) {
    // What a split has handed over is read from its heir.
    List<BackupHold> holds = ownsHash.test(record.hash()) ? notes.backupHolds() : List.of();
    ForBackups earlier = keptBy(record);
    List<AtCut> atCuts = new ArrayList<>();
    for (BackupHold hold : holds) {
      AtCut known = earlier == null ? null : earlier.at(hold.cut());
      if (isUnread(record, hold) && (known != null || !record.isOnlyForBackups())) {
        atCuts.add(known != null ? known : AtCut.of(hold.cut(), record.status()));
      }
    }
    List<Long> unused = new ArrayList<>(earlier == null ? List.of() : earlier.spared());
    unused.addAll(Objects.requireNonNullElse(lettingGo.remove(record.sequence()), List.of()));
    List<Long> spared = new ArrayList<>();
    for (long payload : unused) {
      if (holds.stream().anyMatch(hold -> mayNeed(hold, record, payload))) {
        spared.add(payload);
      } else {
        remove.accept(payload);
      }
    }
    return atCuts.isEmpty() && spared.isEmpty()
        ? null
        : new ForBackups(List.copyOf(atCuts), List.copyOf(spared), isRemoved);
  }

  /** A block is read with its final job, which may have a higher number. */
  private static boolean isUnread(JobRef record, BackupHold hold) {
    return hold.covers(record.sequence())
        || (record.isLaterPayload() && record.sequence() < hold.belowSequence());
  }

  /** The job may be later than the cut, as a redrive passes a letter's blocks on to it. */
  private static boolean mayNeed(BackupHold hold, JobRef job, long payload) {
    return payload < hold.belowSequence() && job.sequence() >= hold.fromSequence();
  }
}
