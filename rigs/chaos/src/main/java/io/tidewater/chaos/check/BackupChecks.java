package io.tidewater.chaos.check;

import static io.tidewater.chaos.history.Promise.BACKUP;
import static io.tidewater.chaos.history.Promise.INTACT;
import static java.util.stream.Collectors.toSet;

import io.tidewater.chaos.history.Event.Copy;
import io.tidewater.chaos.history.Event.Restored;
import io.tidewater.chaos.history.Event.Send;
import java.util.List;
import java.util.Set;

/** Checks what a backup gave a new cluster. Keys change in a restore, so payloads name the jobs. */
record BackupChecks(History history, Verdict verdict) {
  void run() {
    for (Restored restored : history.all(Restored.class)) {
      for (Copy copy : restored.jobs()) {
        Send send = history.sends.get(copy.send());
        verdict.expect(
            INTACT,
            send != null && send.id().equals(copy.id()) && send.digest() == copy.digest(),
            "a restored job differs from what was sent",
            () -> List.of(copy, String.valueOf(send)));
      }
      Set<Long> held = restored.jobs().stream().map(Copy::send).collect(toSet());
      for (History.Id id : history.ids.values()) {
        id.sends.forEach(send -> check(restored, id, send, held.contains(send.send())));
      }
    }
  }

  private void check(Restored backup, History.Id id, Send send, boolean isHeld) {
    List<Job> jobs = id.jobsOf(send);
    if (jobs.isEmpty() || !send.answer().isAccepted() || send.end() >= backup.start()) {
      return;
    }
    // A send has a second job only if the first was redriven, so the last one tells.
    Job last = jobs.getLast();
    if (last.removedBy() < backup.start()) {
      verdict.expect(BACKUP, !isHeld, "a backup held a job that had finished before it began", id);
    } else if (last.isDeadAtEnd() || last.finishedAfter(id) > backup.end()) {
      verdict.expect(BACKUP, isHeld, "a backup lacked a job that was there throughout", id);
    }
  }
}
