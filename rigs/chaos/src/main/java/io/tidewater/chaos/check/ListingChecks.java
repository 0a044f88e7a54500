package io.tidewater.chaos.check;

import static io.tidewater.chaos.history.Promise.LISTING;
import static java.util.stream.Collectors.groupingBy;

import io.tidewater.chaos.history.Event.Listed;
import io.tidewater.chaos.history.Event.Send;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that paging through waiting jobs shows each once, through any fault. */
record ListingChecks(History history, Verdict verdict) {
  void run() {
    Map<List<?>, List<Job>> byType =
        history.jobs.values().stream()
            .collect(groupingBy(job -> List.of(job.send.queue(), job.send.kind())));
    for (Listed listing : history.all(Listed.class)) {
      Set<Long> rest = new HashSet<>();
      List<Long> twice = listing.sends().stream().filter(send -> !rest.add(send)).toList();
      expect(listing, twice.isEmpty(), "a listing showed a job twice", twice);
      for (Job job : byType.getOrDefault(List.of(listing.queue(), listing.kind()), List.of())) {
        Send send = job.send;
        boolean shown = rest.remove(send.send());
        if (job.finishedBy() < listing.start()) {
          expect(listing, !shown, "a listing showed a job that had finished", send);
        } else if (send.answer().isAccepted()
            && send.end() < listing.start()
            && job.runs.stream().allMatch(run -> run.delivery().start() > listing.end())) {
          expect(listing, shown, "a listing lacked a job that waited throughout", send);
        }
      }
      expect(listing, rest.isEmpty(), "a listing showed jobs that its type never had", rest);
    }
  }

  private void expect(Listed listing, boolean holds, String breach, Object evidence) {
    verdict.expect(
        LISTING,
        holds,
        breach,
        () ->
            List.of(
                "%s from %d to %d".formatted(listing.queue(), listing.start(), listing.end()),
                evidence,
                history.faults.during(listing.start(), listing.end())));
  }
}
