package io.tidewater.chaos.check;

import static io.tidewater.chaos.check.Faults.SECOND;
import static io.tidewater.chaos.history.Promise.LIMITS_HOLD;
import static io.tidewater.chaos.history.Promise.PAUSE_HOLDS;
import static java.util.stream.Collectors.groupingBy;

import io.tidewater.chaos.check.Job.Run;
import io.tidewater.chaos.history.Event.Delivery;
import io.tidewater.chaos.history.Event.Limit;
import io.tidewater.chaos.history.Event.Paused;
import io.tidewater.chaos.history.Event.Report;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Checks that a type's jobs start only as its policy allows. */
record PolicyChecks(History history, Verdict verdict, Faults faults) {

  /** Nodes count in milliseconds. */
  private static final long ROUNDING = SECOND / 200;

  private record Type(String queue, Kind kind) {}

  PolicyChecks(History history, Verdict verdict) {
    this(history, verdict, history.faults);
  }

  void run() {
    Map<Type, List<Job>> byType =
        history.jobs.values().stream()
            .collect(groupingBy(job -> new Type(job.send.queue(), job.send.kind())));
    for (Paused pause : history.all(Paused.class)) {
      checkPause(pause, byType.getOrDefault(new Type(pause.queue(), pause.kind()), List.of()));
    }
    for (Limit limit : history.all(Limit.class)) {
      List<Job> jobs =
          limit.kinds().stream()
              .flatMap(
                  kind -> byType.getOrDefault(new Type(limit.queue(), kind), List.of()).stream())
              .toList();
      List<Run> runs =
          jobs.stream()
              .flatMap(job -> job.runs.stream())
              .sorted(Comparator.comparingLong(run -> run.delivery().end()))
              .toList();
      if (limit.concurrency() > 0) {
        checkConcurrency(limit, runs);
      }
      if (limit.ratePerSecond() > 0) {
        checkRate(limit, runs.stream().map(Run::delivery).toList());
        checkEachSecond(limit, jobs);
      }
    }
  }

  private void checkPause(Paused pause, List<Job> jobs) {
    // A node that was cut off when the policy changed cannot know of it.
    long known = faults.firstCalmSecond(pause.start());
    for (Job job : jobs) {
      for (Run run : job.runs) {
        if (known < pause.end()
            && job.send.start() < pause.end()
            && faults.leasedAfter(run.delivery()) > known + SECOND) {
          verdict.expect(
              PAUSE_HOLDS,
              run.delivery().end() >= pause.end(),
              "a job of a paused type ran",
              () -> List.of(pause, job.send, run.delivery()));
        }
      }
    }
  }

  private void checkConcurrency(Limit limit, List<Run> runs) {
    List<Run> running = new ArrayList<>();
    for (Run run : runs) {
      running.add(run);
      running.removeIf(each -> heldUntil(each) <= run.delivery().end());
      verdict.expect(
          LIMITS_HOLD,
          running.size() <= limit.concurrency(),
          "more jobs ran at once than their limit",
          () -> List.of(limit, running));
    }
  }

  private long heldUntil(Run run) {
    long expiry = faults.leasedAfter(run.delivery()) + 1_000 * run.delivery().leaseMillis();
    return run.reports().stream().mapToLong(Report::start).reduce(expiry, Math::min);
  }

  /** Counts only starts that are sure to lie within one second, however late they arrived. */
  private void checkEachSecond(Limit limit, List<Job> jobs) {
    record Start(long after, Delivery delivery) {}
    List<Start> starts = new ArrayList<>();
    for (Job job : jobs) {
      for (Run run : job.runs) {
        Delivery delivery = run.delivery();
        starts.add(
            new Start(
                delivery.via() == Via.WORKER ? job.send.start() : delivery.start(), delivery));
      }
    }
    starts.sort(Comparator.comparingLong(start -> start.delivery().end()));
    List<Start> within = new ArrayList<>();
    for (Start start : starts) {
      long until = start.delivery().end();
      long since = until - SECOND + ROUNDING;
      within.add(start);
      within.removeIf(each -> each.after() < since);
      if (faults.isCalm(since, until)) {
        verdict.expect(
            LIMITS_HOLD,
            within.size() <= limit.ratePerSecond(),
            "a second had more starts than their rate",
            () -> List.of(limit, within));
      }
    }
  }

  /** Of three seconds' starts, a fifth of one second's may be early, and one for each lost node. */
  private void checkRate(Limit limit, List<Delivery> starts) {
    int count = 3 * limit.ratePerSecond();
    for (int end = count; end <= starts.size(); end++) {
      List<Delivery> window = starts.subList(end - count, end);
      long since = window.stream().mapToLong(faults::leasedAfter).min().orElseThrow();
      long until = window.getLast().end();
      int lost = faults.during(since, until).stream().mapToInt(fault -> fault.nodes().size()).sum();
      double gaps = count - 1 - limit.ratePerSecond() / 5.0 - lost;
      verdict.expect(
          LIMITS_HOLD,
          until - since >= Math.max(2, gaps / limit.ratePerSecond()) * SECOND,
          "jobs started faster than their rate",
          () -> List.of(limit, window.getFirst(), window.getLast()));
    }
  }
}
