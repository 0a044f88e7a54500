package io.tidewater.log.life;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.tidewater.log.life.Decision.Become;
import io.tidewater.log.life.Decision.Change;
import io.tidewater.log.life.Decision.Exit;
import io.tidewater.log.life.Decision.Stay;
import io.tidewater.log.life.JobEvent.Complete;
import io.tidewater.log.life.JobEvent.Discard;
import io.tidewater.log.life.JobEvent.Lose;
import io.tidewater.log.life.JobEvent.OfRun;
import io.tidewater.log.life.JobEvent.Redrive;
import io.tidewater.log.life.JobState.Blocked;
import io.tidewater.log.life.JobState.Dead;
import io.tidewater.log.life.JobState.Ending;
import io.tidewater.log.life.JobState.Freed;
import io.tidewater.log.life.JobState.Leased;
import io.tidewater.log.life.JobState.Unfinished;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.life.JobState.Whole;
import io.tidewater.log.life.Lives.Step;
import io.tidewater.log.store.entry.Status;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView.Cause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LifecycleTest {
  private static final Path MANUAL = Path.of("../../docs/internals/lifecycle.md");

  @Test
  void theManualsDiagramHasEveryTransitionAndNoOther() throws IOException {
    Map<String, Set<String>> eventsByArrow = new TreeMap<>();
    Set<String> lines =
        new TreeSet<>(
            Set.of(
                "[*] --> Waiting",
                "[*] --> Blocked",
                "[*] --> Awaiting",
                "exit --> Owing",
                "Ending --> Owing",
                "Owing --> [*]"));
    for (Step step : steps(step -> !(step.event() instanceof Discard))) {
      Change change = step.decision().change();
      String target = step.after().isEmpty() ? "[*]" : nameOf(step.after().getFirst());
      if (change instanceof Exit && step.before() instanceof Whole) {
        lines.add("exit --> " + target);
        step.after().forEach(left -> lines.add("exit --> " + nameOf(left)));
        target = "exit";
      }
      if (!(change instanceof Stay)) {
        eventsByArrow
            .computeIfAbsent(nameOf(step.before()) + " --> " + target, _ -> new TreeSet<>())
            .add(nameOf(step.event()));
      }
    }
    eventsByArrow.forEach((arrow, events) -> lines.add(arrow + ": " + String.join(", ", events)));

    assertThat(Files.readAllLines(MANUAL))
        .filteredOn(line -> line.contains("-->"))
        .map(String::strip)
        .containsExactlyInAnyOrderElementsOf(lines);
  }

  /** Without this, the other tests would pass over a state or an event that was added later. */
  @Test
  void everyEventMeetsEveryState() {
    assertThat(
            Lives.STEPS.stream()
                .map(step -> nameOf(step.before()) + nameOf(step.event()))
                .distinct())
        .containsExactlyInAnyOrderElementsOf(
            kindsOf(JobState.class)
                .flatMap(state -> kindsOf(JobEvent.class).map(event -> state + event))
                .toList());
  }

  @Test
  void everyDecisionKeepsTheInvariantsAndIsTheSameEachTime() {
    for (Step step : Lives.STEPS) {
      Invariants.check(step.before(), step.decision().change());
      Decision again = step.decision();
      assertThat(step.decision()).isEqualTo(again);
    }
  }

  @Test
  void theInvariantsStopChangesThatNoEventMayMake() {
    Waiting waiting = Waiting.until(1);
    var leased =
        new Leased(
            new Lease(1, 9, null), Renewals.NONE, null, Past.NONE.charged(1), waiting.payload());
    var other = new Lease(2, 9, null);

    assertBreaks(Dead.of(waiting, Cause.EXPIRED, "", 1), new Become(waiting), "back to life");
    assertBreaks(new Ending(other), new Become(waiting), "back to life");
    assertBreaks(
        new Ending(other), new Become(new Ending(new Lease(2, 99, null))), "never renewed");
    assertBreaks(waiting, new Become(new Freed(9)), "through the exit");
    assertBreaks(waiting, new Become(waiting.with(waiting.payload().inRecord(7))), "its payload");
    assertBreaks(
        waiting,
        new Become(new Leased(other, Renewals.NONE, null, Past.NONE, leased.payload())),
        "charged");
    assertBreaks(
        leased,
        new Become(new Leased(other, Renewals.NONE, null, leased.past(), leased.payload())),
        "the next");
    assertBreaks(leased, new Become(Dead.of(leased, Cause.EXPIRED, "", 1)), "does not expire");
    assertBreaks(leased, new Exit(new Ending(other), null, null, null), "the lease that it had");
    assertBreaks(new Freed(9), new Exit(null, new Freed(9), null, null), "only a job");
  }

  private static void assertBreaks(JobState before, Change change, String invariant) {
    assertThatIllegalStateException()
        .isThrownBy(() -> Invariants.check(before, change))
        .withMessageContaining(invariant);
  }

  @Test
  void aJobThatLeavesUnderAnotherRunsLeaseKeepsThatSlot() {
    for (Step step :
        steps(step ->
            step.before() instanceof Whole job && job.lease() != null && leavesForGood(step))) {
      boolean byItsOwnRun =
          step.event() instanceof OfRun word && word.run().is(step.before().lease());
      assertThat(step.after().contains(new Ending(step.before().lease())))
          .as("%s", step)
          .isEqualTo(!byItsOwnRun);
    }
  }

  private static boolean leavesForGood(Step step) {
    return step.decision().change() instanceof Exit && !(step.event() instanceof Discard);
  }

  @Test
  void aLostJobIsNotDueBeforeItsRecordedLeaseEnds() {
    for (Step step :
        steps(step ->
            step.event() instanceof Lose
                && step.before() instanceof Leased
                && step.after().stream().anyMatch(Waiting.class::isInstance))) {
      assertThat(((Waiting) step.after().getFirst()).dueAtMillis())
          .as("%s", step)
          .isGreaterThanOrEqualTo(((Leased) step.before()).lease().endsAtMillis());
    }
  }

  @Test
  void aJobIsBackInItsPlaceOnlyOnceItIsDue() {
    for (Step step : steps(step -> step.before() instanceof Waiting job && job.isBackInPlace())) {
      assertThat(((Waiting) step.before()).dueAtMillis()).isLessThanOrEqualTo(step.nowMillis());
    }
  }

  /** A lease may be recorded only after an edit has given the job a delay. */
  @Test
  void itsPlaceNeverKeepsAJobWaitingPastItsDueTime() {
    for (Step step : steps(step -> step.before() instanceof Waiting)) {
      assertThat(Status.of(step.before()).atMillis())
          .isLessThanOrEqualTo(((Waiting) step.before()).dueAtMillis());
    }
  }

  /** {@code Settlement.tryComplete} counts on this. */
  @Test
  void theUsualCompletionAlwaysHasTheSameDecision() {
    assertThat(
            steps(step ->
                step.event() instanceof Complete completion
                    && completion.run().fromHolder()
                    && completion.run().mayBeOpen(step.before())
                    && step.before() instanceof Unfinished job
                    && job.payload().version() == null
                    && step.policy().rememberMillis() == 0))
        .map(Step::decision)
        .containsOnly(Decision.COMPLETED);
  }

  @Test
  void aSalvagedJobHoldsNoIdAndItsRedriveKeepsItsDueTime() {
    var job = new Job("id", "queue", "type", 1, 900, Map.of(), new byte[0]);
    Dead salvaged = Dead.of(Waiting.of(job), Cause.SALVAGED, "", 10);
    Dead displaced = Dead.of(Waiting.of(job), Cause.DISPLACED, "", 10);

    assertThat(salvaged.holdsIdUntilMillis(50)).isZero();
    assertThat(displaced.holdsIdUntilMillis(50)).isEqualTo(60);
    assertThat(dueAfterRedrive(salvaged, job, 20)).isEqualTo(900);
    assertThat(dueAfterRedrive(salvaged, job, 1_000)).isEqualTo(1_000);
    assertThat(dueAfterRedrive(displaced, job, 20)).isEqualTo(20);
  }

  private static long dueAfterRedrive(Dead dead, Job job, long nowMillis) {
    var policy = new JobPolicy(List.of(), 1, 0, 0, 0, 0);
    var exit = (Exit) Lifecycle.decide(dead, new Redrive(job), policy, nowMillis).change();
    return Objects.requireNonNull(exit.successor()).dueAtMillis();
  }

  @Test
  void everyStateIsReadAsItWasStored() {
    for (Step step : Lives.STEPS) {
      assertThat(Status.of(step.before()).state()).isEqualTo(step.before());
    }
  }

  @Test
  void soIsEveryJobsInClusterFormatFourButForADeadLettersLeaseAndAPlaceInLine() {
    for (Step step :
        steps(step ->
            step.before() instanceof Whole
                && !(step.before() instanceof Blocked)
                && !(step.before() instanceof Dead letter && letter.cause() == Cause.PARTS))) {
      JobState kept =
          switch (step.before()) {
            case Dead job -> job.under(null);
            case Leased job ->
                new Leased(
                    job.lease(),
                    job.renewals(),
                    job.rerunAtMillis(),
                    job.past().withPlace(null),
                    job.payload());
            case Waiting job ->
                new Waiting(
                    job.dueAtMillis(), job.hold(), job.past().withPlace(null), job.payload());
            case JobState other -> other;
          };
      assertThat(inFormatFour(Status.of(step.before())).state()).isEqualTo(kept);
    }
  }

  private static Status inFormatFour(Status status) {
    return new Status(
        status.kind(),
        status.attempts(),
        status.state() instanceof Waiting job ? job.dueAtMillis() : status.atMillis(),
        status.leaseId(),
        status.error(),
        status.sharedLosses(),
        status.expiresInMillis(),
        status.version(),
        status.fellDueAtMillis(),
        status.heldUntilMillis(),
        status.leaseMillis(),
        null,
        null,
        null,
        null,
        status.sequel(),
        status.renewals(),
        status.edits(),
        status.batchFacts(),
        status.forBackups());
  }

  private static List<Step> steps(Predicate<Step> test) {
    List<Step> steps = Lives.STEPS.stream().filter(test).toList();
    assertThat(steps).hasSizeGreaterThan(100);
    return steps;
  }

  private static String nameOf(Object value) {
    return value.getClass().getSimpleName();
  }

  private static Stream<String> kindsOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(LifecycleTest::kindsOf)
        : Stream.of(type.getSimpleName());
  }
}
