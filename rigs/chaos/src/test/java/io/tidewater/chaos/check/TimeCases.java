package io.tidewater.chaos.check;

import static io.tidewater.chaos.history.Promise.DETOUR;
import static io.tidewater.chaos.history.Promise.NOTHING_EARLY;
import static io.tidewater.chaos.history.Promise.ONE_CLOCK;
import static io.tidewater.chaos.history.Promise.PROMPT;
import static io.tidewater.chaos.history.Promise.TRUE_ANSWERS;

import io.tidewater.chaos.check.VerdictTest.Case;
import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.Copy;
import io.tidewater.chaos.history.Event.Fault;
import io.tidewater.chaos.history.Event.SeenLeased;
import io.tidewater.chaos.history.Event.Send;
import io.tidewater.chaos.history.Event.Stamp;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Tick;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;
import java.util.List;

/** Pairs of histories for clocks that drift, and for jobs that wait. */
final class TimeCases {
  private TimeCases() {}

  static List<Case> all() {
    return List.of(
        new Case(
            TRUE_ANSWERS,
            "a lease is short by more than the clocks differ",
            s -> {
              stamp(s, 0, s.pick(-120, -20));
              Copy job = s.saved("a", 0);
              s.report(s.lease(job, 1, 10), Action.COMPLETE, 3_000, Status.OK);
              s.add(new SeenLeased(job, Story.at(7_890), Story.at(1_300), Story.at(1_301)));
            }),
        new Case(
            NOTHING_EARLY,
            "a clock that is behind does not hide an early tick",
            s -> {
              stamp(s, 0, -120);
              s.add(new Tick(Story.at(1_000), "key", Story.at(s.pick(1_120, 1_050))));
            }),
        new Case(
            ONE_CLOCK,
            "cluster time jumps",
            s -> {
              stamp(s, 0, 100);
              stamp(s, 50, s.pick(100, 110));
            }),
        new Case(
            ONE_CLOCK, "cluster time follows a wrong clock", s -> stamp(s, 0, s.pick(240, 260))),
        new Case(
            PROMPT,
            "a job waits for no reason",
            s -> {
              s.kind = Kind.PROBE;
              s.finish(s.saved("a", 0), 1, s.pick(990, 1_010));
            }),
        new Case(
            PROMPT,
            "a queue stands still after a fault",
            s -> {
              s.kind = Kind.PROBE;
              s.fault(0, 100);
              for (int i = 0; i < 100; i++) {
                s.finish(s.saved("held" + i, 50), 1, s.pick(2_500, 3_400));
              }
              s.finish(s.saved("b", 2_000), 1, 3_500);
            }),
        new Case(
            PROMPT,
            "a worker takes too long to notice a power cut",
            s -> {
              s.kind = Kind.PROBE;
              s.fault(Fault.POWER, 0, 100);
              s.finish(s.saved("a", s.pick(9_900, 10_100)), 1, 12_000);
            }),
        new Case(
            DETOUR,
            "an enqueue waits for a node that resets its client's connections",
            s -> {
              s.fault(Fault.RESET, 0, 18_000);
              long start = Story.at(10_000);
              long end = Story.at(s.pick(15_000, 17_000));
              s.add(
                  new Send(
                      -1,
                      "a",
                      "q",
                      Kind.PROBE,
                      Via.JAVA,
                      0,
                      0,
                      0,
                      start,
                      end,
                      Answer.SAVED,
                      "",
                      null));
              s.finish(new Copy("a", "key", -1, 0), 1, 17_100);
            }));
  }

  private static void stamp(Story s, long time, long aheadMillis) {
    Copy job = s.saved("stamped" + time, time);
    s.add(new Stamp(job.send(), Story.at(time + aheadMillis)));
    s.finish(job, 1, time + 5);
  }
}
