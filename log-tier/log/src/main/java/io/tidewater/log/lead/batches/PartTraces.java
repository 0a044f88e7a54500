package io.tidewater.log.lead.batches;

import io.tidewater.log.batch.BatchMessage.Seen;
import io.tidewater.log.life.JobState.Remembered;
import io.tidewater.log.life.JobState.Remembered.After;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Lineage;
import io.tidewater.protocol.batch.PartEnd;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that a shard has of one part, and what that says of how it stands. */
final class PartTraces {
  final String id;
  private final List<JobRef> records;
  private final boolean hasNotedCompletion;

  /** For each stand-in whose status does not say what became of its job, what its record says. */
  private final Map<Long, After> explained = new HashMap<>();

  PartTraces(String id, List<JobRef> records, boolean hasNotedCompletion) {
    this.id = id;
    this.records = records;
    this.hasNotedCompletion = hasNotedCompletion;
  }

  Stream<JobRef> unexplained() {
    return records.stream().filter(record -> afterOf(record) == After.UNKNOWN);
  }

  void explainBy(Map<Long, Job> loaded) {
    for (JobRef standIn : unexplained().toList()) {
      Job record = loaded.get(standIn.sequence());
      Lineage lineage = record == null ? null : record.lineage();
      if (lineage != null) {
        explained.put(
            standIn.sequence(),
            lineage.equals(Lineage.OF_REMOVAL) ? After.DELETION : After.COMPLETION);
      }
    }
  }

  private static @Nullable After afterOf(JobRef record) {
    return record.state() instanceof Remembered standIn ? standIn.after() : null;
  }

  /** If so, only the record of a finished job can. */
  boolean showNoEnd() {
    return !showCompletion() && !showRun() && latestFailure() == null;
  }

  /** {@code finished} has its records among those of finished jobs. */
  Seen asSeen(long question, int part, List<JobView> finished) {
    if (showCompletion() || hasAny(finished, JobView.State.COMPLETED)) {
      return new Seen(question, part, PartEnd.COMPLETED, true, -1, 0, null);
    }
    if (showRun()) {
      return new Seen(question, part, PartEnd.PENDING, true, -1, 0, null);
    }
    JobRef failed = latestFailure();
    // A merge may bring a letter from before the completion. An SQS move by 0.5.0 looks like one.
    boolean seemsCompleted = explained.containsValue(After.COMPLETION);
    if (failed != null && !(seemsCompleted && failed.facts().owed() == null)) {
      PartEnd end = failed.facts().owed() == PartEnd.CANCELLED ? PartEnd.CANCELLED : PartEnd.DEAD;
      long atMillis = failed.isDead() ? failed.atMillis() : failed.enqueuedAtMillis();
      return new Seen(
          question, part, end, true, failed.sequence(), atMillis, failed.facts().purge());
    }
    return new Seen(
        question, part, seemsCompleted ? PartEnd.COMPLETED : guessBy(finished), false, -1, 0, null);
  }

  /** A salvaged letter awaits its redrive, unless it is a copy of a job that has ended since. */
  private @Nullable PartEnd guessBy(List<JobView> finished) {
    if (records.stream()
        .anyMatch(record -> record.statusOrInitial().isSalvaged() && !record.isFollowed())) {
      return PartEnd.PENDING;
    }
    return hasAny(finished, JobView.State.CANCELLED) ? PartEnd.CANCELLED : null;
  }

  private static boolean hasAny(List<JobView> finished, JobView.State state) {
    return finished.stream().anyMatch(view -> view.state() == state);
  }

  private boolean showCompletion() {
    return hasNotedCompletion
        || records.stream()
            .anyMatch(record ->
                record.facts().owed() == PartEnd.COMPLETED || afterOf(record) == After.COMPLETION);
  }

  private boolean showRun() {
    return records.stream().anyMatch(JobRef::isUnfinished);
  }

  private @Nullable JobRef latestFailure() {
    return records.stream()
        .filter(this::showsFailure)
        .max(Comparator.comparingLong(JobRef::sequence))
        .orElse(null);
  }

  /** A letter whose ID a later job has had says nothing of how that one ended. */
  private boolean showsFailure(JobRef record) {
    if (record.isDead()) {
      return !record.isFollowed() && !record.statusOrInitial().isSalvaged();
    }
    PartEnd owed = record.facts().owed();
    return owed == PartEnd.DEAD
        || owed == PartEnd.CANCELLED
        || afterOf(record) == After.DELETION
        || explained.get(record.sequence()) == After.DELETION;
  }
}
