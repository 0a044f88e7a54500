package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restored or salvaged job meets others with its ID, and none is dropped. */
class MergeTest {
  private final ShardUser source = new ShardUser();
  private final ShardUser target = new ShardUser();

  private static void waitASecond(ShardUser... users) {
    for (ShardUser user : users) {
      user.cluster.world.runFor(1_000);
    }
  }

  private void bring(boolean salvaged, JobView... jobs) {
    if (salvaged) {
      target.salvage(jobs);
    } else {
      target.restore(List.of(jobs));
    }
  }

  private JobView[] backUp() {
    return source.sweep(Operation.EXPORT, ALL).toArray(JobView[]::new);
  }

  @ParameterizedTest(name = "salvaged: {0}, the later is here: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void theEarlierOfTwoUnfinishedJobsBecomesADeadLetter(boolean salvaged, boolean laterIsHere) {
    (laterIsHere ? source : target).enqueue("doc", "earlier");
    waitASecond(source, target);
    (laterIsHere ? target : source).enqueue("doc", "later");

    bring(salvaged, backUp());
    bring(salvaged, backUp());

    assertThat(target.contents()).containsExactlyInAnyOrder("earlier DEAD", "later WAITING");
    assertThat(target.sweep(Operation.LIST_DEAD, ALL).getFirst().lastError())
        .contains("a later job with this ID");
  }

  private static void killAndRedrive(ShardUser user) {
    user.run("doc", Action.FAIL_PERMANENTLY);
    user.sweep(Operation.REDRIVE, ALL);
  }

  @ParameterizedTest(name = "salvaged: {0}, the later comes first: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aJobIsOneJobHoweverOftenItIsRedriven(boolean salvaged, boolean laterFirst) {
    List<JobView> stages = new ArrayList<>();
    source.enqueue("doc", "only");
    stages.addAll(List.of(backUp()));
    killAndRedrive(source);
    source.run("doc", Action.FAIL_PERMANENTLY);
    stages.addAll(List.of(backUp()));
    source.sweep(Operation.REDRIVE, ALL);
    killAndRedrive(source);
    stages.addAll(List.of(backUp()));

    bring(salvaged, (laterFirst ? stages.reversed() : stages).toArray(JobView[]::new));

    assertThat(target.contents()).containsExactly("only WAITING");
  }

  @Test
  void aRedrivenJobTakesThePlaceOfNoOtherPayload() {
    source.enqueue("doc", "first");
    bring(false, backUp());
    waitASecond(target);
    target.edit("doc", "edited", 0);
    source.cluster.world.runFor(10_000);
    killAndRedrive(source);

    bring(false, backUp());

    assertThat(target.contents()).containsExactlyInAnyOrder("edited DEAD", "first WAITING");
  }

  @ParameterizedTest(name = "replaced: {0}")
  @ValueSource(booleans = {false, true})
  void aJobKeepsItsDeadline(boolean replaced) {
    NewJob expiring = new NewJob("doc", "q", "rare", 0, 0, Map.of(), new byte[1]);
    source.cluster.enqueue(expiring.withOptions(replaced ? 0 : 20_000, false));
    LeaseToken lease = source.lease("doc");
    if (replaced) {
      source.report(lease, Action.EXTEND, 60_000);
      source.cluster.enqueue(expiring.withOptions(20_000, true));
    } else {
      source.record(lease, 60_000);
    }
    List.of(source, target).forEach(user -> user.cluster.world.runFor(12_000));
    source.report(lease, replaced ? Action.COMPLETE : Action.RELEASE, 0);

    bring(false, backUp());
    target.cluster.world.runFor(3_000);
    assertThat(target.show("doc").state()).isNotEqualTo(JobView.State.DEAD);
    target.cluster.world.runFor(9_000);
    assertThat(target.show("doc").lastError()).startsWith("expired");
  }

  @ParameterizedTest(name = "given back: {0}")
  @ValueSource(booleans = {false, true})
  void aJobThatAWorkerHadBegunDoesNotExpire(boolean givenBack) {
    source.cluster.enqueue(ShardUser.job("doc", "begun", 0).withOptions(5_000, false));
    LeaseToken lease = source.lease("doc");
    source.report(lease, Action.EXTEND, 2_000);
    if (givenBack) {
      source.report(lease, Action.RELEASE, 0);
    }

    bring(false, backUp());
    target.cluster.world.runFor(30_000);

    assertThat(target.contents()).containsExactly("begun WAITING");
  }

  @Test
  void aRestoreKeepsTheMarkOfABegunJobAsItIs() {
    source.cluster.enqueue(ShardUser.job("doc", "begun", 0).withOptions(5_000, false));
    LeaseToken lease = source.lease("doc");
    source.report(lease, Action.EXTEND, 2_000);
    source.report(lease, Action.RELEASE, 0);
    JobView[] backup = backUp();

    bring(false, backup);

    assertThat(target.sweep(Operation.EXPORT, ALL).getFirst().expiresFromMillis())
        .isEqualTo(backup[0].expiresFromMillis());
  }

  @Test
  void aRememberedIdEndsNoJob() {
    source.cluster.rememberRareIdsFor(HOUR);
    target.enqueue("doc", "waits");
    waitASecond(source);
    source.enqueue("doc", "completed");
    source.run("doc", Action.COMPLETE);

    bring(false, backUp());

    assertThat(target.contents()).containsExactly("waits WAITING");
  }

  @Test
  void aJobIsNotDroppedForALaterOneThatHasFinished() {
    target.cluster.rememberRareIdsFor(HOUR);
    source.enqueue("completed", "a");
    source.enqueue("dead", "b");
    waitASecond(target);
    target.enqueue("completed", "c");
    target.run("completed", Action.COMPLETE);
    target.enqueue("dead", "d");
    target.run("dead", Action.FAIL_PERMANENTLY);
    waitASecond(target);

    bring(false, backUp());

    assertThat(target.contents()).containsExactlyInAnyOrder("a DEAD", "b WAITING", "d DEAD");
  }

  @Test
  void aSecondMergeLeavesOutAJobThatIsRememberedAsCompleted() {
    target.cluster.rememberRareIdsFor(HOUR);
    source.enqueue("doc", "once");
    waitASecond(target);
    bring(false, backUp());
    target.run("doc", Action.COMPLETE);

    bring(false, backUp());

    assertThat(target.contents()).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "merge-returns-redriven-job", withExceptions = AssertionError.class)
  void aSecondMergeLeavesOutARedrivenJobThatIsRememberedAsCompleted() {
    target.cluster.rememberRareIdsFor(HOUR);
    source.enqueue("doc", "once");
    waitASecond(target);
    bring(false, backUp());
    killAndRedrive(target);
    target.run("doc", Action.COMPLETE);

    bring(false, backUp());

    assertThat(target.contents()).isEmpty();
  }

  @ParameterizedTest(name = "salvaged: {0}")
  @CsvSource({"false", "true"})
  void aDeletedDeadLetterReturnsByARestoreThoughItsIdIsRemembered(boolean salvaged) {
    target.cluster.rememberRareIdsFor(HOUR);
    source.enqueue("doc", "only");
    source.run("doc", Action.FAIL_PERMANENTLY);
    waitASecond(target);
    bring(false, backUp());
    target.sweep(Operation.DELETE_DEAD, ALL);

    bring(salvaged, backUp());

    assertThat(target.contents()).isEqualTo(salvaged ? List.of() : List.of("only DEAD"));
    target.sweep(Operation.REDRIVE, ALL);
    assertThat(target.contents()).isEqualTo(salvaged ? List.of() : List.of("only WAITING"));
  }

  @Test
  void twoSalvagesOfAReplacedJobMakeOneAndLeaveAnOlderDeadLetterAlone() {
    target.enqueue("doc", "failed");
    target.run("doc", Action.FAIL_PERMANENTLY);
    waitASecond(source);
    source.enqueue("doc", "first");
    JobView first = source.show("doc");
    source.edit("doc", "second", 0);
    JobView second = source.show("doc");
    source.edit("doc", "third", HOUR);
    JobView third = source.show("doc");

    target.salvage(first, third, first, second, third);

    assertThat(target.contents()).containsExactly("failed DEAD", "third DELAYED");
  }

  @Test
  void aJobGivesWayToALaterPayloadThatHasCompleted() {
    target.cluster.rememberRareIdsFor(HOUR);
    target.enqueue("doc", "first");
    waitASecond(source);
    source.enqueue("doc", "second");
    waitASecond(target, target);
    target.edit("doc", "third", 0);
    target.run("doc", Action.COMPLETE);

    bring(false, backUp());

    assertThat(target.contents()).containsExactly("second DEAD");
  }

  @ParameterizedTest(name = "salvaged: {0}, its end comes first: {1}")
  @CsvSource({"false, true", "true, true", "true, false"})
  void aReplacedJobThatIsRememberedAsCompletedIsLeftOut(boolean salvaged, boolean endFirst) {
    source.cluster.rememberRareIdsFor(HOUR);
    source.enqueue("doc", "first");
    JobView first = source.show("doc");
    waitASecond(source);
    source.edit("doc", "second", 0);
    JobView second = source.show("doc");
    source.run("doc", Action.COMPLETE);
    JobView end = backUp()[0];

    bring(
        salvaged,
        endFirst ? new JobView[] {end, first, second} : new JobView[] {first, second, end});

    assertThat(target.contents()).isEmpty();
  }
}
