package io.tidewater.chaos.check;

import io.tidewater.chaos.history.Event;
import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.Copy;
import io.tidewater.chaos.history.Event.Delivery;
import io.tidewater.chaos.history.Event.Drained;
import io.tidewater.chaos.history.Event.Fault;
import io.tidewater.chaos.history.Event.Report;
import io.tidewater.chaos.history.Event.Send;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;
import io.tidewater.chaos.history.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Writes a small history. Times are in milliseconds, and each call takes one. */
final class Story {
  static final int PAYLOAD_BYTES = 100;

  final boolean broken;
  final List<Event> events = new ArrayList<>();
  String queue = "q";
  Kind kind = Kind.PLAIN;
  Via via = Via.HTTP;
  int dispatcher = 1;
  int worker;
  long delayMillis;
  long snoozeMillis;
  long unfinished;

  Story(boolean broken) {
    this.broken = broken;
    finish(saved("before", -60_000), 1, -59_000);
  }

  static long at(long millis) {
    return 1_000 * (100_000 + millis);
  }

  static Copy rekeyed(Copy job) {
    return new Copy(job.id(), job.key() + "'", job.send(), job.digest());
  }

  <T> T pick(T ifSound, T ifBroken) {
    return broken ? ifBroken : ifSound;
  }

  void add(Event event) {
    events.add(event);
  }

  Copy send(String id, long time, Answer answer) {
    long send = events.size();
    add(
        new Send(
            send,
            id,
            queue,
            kind,
            via,
            delayMillis,
            PAYLOAD_BYTES,
            send,
            at(time),
            at(time + 1),
            answer,
            "",
            null));
    return new Copy(id, "key" + send, send, send);
  }

  Copy saved(String id, long time) {
    return send(id, time, Answer.SAVED);
  }

  long lease(Copy job, int attempt, long time) {
    long delivery = events.size();
    add(
        new Delivery(
            delivery,
            job,
            attempt,
            via,
            dispatcher,
            worker,
            Kind.LEASE_MILLIS,
            at(time),
            at(time + 1)));
    return delivery;
  }

  void report(long delivery, Action action, long time, Status status) {
    long millis =
        action == Action.EXTEND
            ? Kind.LEASE_MILLIS
            : action == Action.RELEASE ? snoozeMillis : Kind.RETRY_MILLIS;
    add(new Report(delivery, action, millis, at(time), at(time + 1), status));
  }

  void finish(Copy job, int attempt, long time) {
    report(lease(job, attempt, time), Action.COMPLETE, time + 2, Status.OK);
  }

  Copy failedOnce() {
    Copy job = saved("a", 0);
    report(lease(job, 1, 10), Action.FAIL, 20, Status.OK);
    return job;
  }

  void fault(long start, long end) {
    fault("kill", start, end);
  }

  void fault(String kind, long start, long end) {
    add(new Fault(kind, List.of(1), at(start), at(end)));
  }

  Verdict verdict() {
    return verdict(Set.of());
  }

  Verdict verdict(Set<Promise> waived) {
    List<Event> whole = new ArrayList<>(events);
    whole.add(new Drained(unfinished, at(60_000)));
    return Verdict.of(whole, Duration.ZERO, waived);
  }
}
