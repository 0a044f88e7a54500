package io.tidewater.log.life;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.life.Decision.Become;
import io.tidewater.log.life.Decision.TakePayload;
import io.tidewater.log.life.Edits.AtDispatcher;
import io.tidewater.log.life.JobEvent.Complete;
import io.tidewater.log.life.JobEvent.Extend;
import io.tidewater.log.life.JobEvent.Fail;
import io.tidewater.log.life.JobEvent.Release;
import io.tidewater.log.life.JobEvent.Replace;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.store.entry.Status;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that is edited every second, with a delay of two and a bound of ten. */
class EditsTest {
  private static final JobPolicy POLICY = new JobPolicy(List.of(), 1_000, 0, 0, 0, 0);
  private static final long DELAY = 2_000;
  private static final long BOUND = 10_000;

  private JobState job = Waiting.until(DELAY);
  private long editedAtMillis;

  private void edit(long nowMillis, AtDispatcher dispatched) {
    Edits edits = Edits.after(job, editedAtMillis, dispatched, nowMillis + DELAY, BOUND, nowMillis);
    var payload =
        new Job(
            "id",
            "q",
            "t",
            nowMillis,
            edits.bound(nowMillis + DELAY, BOUND, nowMillis),
            Map.of(),
            new byte[0]);
    editedAtMillis = nowMillis;
    apply(new Replace(payload, nowMillis, edits), nowMillis);
  }

  private void editEverySecond(long fromMillis, long throughMillis) {
    for (long now = fromMillis; now <= throughMillis; now += 1_000) {
      edit(now, AtDispatcher.NONE);
    }
  }

  private void apply(JobEvent event, long nowMillis) {
    Decision.Change change = Lifecycle.decide(job, event, POLICY, nowMillis).change();
    job =
        change instanceof TakePayload taken
            ? taken.state()
            : change instanceof Become next ? next.state() : job;
    job = Status.of(job).state();
  }

  private static Run runOf(@Nullable Long version) {
    return new Run(
        new LeaseToken(new JobKey(1, 1), 1, 1, 7, 0, null, version, null),
        true,
        false,
        false,
        true);
  }

  private long dueAtMillis() {
    return ((Waiting) job).dueAtMillis();
  }

  @Test
  void itFallsDueAtTheBoundOrAfterItsLastEdit() {
    editEverySecond(1_000, 5_000);
    assertThat(dueAtMillis()).isEqualTo(7_000);
    editEverySecond(6_000, 30_000);
    assertThat(dueAtMillis()).isEqualTo(BOUND);
  }

  @ParameterizedTest(name = "its lease is recorded first: {0}")
  @ValueSource(booleans = {true, false})
  void afterARunTheBoundCountsFromTheFirstEditThatItMissed(boolean isRecorded) {
    editEverySecond(1_000, 10_000);
    if (isRecorded) {
      apply(new Extend(runOf(10_000L), 5_000L, 5_000L, null, null), 10_100);
    }
    edit(10_200, AtDispatcher.NEWEST);
    edit(10_300, AtDispatcher.ANY);
    apply(new Complete(runOf(10_000L), true), 10_400);
    assertThat(dueAtMillis()).isEqualTo(12_300);

    editEverySecond(11_000, 20_000);
    assertThat(dueAtMillis()).isEqualTo(20_200);
  }

  @Test
  void anEditThatHasRunSinceItsWaitAtTheDispatcherBoundsNoLaterOne() {
    editEverySecond(1_000, 10_000);
    edit(10_200, AtDispatcher.NEWEST);

    edit(25_000, AtDispatcher.NEWEST);
    apply(new Complete(runOf(10_200L), true), 25_100);

    assertThat(dueAtMillis()).isEqualTo(27_000);
  }

  @Test
  void aWaitThatAnOlderRunAsksForDoesNotRestartTheBound() {
    apply(new Extend(runOf(null), 60_000L, 60_000L, null, null), 2_100);
    editEverySecond(3_000, 10_000);
    apply(new Fail(runOf(null), "busy", 100L, /* permanently= */ false), 10_500);
    editEverySecond(11_000, 20_000);

    assertThat(dueAtMillis()).isEqualTo(13_000);
  }

  @Test
  void aJobThatOnlyWaitedAtItsDispatcherStaysDue() {
    editEverySecond(1_000, 10_000);
    edit(10_200, AtDispatcher.NEWEST);
    apply(new Release(runOf(10_000L), 0, /* unseen= */ true), 10_300);

    assertThat(dueAtMillis()).isLessThanOrEqualTo(10_300);
  }
}
