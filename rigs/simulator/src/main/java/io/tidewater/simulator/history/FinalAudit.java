package io.tidewater.simulator.history;

import io.tidewater.protocol.JobKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The checks that need the whole record, once the cluster says that nothing is unfinished. */
public final class FinalAudit {
  private FinalAudit() {}

  /** {@code deadKeys} is the cluster's full list of dead letters. */
  public static void check(History history, Set<JobKey> deadKeys) {
    Map<List<String>, List<Submission>> byId = new LinkedHashMap<>();
    for (Submission submission : history.submissions()) {
      if (submission.kind == Kind.EDITED) {
        history.edits.checkAtEnd(submission);
        continue;
      }
      checkAccountedFor(history, submission, deadKeys);
      if (!submission.job.id().isEmpty()) {
        byId.computeIfAbsent(
                List.of(submission.job.queue(), submission.job.id()), _ -> new ArrayList<>())
            .add(submission);
      }
    }
    byId.values().forEach(submissions -> IdAudit.check(history, submissions));
  }

  private static void checkAccountedFor(
      History history, Submission submission, Set<JobKey> deadKeys) {
    if (submission.answer != null && History.isRefusal(submission.answer)) {
      Check.REFUSED_JOB_NOT_SAVED.require(
          !submission.isKnownSaved(), () -> submission + " made " + submission.jobs.values());
    }
    if (!submission.isKnownSaved() || history.removableAt(submission) != History.NEVER) {
      return;
    }
    Check.NO_SAVED_JOB_LOST.require(!submission.jobs.isEmpty(), () -> "never seen: " + submission);
    JobStory last = submission.jobs.lastEntry().getValue();
    Check.NO_SAVED_JOB_LOST.require(
        last.completableAt != History.NEVER || deadKeys.contains(last.key) || last.deletable,
        () -> "neither completed nor dead: " + last);
    for (JobStory redriven : submission.jobs.headMap(last.key.sequence()).values()) {
      Check.DEAD_LETTERS_EXACT.require(
          !deadKeys.contains(redriven.key), () -> "redriven, and still dead: " + redriven);
    }
  }
}
