package io.tidewater.simulator.scripts;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Topology;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks what a merge has added: one dead letter for each of the backup's jobs that the cluster
 * lacked, and nothing else. The model then checks that the merge has changed nothing.
 *
 * @param endedAtMillis cluster time once {@code after} had been read
 */
record MergeCheck(Backup merged, Backup before, Backup after, long endedAtMillis) {
  /** Returns the keys of the letters, or throws. */
  List<JobKey> addedLetters() {
    Set<JobKey> oldKeys = before.jobs().stream().map(JobView::key).collect(Collectors.toSet());
    List<JobView> added =
        after.jobs().stream()
            .filter(view -> !oldKeys.contains(view.key()) && !isLeftByAgeing(view))
            .toList();
    for (JobView letter : added) {
      List<JobView> sources = twinsOf(letter, merged);
      require(
          letter.state() == JobView.State.DEAD
              && sources.stream().anyMatch(source -> letter.cause() == causeAfterMerge(source)),
          "a merge has added what is no letter of the backup's",
          letter);
      require(twinsOf(letter, after).size() == 1, "a merge has doubled a job", letter);
    }
    for (JobView job : merged.jobs()) {
      require(
          !job.isWhole()
              || !twinsOf(job, before).isEmpty()
              || !twinsOf(job, after).isEmpty()
              || isPastKeeping(job),
          "a merge has dropped a job",
          job);
    }
    return added.stream().map(JobView::key).toList();
  }

  /** A letter that ages out meanwhile leaves its hold under a new key. One export may show both. */
  private boolean isLeftByAgeing(JobView hold) {
    return hold.state() == JobView.State.REMEMBERED
        && before.jobs().stream()
            .anyMatch(letter ->
                letter.job().queue().equals(hold.job().queue())
                    && letter.job().id().equals(hold.job().id())
                    && letter.job().enqueuedAtMillis() == hold.job().enqueuedAtMillis()
                    && isPastKeeping(letter));
  }

  private static JobView.Cause causeAfterMerge(JobView source) {
    return source.cause() != null ? source.cause() : JobView.Cause.SALVAGED;
  }

  /** The rig sends a letter that {@code Backups} would refuse for the cluster's policy. */
  private boolean isPastKeeping(JobView job) {
    Long keepMillis =
        new Topology(after.map(), List.of())
            .policyOf(job.job().queue(), job.job().type())
            .keepDeadMillis();
    return causeAfterMerge(job) != JobView.Cause.SALVAGED
        && keepMillis != null
        && job.atMillis() + keepMillis <= endedAtMillis;
  }

  private static List<JobView> twinsOf(JobView job, Backup among) {
    return among.jobs().stream()
        .filter(other ->
            other.isWhole()
                && other.job().queue().equals(job.job().queue())
                && other.job().id().equals(job.job().id())
                && other.job().identity() == job.job().identity())
        .toList();
  }

  private static void require(boolean holds, String problem, JobView job) {
    if (!holds) {
      throw new AssertionError(problem + ": " + job);
    }
  }
}
