package io.tidewater.chaos.check;

import static io.tidewater.chaos.history.Promise.AVAILABLE;
import static io.tidewater.chaos.history.Promise.BOUNDS;
import static io.tidewater.chaos.history.Promise.DEDUP;
import static io.tidewater.chaos.history.Promise.INTACT;
import static io.tidewater.chaos.history.Promise.NOTHING_LOST;
import static io.tidewater.chaos.history.Promise.OLD_DISK;
import static io.tidewater.chaos.history.Promise.ONE_JOB_A_SEND;
import static io.tidewater.chaos.history.Promise.REFUSAL;
import static io.tidewater.chaos.history.Promise.STAYS_FINISHED;
import static io.tidewater.chaos.history.Promise.TRUE_ANSWERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.chaos.history.Event;
import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.Breach;
import io.tidewater.chaos.history.Event.Cancel;
import io.tidewater.chaos.history.Event.Copy;
import io.tidewater.chaos.history.Event.DeadLetter;
import io.tidewater.chaos.history.Event.Deletion;
import io.tidewater.chaos.history.Event.Fault;
import io.tidewater.chaos.history.Event.LookUp;
import io.tidewater.chaos.history.Event.Outage;
import io.tidewater.chaos.history.Event.Redrive;
import io.tidewater.chaos.history.Event.Refusing;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Usage;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;
import io.tidewater.chaos.history.Promise;
import io.tidewater.chaos.history.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each case is two histories that differ in one detail. One must pass, and the other must not. */
final class VerdictTest {
  record Case(Promise promise, String name, Consumer<Story> story) {
    @Override
    public String toString() {
      return name;
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("cases")
  void aBreachIsCaughtAndItsSoundTwinIsNot(Case each) {
    Story sound = new Story(false);
    Story broken = new Story(true);
    each.story().accept(sound);
    each.story().accept(broken);
    assertThat(sound.verdict().broken()).as(sound.verdict().report()).isEmpty();
    assertThat(broken.verdict().broken()).contains(each.promise());
  }

  @Test
  void aRuleWithNoCaseFailsTheRunUnlessItIsWaived() {
    Story story = new Story(false);
    Verdict verdict = story.verdict();
    assertThat(verdict.broken()).isEmpty();
    assertThat(verdict.passed()).isFalse();
    assertThat(verdict.unjudged()).contains(Promise.PAUSE_HOLDS).doesNotContain(Promise.REFUSAL);
    assertThat(story.verdict(Set.copyOf(verdict.unjudged())).passed()).isTrue();

    story.add(new Event.Fault("quota", List.of(), Story.at(0), Story.at(1)));
    assertThat(story.verdict().unjudged()).contains(Promise.REFUSAL);
  }

  @Test
  void everyPromiseHasACase() {
    assertThat(cases().map(Case::promise)).contains(Promise.values());
  }

  @Test
  void aHistoryIsReadBackAsWritten(@TempDir Path directory) throws IOException {
    Story story = new Story(true);
    cases().forEach(each -> each.story().accept(story));
    try (Recorder recorder = new Recorder(directory.resolve("history"))) {
      story.events.forEach(recorder::add);
    }
    assertThat(Recorder.read(List.of(directory.resolve("history")))).isEqualTo(story.events);
  }

  static Stream<Case> cases() {
    return Stream.of(
            jobs(),
            ids(),
            LeaseCases.all(),
            OrderCases.all(),
            FeatureCases.all(),
            TimeCases.all(),
            cluster())
        .flatMap(List::stream);
  }

  private static List<Case> jobs() {
    return List.of(
        new Case(
            NOTHING_LOST,
            "a saved job never runs",
            s -> s.send("a", 0, s.pick(Answer.UNKNOWN, Answer.SAVED))),
        new Case(
            NOTHING_LOST,
            "a duplicate of nothing",
            s -> s.send("a", 0, s.pick(Answer.UNKNOWN, Answer.DUPLICATE))),
        new Case(
            NOTHING_LOST,
            "a failed job never returns",
            s ->
                s.report(
                    s.lease(s.saved("a", 0), 1, 10),
                    s.pick(Action.COMPLETE, Action.FAIL),
                    20,
                    Status.OK)),
        new Case(
            NOTHING_LOST,
            "a dead letter vanishes",
            s -> {
              Copy job = s.saved("a", 0);
              s.report(s.lease(job, 1, 10), Action.FAIL_PERMANENTLY, 20, Status.OK);
              s.add(new DeadLetter(job, 1, false, s.pick(true, false), Story.at(30)));
            }),
        new Case(
            STAYS_FINISHED,
            "a deleted dead letter returns",
            s -> {
              Copy job = s.saved("a", 0);
              s.report(s.lease(job, 1, 10), Action.FAIL_PERMANENTLY, 20, Status.OK);
              s.add(new Deletion(job, s.pick(false, true), Story.at(30)));
              s.add(new DeadLetter(job, 1, false, true, Story.at(900)));
            }),
        new Case(NOTHING_LOST, "jobs are left over", s -> s.unfinished = s.pick(0, 1)),
        new Case(
            INTACT,
            "a payload changes",
            s -> {
              Copy job = s.saved("a", 0);
              s.finish(new Copy(job.id(), job.key(), job.send(), s.pick(job.digest(), -1L)), 1, 10);
            }),
        new Case(
            ONE_JOB_A_SEND,
            "a resend makes a second job",
            s -> {
              Copy job = s.saved("a", 0);
              s.fault(0, 100);
              s.finish(job, 1, 10);
              s.finish(s.pick(job, Story.rekeyed(job)), 1, 20);
            }),
        new Case(
            TRUE_ANSWERS,
            "a refused job runs",
            s -> s.finish(s.send("a", 0, s.pick(Answer.UNKNOWN, Answer.QUOTA)), 1, 10)),
        new Case(
            NOTHING_LOST,
            "two jobs vanish beside one cancellation with no answer",
            s -> {
              s.saved("a", 0);
              s.add(new Cancel("a", null, false, Story.at(10), Story.at(11)));
              Copy next = s.saved("a", 20);
              if (!s.broken) {
                s.finish(next, 1, 30);
              }
            }),
        new Case(
            TRUE_ANSWERS,
            "a cancellation denies its effect",
            s -> {
              Copy job = s.saved("a", 0);
              s.add(new Cancel("a", s.broken ? null : job, true, Story.at(10), Story.at(11)));
            }),
        new Case(
            STAYS_FINISHED,
            "a completed job runs again",
            s -> {
              Copy job = s.saved("a", 0);
              s.fault(0, 5_000);
              s.finish(job, 1, 10);
              s.finish(job, 1, s.pick(500, 3_000));
            }));
  }

  private static List<Case> ids() {
    return List.of(
        new Case(
            DEDUP,
            "two live jobs share an ID",
            s -> {
              s.finish(s.saved("a", 0), 1, 100);
              s.finish(s.saved("a", s.pick(200, 50)), 1, 300);
            }),
        new Case(
            DEDUP,
            "a duplicate of a finished job",
            s -> {
              s.finish(s.saved("a", 0), 1, 100);
              s.send("a", s.pick(50, 200), Answer.DUPLICATE);
            }),
        new Case(
            DEDUP,
            "a look-up misses a saved job",
            s -> {
              s.finish(s.saved("a", 0), 1, 100);
              s.add(new LookUp("a", null, Story.at(50), Story.at(s.pick(150, 60))));
            }),
        new Case(
            DEDUP,
            "a remembered ID is used again",
            s -> {
              s.kind = s.pick(Kind.PLAIN, Kind.REMEMBERED);
              s.finish(s.saved("a", 0), 1, 100);
              s.finish(s.saved("a", 200), 1, 300);
            }),
        new Case(
            DEDUP,
            "a redrive makes a second live job",
            s -> {
              Copy dead = s.saved("a", 0);
              s.report(s.lease(dead, 1, 10), Action.FAIL_PERMANENTLY, 20, Status.OK);
              s.finish(s.saved("a", 30), 1, s.pick(40, 200));
              s.add(new Redrive(dead, true, 1, Story.at(100), Story.at(110)));
              s.finish(Story.rekeyed(dead), 1, 300);
            }),
        new Case(
            DEDUP,
            "a repeat is refused at quota",
            s -> {
              s.add(new Fault(Fault.FULL_DISK, List.of(1, 2, 3), Story.at(0), Story.at(500)));
              s.finish(s.saved("a", 0), 1, 100);
              s.send("a", s.pick(200, 50), Answer.QUOTA);
            }));
  }

  private static List<Case> cluster() {
    return List.of(
        new Case(
            REFUSAL,
            "a refusal with room to spare",
            s -> {
              s.add(new Usage(1, 0, 8, 0, s.pick(2, 3) * Story.PAYLOAD_BYTES, 0));
              s.finish(s.saved("a", 0), 1, 100);
              s.send("b", 50, Answer.QUOTA);
            }),
        new Case(
            REFUSAL,
            "a refusal for another reason",
            s -> s.send("a", 0, s.pick(Answer.UNKNOWN, Answer.INVALID))),
        new Case(
            REFUSAL,
            "statistics make up a refusal",
            s -> {
              s.add(new Usage(1, 0, 8, 0, 1_000_000, 0));
              s.add(new Refusing(s.broken, Story.at(0), Story.at(1)));
            }),
        new Case(
            REFUSAL,
            "statistics hide refusals",
            s -> {
              s.add(new Fault(Fault.FULL_DISK, List.of(1, 2, 3), Story.at(0), Story.at(5_000)));
              for (int time = 0; time < 3_000; time += 100) {
                s.send("a" + time, time, Answer.QUOTA);
              }
              s.add(new Refusing(!s.broken, Story.at(2_000), Story.at(2_001)));
            }),
        new Case(
            Promise.DETOUR,
            "a job waits for a node that clients cannot reach",
            s -> {
              s.kind = Kind.PROBE;
              s.fault(Fault.UNREACHABLE, 0, 18_000);
              s.finish(s.saved("a", 100), 1, s.pick(12_000, 18_000));
            }),
        new Case(
            BOUNDS, "too much dispatch memory", s -> s.add(new Usage(1, s.pick(8, 9), 8, 0, 8, 0))),
        new Case(BOUNDS, "too much disk", s -> s.add(new Usage(1, 0, 8, s.pick(8, 9), 8, 0))),
        new Case(
            OLD_DISK,
            "an old majority serves",
            s -> {
              s.add(new Outage(Story.at(100), Story.at(5_000)));
              s.finish(s.saved("a", s.pick(5_000, 4_000)), 1, 6_000);
            }),
        new Case(
            AVAILABLE,
            "one faulty node fails a call",
            s -> {
              s.via = Via.JAVA;
              s.add(
                  new Fault("kill", s.pick(List.of(1, 2), List.of(1)), Story.at(0), Story.at(100)));
              s.send("a", 50, Answer.UNKNOWN);
            }),
        new Case(
            AVAILABLE,
            "a node stands still though nothing froze it",
            s -> {
              s.fault(s.pick(Fault.DEPOSED, "kill"), 0, 30_000);
              s.add(givenUp(Kind.EDITED, "this node has stood still"));
            }),
        new Case(
            AVAILABLE,
            "a frozen node refuses a plain enqueue",
            s -> {
              s.fault(Fault.DEPOSED, 0, 30_000);
              s.add(givenUp(s.pick(Kind.EDITED, Kind.PLAIN), "this node has stood still"));
            }),
        new Case(
            AVAILABLE,
            "a gateway gives up while another node is frozen",
            s -> {
              s.fault(Fault.DEPOSED, 0, 30_000);
              s.add(givenUp(Kind.EDITED, s.pick("this node has stood still", "no leader")));
            }),
        new Case(
            AVAILABLE,
            "a node stands still while only another is frozen",
            s -> {
              s.add(new Fault(Fault.DEPOSED, List.of(s.pick(1, 2)), Story.at(0), Story.at(30_000)));
              s.add(givenUp(Kind.EDITED, "this node has stood still"));
            }),
        new Case(
            AVAILABLE,
            "a node crashes",
            s -> s.add(s.pick(new Outage(0, 0), new Breach(AVAILABLE, "node 1 exited", 0)))));
  }

  private static Event givenUp(Kind kind, String message) {
    return new Event.Send(
        99,
        "a",
        "q",
        kind,
        Via.HTTP,
        0,
        1,
        99,
        Story.at(1_000),
        Story.at(17_000),
        Answer.UNKNOWN,
        message,
        1);
  }
}
