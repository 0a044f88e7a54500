package io.tidewater.chaos.check;

import static io.tidewater.chaos.check.Story.at;
import static io.tidewater.chaos.history.Promise.INTACT;
import static io.tidewater.chaos.history.Promise.NOTHING_LOST;
import static io.tidewater.chaos.history.Promise.ORDER;
import static io.tidewater.chaos.history.Promise.PROMPT;

import io.tidewater.chaos.check.VerdictTest.Case;
import io.tidewater.chaos.history.Event.KeyedCancel;
import io.tidewater.chaos.history.Event.KeyedRun;
import io.tidewater.chaos.history.Event.KeyedSend;
import io.tidewater.chaos.history.Event.Via;
import java.util.List;

/** Pairs of histories for order keys. */
final class OrderCases {
  private OrderCases() {}

  static List<Case> all() {
    return List.of(
        new Case(
            ORDER,
            "a job overtakes a retry",
            s -> {
              sendInTurn(s, 2, 1);
              run(s, 1, 100, 110, false);
              run(s, 1, 300, 310, true);
              run(s, 2, s.pick(320, 200), s.pick(330, 210), true);
            }),
        new Case(
            ORDER,
            "a completed job runs again after its successor",
            s -> {
              sendInTurn(s, 2, 1);
              run(s, 1, 100, 110, true);
              s.fault(105, 150);
              run(s, 1, s.pick(200, 400), s.pick(210, 410), true);
              run(s, 2, 300, 310, true);
            }),
        new Case(
            ORDER,
            "one job more than the concurrency starts",
            s -> {
              sendInTurn(s, 3, 2);
              run(s, 1, 100, 500, true);
              run(s, 2, 90, 200, true);
              run(s, 3, s.pick(210, 190), 300, true);
            }),
        new Case(
            ORDER,
            "a cancel frees the key of a job that still runs",
            s -> {
              sendInTurn(s, 2, 1);
              run(s, 1, 100, 500, true);
              s.add(new KeyedCancel(1, at(200)));
              run(s, 2, s.pick(510, 300), 600, true);
            }),
        new Case(
            ORDER,
            "sequences and runs agree, but not with the order of saving",
            s -> {
              send(s, 1, s.pick(0, 20), 1);
              send(s, 2, 10, 1);
              run(s, 1, 100, 110, true);
              run(s, 2, 120, 130, true);
            }),
        new Case(
            NOTHING_LOST,
            "a key stays blocked",
            s -> {
              sendInTurn(s, s.pick(1, 2), 1);
              run(s, 1, 100, 110, true);
            }),
        new Case(
            INTACT,
            "a job loses its tenant",
            s -> {
              sendInTurn(s, 1, 1);
              s.add(new KeyedRun(1, 1, !s.broken, Via.HTTP, at(90), at(100), at(110), true));
            }),
        new Case(
            PROMPT,
            "a turn comes late",
            s -> {
              sendInTurn(s, 2, 1);
              run(s, 1, 100, 110, true);
              run(s, 2, s.pick(1_000, 1_200), 1_300, true);
            }),
        new Case(
            PROMPT,
            "a fault holds a key for much longer than a lease",
            s -> {
              sendInTurn(s, 2, 1);
              run(s, 1, 100, 110, true);
              s.fault(115, 3_000);
              run(s, 2, s.pick(12_000, 15_000), 15_100, true);
            }));
  }

  private static void sendInTurn(Story story, int jobs, int concurrency) {
    for (int job = 1; job <= jobs; job++) {
      send(story, job, 10L * job, concurrency);
    }
  }

  private static void send(Story story, long job, long time, int concurrency) {
    story.add(new KeyedSend(job, "q", "k", concurrency, false, at(time), at(time + 1), true));
  }

  /** A job's number is its sequence too. */
  private static void run(Story story, long job, long from, long to, boolean finishes) {
    story.add(new KeyedRun(job, job, true, Via.HTTP, at(from - 1), at(from), at(to), finishes));
  }
}
