package io.tidewater.client;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Lineage;
import io.tidewater.protocol.MadeId;
import io.tidewater.protocol.batch.BatchFacts;
import io.tidewater.protocol.batch.Beginnings;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.message.ShardReply.EndsHeld;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Gives a backup each step of a chain or its follow-ups, and never both. While the backup runs, a
 * step that completes leaves its record in its place. So a reading in the order of numbers meets
 * either the step, and then leaves out what it makes later, or that record, and then takes its
 * follow-ups. Those go in as they were made even if they have completed too, which ends the chase.
 *
 * <p>It is public for the simulator, which cannot run the blocking {@link Backups}.
 */
public final class BackedUpChains implements Closeable {
  /** By each shard's last hash, the first number that it gave out after the backup began. */
  private final TreeMap<Long, Long> firstLate = new TreeMap<>();

  private final FiledSet completedSteps;

  /** The folder is for a temporary file. */
  public BackedUpChains(List<EndsHeld> holds, Path folder) {
    holds.forEach(hold -> firstLate.put(hold.lastHash(), hold.belowSequence()));
    completedSteps = new FiledSet(folder);
  }

  /** What of an exported page belongs in the backup. Steps must come before their follow-ups. */
  public List<JobView> choose(List<JobView> page) throws IOException {
    List<JobView> chosen = new ArrayList<>();
    for (JobView view : page) {
      boolean hasCompleted = view.facts() != null && view.facts().isKeptStep();
      if (isLateFollowUp(view)) {
        if (completedSteps.contains(nameOf(view, MadeId.stepOf(view.job().id())))) {
          chosen.add(hasCompleted ? asWaiting(view) : view);
        }
      } else if (!hasCompleted) {
        if (!isIdOfPartThatCompletedLate(view)) {
          chosen.add(view);
        }
      } else if (isLate(view) && Beginnings.isOlderThanItsRecord(view.job())) {
        chosen.add(asWaiting(view));
      } else {
        if (!isLate(view)) {
          completedSteps.add(nameOf(view, view.key().sequence()));
        }
        if (PartId.parse(view.job().id()) != null) {
          chosen.add(JobView.ofDebt(view.key(), view.job(), PartEnd.COMPLETED));
        }
      }
    }
    return chosen;
  }

  /**
   * Likewise, in a further reading of the latest jobs. That starts before the holds did, so it can
   * meet the record of a step that the backup already has.
   */
  List<JobView> chooseAgain(List<JobView> page) throws IOException {
    return choose(
        page.stream()
            .filter(view -> isLate(view) || view.facts() == null || !view.facts().isKeptStep())
            .toList());
  }

  boolean hasCompletedSteps() {
    return !completedSteps.isEmpty();
  }

  /** Whether it was made after the backup began. Its remembered ID is not. */
  boolean isLateFollowUp(JobView view) {
    return MadeId.stepOf(view.job().id()) >= 0
        && isLate(view)
        && (view.isWhole() || (view.facts() != null && view.facts().isKeptStep()))
        && view.cause() != JobView.Cause.SALVAGED
        && !Beginnings.isOlderThanItsRecord(view.job());
  }

  /** Its batch may lack the count, and the remembered ID would keep the part from being resent. */
  private boolean isIdOfPartThatCompletedLate(JobView view) {
    return view.state() == JobView.State.REMEMBERED
        && Lineage.OF_COMPLETION.equals(view.job().lineage())
        && PartId.parse(view.job().id()) != null
        && isLate(view);
  }

  private boolean isLate(JobView view) {
    long first = Objects.requireNonNull(firstLate.ceilingEntry(view.key().hash())).getValue();
    return view.key().sequence() >= first;
  }

  private static long nameOf(JobView inChain, long sequence) {
    return FiledSet.hashOf(MadeId.placeOf(inChain.key().hash()), sequence);
  }

  private static JobView asWaiting(JobView step) {
    Job job = step.job();
    var waiting = new JobView(step.key(), job, JobView.State.WAITING, 0, job.dueAtMillis(), "");
    BatchFacts facts = Objects.requireNonNull(step.facts());
    return facts.state() == null ? waiting : waiting.with(facts.owing(null));
  }

  @Override
  public void close() throws IOException {
    completedSteps.close();
  }
}
