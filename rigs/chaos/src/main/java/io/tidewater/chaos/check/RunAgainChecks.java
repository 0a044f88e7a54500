package io.tidewater.chaos.check;

import static io.tidewater.chaos.check.Faults.SECOND;
import static io.tidewater.chaos.history.Promise.INTACT;
import static io.tidewater.chaos.history.Promise.NOTHING_EARLY;
import static io.tidewater.chaos.history.Promise.RUN_AGAIN;
import static io.tidewater.chaos.history.Promise.TRUE_ANSWERS;

import io.tidewater.chaos.check.History.Edited;
import io.tidewater.chaos.check.Job.Run;
import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.Delivery;
import io.tidewater.chaos.history.Event.Report;
import io.tidewater.chaos.history.Event.Send;
import io.tidewater.chaos.history.Promise;
import java.util.List;
import java.util.stream.Stream;

/** Checks IDs that were sent with {@code run_again}. A later send has a higher number. */
record RunAgainChecks(History history, Verdict verdict, Faults faults) {
  RunAgainChecks(History history, Verdict verdict) {
    this(history, verdict, history.faults);
  }

  void run() {
    for (Edited id : history.edited.values()) {
      List<Send> accepted = id.sends().stream().filter(send -> send.answer().isAccepted()).toList();
      if (!accepted.isEmpty()) {
        expect(
            RUN_AGAIN,
            id.runs().stream()
                .anyMatch(run ->
                    versionOf(run) >= accepted.getLast().send()
                        && run.confirmed(Action.COMPLETE).findAny().isPresent()),
            "the newest payload was never completed",
            id);
      }
      for (int i = 0; i < id.runs().size(); i++) {
        checkPayload(id, accepted, id.runs().get(i));
        if (i > 0) {
          checkOrder(id, id.runs().get(i - 1), id.runs().get(i));
        }
      }
    }
  }

  private void checkPayload(Edited id, List<Send> accepted, Run run) {
    Delivery delivery = run.delivery();
    Send send = history.sends.get(versionOf(run));
    expect(
        INTACT,
        send != null && id.sends().contains(send) && send.digest() == delivery.job().digest(),
        "a job differs from every payload that was sent for it",
        id);
    if (send == null) {
      return;
    }
    expect(
        TRUE_ANSWERS,
        send.answer().isAccepted() || send.answer() == Answer.UNKNOWN,
        "a refused payload ran",
        id);
    expect(
        NOTHING_EARLY,
        delivery.end() + faults.skew(send.start(), delivery.end())
            >= send.start() + 1_000 * send.delayMillis(),
        "a new payload ran before it was due",
        id);
    // As for a finished job, a copy that was relayed already has a second to be withdrawn.
    expect(
        RUN_AGAIN,
        accepted.stream()
            .noneMatch(newer ->
                newer.send() > send.send() && newer.end() + SECOND < faults.leasedAfter(delivery)),
        "a job started with a payload that had been replaced",
        id);
  }

  private void checkOrder(Edited id, Run earlier, Run later) {
    if (faults.isCalm(id.sends().getFirst().start(), later.delivery().end())) {
      expect(
          RUN_AGAIN,
          earlier.reports().stream()
              .mapToLong(Report::start)
              .anyMatch(end -> end <= later.delivery().end()),
          "a job ran again before its run had ended",
          id);
      expect(
          RUN_AGAIN,
          versionOf(later) > versionOf(earlier) && later.delivery().attempt() == 1,
          "a job ran again with no newer payload, or not from attempt 1",
          id);
    }
  }

  private static long versionOf(Run run) {
    return run.delivery().job().send();
  }

  private void expect(Promise promise, boolean holds, String breach, Edited id) {
    verdict.expect(
        promise,
        holds,
        breach,
        () ->
            Stream.of(
                    id.sends(),
                    id.runs(),
                    faults.during(
                        id.sends().getFirst().start(), id.sends().getLast().end() + 3 * SECOND))
                .flatMap(List::stream)
                .toList());
  }
}
