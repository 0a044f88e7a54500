package io.tidewater.chaos.check;

import static io.tidewater.chaos.history.Promise.NOTHING_EARLY;
import static io.tidewater.chaos.history.Promise.ONE_JOB_A_TICK;
import static java.util.stream.Collectors.groupingBy;

import io.tidewater.chaos.history.Event.Scheduled;
import io.tidewater.chaos.history.Event.Tick;
import java.util.List;
import java.util.Map;

/** Checks that a schedule makes one job for each tick, and none before its time. */
record TickChecks(History history, Verdict verdict) {
  void run() {
    Map<Long, List<Tick>> byDue = history.all(Tick.class).stream().collect(groupingBy(Tick::due));
    for (Scheduled span : history.all(Scheduled.class)) {
      span.ticks()
          .forEach(due ->
              verdict.expect(
                  ONE_JOB_A_TICK,
                  byDue.containsKey(due),
                  "a tick made no job",
                  () -> List.of(span, due)));
    }
    for (List<Tick> runs : byDue.values()) {
      Tick first = runs.getFirst();
      verdict.expect(
          ONE_JOB_A_TICK,
          runs.stream().allMatch(run -> run.key().equals(first.key())),
          "a tick made two jobs",
          () -> runs);
      long due = history.clocks.toClients(first.due(), first.time());
      verdict.expect(
          NOTHING_EARLY,
          first.time() + history.faults.skew(first.time(), due) >= due,
          "a tick's job ran before the tick",
          () -> runs);
    }
  }
}
