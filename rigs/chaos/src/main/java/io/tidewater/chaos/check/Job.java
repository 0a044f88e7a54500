package io.tidewater.chaos.check;

import io.tidewater.chaos.history.Event;
import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Cancel;
import io.tidewater.chaos.history.Event.DeadLetter;
import io.tidewater.chaos.history.Event.Deletion;
import io.tidewater.chaos.history.Event.Delivery;
import io.tidewater.chaos.history.Event.Report;
import io.tidewater.chaos.history.Event.SeenLeased;
import io.tidewater.chaos.history.Event.Send;
import io.tidewater.chaos.history.Event.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What clients saw of one key. */
final class Job {
  static final long NEVER = Long.MAX_VALUE;

  /** One lease, and what its holder said. */
  record Run(Delivery delivery, List<Report> reports) {
    Stream<Report> said(Action... actions) {
      List<Action> wanted = List.of(actions);
      return reports.stream().filter(report -> wanted.contains(report.action()));
    }

    Stream<Report> confirmed(Action... actions) {
      return said(actions).filter(report -> report.status() == Status.OK);
    }

    /** The latest that the lease can have run out. */
    long endsBy() {
      return endsBy(NEVER);
    }

    /** The same, by the extensions that were asked for before that time. */
    long endsBy(long askedBefore) {
      return said(Action.EXTEND)
          .filter(report -> report.status() != Status.STALE && report.start() < askedBefore)
          .mapToLong(report -> report.end() + 1_000 * report.millis())
          .reduce(delivery.end() + 1_000 * delivery.leaseMillis(), Math::max);
    }

    /** When the holder began to give the job back. */
    long givenUpAt() {
      return said(Action.FAIL, Action.FAIL_PERMANENTLY, Action.RELEASE)
          .mapToLong(Report::start)
          .min()
          .orElse(NEVER);
    }
  }

  final String key;
  final Send send;

  /** In order of arrival. */
  final List<Run> runs = new ArrayList<>();

  final List<Cancel> cancels = new ArrayList<>();
  final List<DeadLetter> deaths = new ArrayList<>();
  final List<SeenLeased> seenLeased = new ArrayList<>();
  final List<Deletion> deletions = new ArrayList<>();
  private long firstSeen = NEVER;

  Job(String key, Send send) {
    this.key = key;
    this.send = send;
  }

  void seenAt(long time) {
    firstSeen = Math.min(firstSeen, time);
  }

  long firstSeen() {
    return firstSeen;
  }

  Stream<Report> said(Action... actions) {
    return runs.stream().flatMap(run -> run.said(actions));
  }

  /** By when a completion or a cancellation was confirmed. */
  long removedBy() {
    return Math.min(
        runs.stream()
            .flatMap(run -> run.confirmed(Action.COMPLETE))
            .mapToLong(Report::end)
            .min()
            .orElse(NEVER),
        cancels.stream().mapToLong(Cancel::end).min().orElse(NEVER));
  }

  /** By when it was surely finished. */
  long finishedBy() {
    long failed = lastFailures().mapToLong(Report::end).min().orElse(NEVER);
    long seenDead = deaths.stream().mapToLong(DeadLetter::time).min().orElse(NEVER);
    return Math.min(removedBy(), Math.min(failed, seenDead));
  }

  /** Before when it cannot have been finished. */
  long finishedAfter(History.Id id) {
    long reported =
        Stream.concat(said(Action.COMPLETE, Action.FAIL_PERMANENTLY), lastFailures())
            .mapToLong(Report::start)
            .min()
            .orElse(NEVER);
    long cancelled =
        id.cancels.stream()
            .filter(cancel -> !cancel.answered() || cancels.contains(cancel))
            .mapToLong(Cancel::start)
            .min()
            .orElse(NEVER);
    // A last lease can expire unseen, if its reply was lost.
    boolean expired = !deaths.isEmpty() && lastFailures().findAny().isEmpty();
    return expired ? send.start() : Math.min(reported, cancelled);
  }

  boolean isDeadAtEnd() {
    return deaths.stream().anyMatch(DeadLetter::atEnd);
  }

  List<Event> events() {
    List<Event> events = new ArrayList<>();
    for (Run run : runs) {
      events.add(run.delivery());
      events.addAll(run.reports());
    }
    events.addAll(seenLeased);
    events.addAll(deaths);
    events.addAll(deletions);
    return events;
  }

  private Stream<Report> lastFailures() {
    return runs.stream()
        .flatMap(run ->
            run.delivery().attempt() >= send.kind().attemptsMax()
                    && run.delivery().via() != Event.Via.SQS
                ? run.confirmed(Action.FAIL, Action.FAIL_PERMANENTLY)
                : run.confirmed(Action.FAIL_PERMANENTLY));
  }
}
