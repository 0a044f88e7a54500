package io.tidewater.simulator.history;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.TypeName;
import io.tidewater.simulator.history.Linearizability.Operation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns the record of one ID in one queue into operations, and requires an order for them. */
final class IdAudit {
  private record Holder(TypeName name, @Nullable JobKey key) {}

  private final History history;
  private final List<Holder> holders = new ArrayList<>();
  private final List<Operation> operations = new ArrayList<>();

  private IdAudit(History history) {
    this.history = history;
  }

  static void check(History history, List<Submission> submissions) {
    String queue = submissions.getFirst().job.queue();
    String id = submissions.getFirst().job.id();
    IdAudit audit = new IdAudit(history);
    submissions.forEach(audit::addJobsOf);
    // A look-up does not show an ID that is only remembered.
    boolean remembered = submissions.getFirst().kind == Kind.REMEMBERED;
    history.sightingsOf(queue, id).stream()
        .filter(sighting -> sighting.name() != null || !remembered)
        .forEach(audit::addSighting);
    Check.DEDUP_LINEARIZABLE.require(
        Linearizability.holds(audit.operations),
        () -> "no order fits the history of ID " + id + " in " + queue + ": " + audit.operations);
  }

  private void addJobsOf(Submission submission) {
    long since = submission.calledAt;
    long by = submission.savedAt;
    for (JobStory story : submission.jobs.values()) {
      addJob(submission, story, since, Math.min(by, story.firstSeenAt));
      since = story.redrivableAt;
      by = History.NEVER;
    }
    // A job that nobody saw can have been cancelled or purged, and so can have held the ID.
    boolean refused = submission.answer != null && History.isRefusal(submission.answer);
    if (submission.jobs.isEmpty() && !refused) {
      addJob(submission, null, since, by);
    }
  }

  private void addJob(Submission submission, @Nullable JobStory story, long since, long by) {
    int holder = holders.size();
    holders.add(new Holder(submission.name(), story == null ? null : story.key));
    String name = story == null ? submission.toString() : story.toString();
    operations.add(new Operation("save " + name, since, by, Set.of(Linearizability.FREE), holder));
    long freeSince = history.removableAt(submission);
    long freeBy = History.NEVER;
    if (story != null) {
      long completable = story.completableAt;
      freeBy = story.cancelledBy;
      if (submission.kind != Kind.REMEMBERED) {
        freeBy = story.finishedBy;
      } else if (completable != History.NEVER) {
        long memory = Kind.REMEMBER_MILLIS * History.MILLI - history.clockToleranceNanos();
        completable += Math.max(0, memory);
      }
      freeSince = Math.min(freeSince, Math.min(completable, story.mortalAt));
    }
    if (freeSince != History.NEVER || freeBy != History.NEVER) {
      String what = "finish the job of submission " + submission.serial;
      operations.add(new Operation(what, freeSince, freeBy, Set.of(holder), Linearizability.FREE));
    }
  }

  private void addSighting(History.Sighting sighting) {
    Set<Integer> fitting = new HashSet<>();
    if (sighting.name() == null) {
      fitting.add(Linearizability.FREE);
    }
    for (int i = 0; i < holders.size(); i++) {
      Holder holder = holders.get(i);
      if (holder.name.equals(sighting.name())
          && (sighting.key() == null || sighting.key().equals(holder.key))) {
        fitting.add(i);
      }
    }
    String what = sighting.name() == null ? "seen free" : "seen held by " + sighting.name();
    operations.add(new Operation(what, sighting.from(), sighting.to(), fitting, null));
  }
}
