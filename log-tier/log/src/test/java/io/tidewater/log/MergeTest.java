package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Definitions;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restored or salvaged job meets others with its ID, and none is dropped. */
class MergeTest {
  private final ShardUser source = new ShardUser();
  private final ShardUser target = new ShardUser();

  MergeTest() {
    source.cluster.setClusterId(2);
  }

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

    assertThat(target.contents()).containsExactly("edited WAITING");
  }

  @ParameterizedTest(name = "completed here: {0}")
  @ValueSource(booleans = {false, true})
  void twoJobsOfOneIdAndMillisecondAreTwo(boolean completed) {
    target.cluster.rememberRareIdsFor(HOUR);
    target.enqueue("doc", "ours");
    JobView ours = target.show("doc");
    long time = ours.job().enqueuedAtMillis();
    Job theirs = Job.of(ShardUser.job("doc", "theirs", 0), time, time);
    if (completed) {
      target.run("doc", Action.COMPLETE);
    }

    bring(false, new JobView(ours.key(), theirs, JobView.State.WAITING, 0, time, ""));

    assertThat(target.contents()).hasSize(completed ? 1 : 2).contains("theirs WAITING");
  }

  @Test
  void payloadsThatOneJobGotInTwoClustersAreBothKept() {
    source.enqueue("doc", "first");
    bring(false, backUp());
    source.edit("doc", "theirs", 0);
    target.cluster.world.runFor(10_000);
    target.edit("doc", "ours", 0);

    bring(false, backUp());
    bring(false, backUp());

    assertThat(target.contents()).containsExactlyInAnyOrder("theirs DEAD", "ours WAITING");
  }

  @Test
  void aRedrivenJobIsFoundAmongManyDeadLettersWithItsId() {
    source.enqueue("doc", "0");
    bring(false, backUp());
    target.cluster.world.runFor(10_000);
    killAndRedrive(target);
    for (int i = 1; i < 9; i++) {
      target.run("doc", Action.FAIL_PERMANENTLY);
      target.enqueue("doc", "" + i);
    }
    List<String> before = target.contents();

    bring(false, backUp());

    assertThat(target.contents()).hasSize(9).isEqualTo(before);
  }

  /** Edits or redrives the job a few times, and gives a backup of each stage. */
  private static List<JobView> liveOn(ShardUser user, Random random) {
    List<JobView> stages = new ArrayList<>(user.sweep(Operation.EXPORT, ALL));
    for (int steps = random.nextInt(5); steps > 0; steps--) {
      if (random.nextBoolean()) {
        user.edit("doc", "edit " + random.nextInt(), 0);
      } else {
        killAndRedrive(user);
      }
      stages.addAll(user.sweep(Operation.EXPORT, ALL));
    }
    return stages;
  }

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void backupsOfOneJobMakeOneJobInAnyOrderWhateverBecomesOfIt(int seed) {
    Random random = new Random(seed);
    target.cluster.rememberRareIdsFor(HOUR);
    (seed % 2 == 0 ? source : target).cluster.world.runFor(20_000);
    source.enqueue("doc", "first");
    List<JobView> stages = liveOn(source, random);
    Collections.shuffle(stages, random);

    target.restore(stages);
    assertThat(target.contents()).isEqualTo(source.contents());

    liveOn(target, random);
    List<String> later = target.contents();
    target.restore(stages);
    assertThat(target.contents()).isEqualTo(later);

    target.run("doc", Action.COMPLETE);
    target.restore(stages);
    assertThat(target.contents()).isEmpty();
  }

  @Test
  void aDeletedDeadLetterReturnsThoughItsPolicyHasChanged() {
    target.cluster.rememberRareIdsFor(HOUR);
    source.enqueue("doc", "only");
    source.run("doc", Action.FAIL_PERMANENTLY);
    bring(false, backUp());
    target.cluster.world.runFor(10_000);
    target.sweep(Operation.DELETE_DEAD, ALL);
    assertThat(target.contents()).isEmpty();
    target.cluster.rememberRareIdsFor(2 * HOUR);

    bring(false, backUp());

    assertThat(target.contents()).containsExactly("only DEAD");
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
  void aRestoreKeepsTheHoldOfALateCompletionBesideANewerJob() {
    source.cluster.rememberRareIdsFor(HOUR);
    source.enqueue("doc", "first");
    LeaseToken lease = source.lease("doc");
    source.report(lease, Action.FAIL_PERMANENTLY, 0);
    source.edit("doc", "newer", 0);
    source.report(lease, Action.COMPLETE, 0);

    bring(false, backUp());
    target.run("doc", Action.COMPLETE);

    assertThat(target.enqueue("doc", "repeat")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  private void keepEnds(boolean asRecords) {
    Policy policy =
        asRecords ? Policy.EMPTY.withKeepFinished(HOUR) : Policy.EMPTY.withRemember(HOUR);
    List.of(source, target).forEach(user -> user.cluster.setRarePolicy(policy));
  }

  private static List<JobView> allOf(ShardUser user) {
    return Stream.of(Operation.EXPORT, Operation.EXPORT_FINISHED)
        .flatMap(operation -> user.sweep(operation, ALL).stream())
        .toList();
  }

  @ParameterizedTest(name = "by a record: {0}, which comes first: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aJobThatIsKnownToHaveCompletedDoesNotRunAgain(boolean byRecord, boolean endFirst) {
    keepEnds(byRecord);
    source.enqueue("doc", "once");
    List<JobView> first = allOf(source);
    source.run("doc", Action.COMPLETE);

    target.restore(endFirst ? allOf(source) : first);
    target.restore(endFirst ? first : allOf(source));

    assertThat(target.contents()).isEmpty();
  }

  @Test
  void aFinishedRecordIsKeptOnce() {
    keepEnds(true);
    source.enqueue("doc", "once");
    source.run("doc", Action.COMPLETE);

    target.restore(allOf(source));
    target.restore(allOf(source));

    assertThat(allOf(target)).hasSize(1);
  }

  @Test
  void aPurgeOfTheOldClusterRemovesNoJob() {
    keepEnds(true);
    source.enqueue("doc", "moved");
    target.restore(allOf(source));
    source.sweep(Operation.PURGE, ALL);

    target.restore(allOf(source));

    assertThat(target.contents()).containsExactly("moved WAITING");
  }

  @ParameterizedTest(name = "{0}, which comes first: {1}")
  @CsvSource({
    "FAIL, false",
    "FAIL, true",
    "RELEASE, false",
    "RELEASE, true",
    "FAIL_PERMANENTLY, false",
    "FAIL_PERMANENTLY, true"
  })
  void aJobIsKeptAtItsLaterStage(Action action, boolean laterFirst) {
    source.enqueue("doc", "once");
    List<JobView> first = allOf(source);
    source.report(source.lease("doc"), action, HOUR);

    target.restore(laterFirst ? allOf(source) : first);
    target.restore(laterFirst ? first : allOf(source));

    assertThat(target.show("doc"))
        .usingRecursiveComparison()
        .ignoringFields("key")
        .isEqualTo(source.show("doc"));
    assertThat(target.contents()).hasSize(1);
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
    var jobs = endFirst ? new JobView[] {end, first, second} : new JobView[] {first, second, end};

    if (salvaged) {
      target.salvage(jobs);
    } else {
      target.restore(List.of(jobs));
    }

    assertThat(target.contents()).isEmpty();
    assertThat(target.enqueue("doc", "again")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  private static String edit(int number) {
    return OrderedId.whole("row", "e" + number);
  }

  /** Both edits have completed in the target, which has forgotten the first unless told not to. */
  private List<JobView> completeTwoEdits(boolean byRecord, boolean knowsFirst) {
    source.enqueue(edit(1), "1");
    source.enqueue(edit(2), "2");
    List<JobView> backup = allOf(source);
    target.restore(backup);
    waitASecond(target);
    if (knowsFirst) {
      keepEnds(byRecord);
    }
    target.run(edit(1), Action.COMPLETE);
    keepEnds(byRecord);
    target.run(edit(2), Action.COMPLETE);
    return backup;
  }

  private @Nullable List<Long> send(List<JobView> backup, int index, @Nullable List<Long> joined) {
    var request =
        new ShardRequest.Restore(
            1, 1, 77, 1, new long[] {index + 1}, List.of(backup.get(index)), null, null, joined);
    return ((ShardReply.Page) target.cluster.ask("", _ -> request)).linesJoined();
  }

  @ParameterizedTest(name = "by a record: {0}")
  @ValueSource(booleans = {false, true})
  void aCompletedJobRunsAgainBehindOneThatHasComeBack(boolean byRecord) {
    List<JobView> backup = completeTwoEdits(byRecord, false);

    send(backup, 0, null);
    // The reply is lost, and the job runs before the resend.
    target.run(edit(1), Action.COMPLETE);
    send(backup, 1, send(backup, 0, null));

    assertThat(target.contents()).containsExactly("2 WAITING");
  }

  @ParameterizedTest(name = "by a record: {0}")
  @ValueSource(booleans = {false, true})
  void butNotBehindOneThatWasLeftOut(boolean byRecord) {
    List<JobView> backup = completeTwoEdits(byRecord, true);

    send(backup, 0, null);
    send(backup, 1, send(backup, 0, null));

    assertThat(target.contents()).isEmpty();
  }

  @ParameterizedTest(name = "the newer ends by {0}")
  @EnumSource(names = {"COMPLETE", "FAIL_PERMANENTLY"})
  void aLetterLearnsThatItsPayloadWasReplaced(Action end) {
    source.enqueue("doc", "older");
    source.run("doc", Action.FAIL_PERMANENTLY);
    target.restore(allOf(source));
    source.edit("doc", "newer", 0);
    source.run("doc", end);
    waitASecond(target);

    target.restore(allOf(source));
    target.sweep(Operation.REDRIVE, ALL);

    assertThat(target.contents()).contains("older DEAD").doesNotContain("newer DEAD");
  }

  @ParameterizedTest(name = "the letter is here: {0}")
  @ValueSource(booleans = {false, true})
  void aLetterLearnsThatItsIdHasPassedOn(boolean letterIsHere) {
    ShardUser first = letterIsHere ? target : source;
    first.enqueue("doc", "older");
    first.run("doc", Action.FAIL_PERMANENTLY);
    waitASecond(source, target);
    (letterIsHere ? source : target).enqueue("doc", "newer");

    target.restore(allOf(source));
    target.run("doc", Action.COMPLETE);
    target.cluster.rememberRareIdsFor(HOUR);

    assertThat(target.enqueue("doc", "third")).isEqualTo(EnqueueResult.Status.SAVED);
  }

  @ParameterizedTest(name = "edited, and not redriven: {0}, the end comes first: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aRecordShowsTheCompletionOfAJobWhoseTimeHadChanged(boolean edited, boolean endFirst) {
    keepEnds(true);
    source.enqueue("doc", "first");
    List<JobView> first = allOf(source);
    if (edited) {
      source.edit("doc", "second", 0);
    } else {
      killAndRedrive(source);
    }
    source.run("doc", Action.COMPLETE);

    target.restore(endFirst ? allOf(source) : first);
    target.restore(endFirst ? first : allOf(source));

    assertThat(target.contents()).isEmpty();
  }

  @Test
  void aHeldClusterStoresNoMarkThatTheLastReleaseCannotRead() {
    target.cluster.setFormat(5);
    source.enqueue("doc", "older");
    source.run("doc", Action.FAIL_PERMANENTLY);
    source.edit("doc", "newer", 0);

    target.restore(allOf(source));

    assertThat(allOf(target)).hasSize(2).allMatch(view -> view.sequel() == null);
  }

  @Test
  void aJobDoesNotExpireByAnotherClustersPolicy() {
    source.cluster.setRarePolicy(Policy.EMPTY.withExpiry(5_000L));
    source.enqueue("doc", "waits");
    target.restore(allOf(source));
    source.cluster.world.runFor(10_000);

    target.restore(allOf(source));

    assertThat(source.contents()).containsExactly("waits DEAD");
    assertThat(target.contents()).containsExactly("waits WAITING");
  }

  @ParameterizedTest(name = "edited, and not redriven: {0}")
  @ValueSource(booleans = {false, true})
  void norIfItHadChangedThere(boolean edited) {
    source.cluster.setRarePolicy(Policy.EMPTY.withExpiry(5_000L));
    source.enqueue("doc", "first");
    target.restore(allOf(source));
    if (edited) {
      source.edit("doc", "second", 0);
    } else {
      killAndRedrive(source);
    }
    List.of(source, target).forEach(user -> user.cluster.world.runFor(10_000));

    target.restore(allOf(source));
    target.restore(allOf(source));

    String payload = edited ? "second" : "first";
    assertThat(source.contents()).containsExactly(payload + " DEAD");
    assertThat(target.contents()).containsExactly(payload + " WAITING");
  }

  @Test
  void norIfItHasAnOrderKey() {
    source.cluster.setRarePolicy(Policy.EMPTY.withExpiry(5_000L));
    source.enqueue(edit(1), "1");
    source.enqueue(edit(2), "2");
    target.restore(allOf(source));
    source.run(edit(1), Action.FAIL_PERMANENTLY);
    source.sweep(Operation.REDRIVE, ALL);
    List.of(source, target).forEach(user -> user.cluster.world.runFor(10_000));

    target.restore(allOf(source));
    waitASecond(target);

    assertThat(target.contents()).containsExactlyInAnyOrder("1 WAITING", "2 WAITING");
    assertThat(target.show(edit(1)).behind()).isNull();
  }

  /** Both clusters make the tick whose ID this gives. */
  private String makeTick() {
    return makeTick("sales");
  }

  private String makeTick(String payloadHere) {
    source.enqueue("clock", "");
    long now = source.show("clock").job().enqueuedAtMillis();
    source.run("clock", Action.COMPLETE);
    for (ShardUser user : List.of(source, target)) {
      String payload = user.equals(source) ? "sales" : payloadHere;
      var schedule = new Schedule("", "UTC", 60_000, ShardUser.job("", payload, 0));
      var all =
          new Definitions(Map.of(), Map.of("report", new Definitions.Scheduled(schedule, now)));
      user.cluster.world.runFor(user.equals(source) ? 61_000 : 63_000);
      user.cluster.define(all);
      waitASecond(user);
      assertThat(user.contents()).containsExactly(payload + " WAITING");
    }
    return backUp()[0].job().id();
  }

  @ParameterizedTest(name = "by a record: {0}")
  @ValueSource(booleans = {false, true})
  void aTickThatCompletedElsewhereDoesNotRun(boolean byRecord) {
    String id = makeTick();
    keepEnds(byRecord);
    source.run(id, Action.COMPLETE);

    target.restore(allOf(source));

    assertThat(target.contents()).isEmpty();
  }

  @ParameterizedTest(name = "by a record: {0}, it completed here: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void norDoesABegunOneWhoseScheduleHasChangedAndGone(boolean byRecord, boolean isHere) {
    String id = makeTick("corrected");
    keepEnds(byRecord);
    (isHere ? target : source).run(id, Action.COMPLETE);
    (isHere ? source : target).run(id, Action.FAIL);
    target.cluster.define(new Definitions(Map.of(), Map.of()));

    target.restore(allOf(source));

    assertThat(target.contents()).isEmpty();
  }

  @Test
  void norOneWhoseRecordLiesBehindARepeats() {
    String id = makeTick();
    keepEnds(true);
    source.run(id, Action.COMPLETE);
    source.enqueue(id, "repeat");
    source.run(id, Action.COMPLETE);
    target.run(id, Action.FAIL);

    source.restore(allOf(target));

    assertThat(source.contents()).isEmpty();
  }

  private void mergeUnmarkedTick(boolean byRecord, boolean completesHere, boolean begins) {
    source.cluster.setFormat(5);
    String id = makeTick("corrected");
    keepEnds(byRecord);
    (completesHere ? target : source).run(id, Action.COMPLETE);
    if (begins) {
      (completesHere ? source : target).run(id, Action.FAIL);
    }

    target.restore(allOf(source));

    assertThat(target.contents()).isEmpty();
  }

  @ParameterizedTest(name = "by a record: {0}, it completed here: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aTickFromBeforeFormatSixIsKnownWhileItWaits(boolean byRecord, boolean isHere) {
    mergeUnmarkedTick(byRecord, isHere, false);
  }

  @Test
  @ExpectedToFail(value = "merge-drops-repeated-tick", withExceptions = AssertionError.class)
  void alsoOnceThatTickHasBegun() {
    mergeUnmarkedTick(true, true, true);
  }

  @ParameterizedTest(name = "edited, and not redriven: {0}")
  @ValueSource(booleans = {false, true})
  void aRunningJobGoesOnThoughItHasChangedThere(boolean edited) {
    keepEnds(true);
    source.enqueue("doc", "first");
    target.restore(allOf(source));
    waitASecond(target);
    LeaseToken lease = target.lease("doc");
    target.report(lease, Action.EXTEND, HOUR);
    if (edited) {
      source.edit("doc", "second", 0);
      target.restore(allOf(source));
      source.edit("doc", "third", 0);
    } else {
      killAndRedrive(source);
    }

    target.restore(allOf(source));
    target.restore(allOf(source));

    assertThat(target.show("doc").state()).isEqualTo(JobView.State.LEASED);
    target.report(lease, Action.EXTEND, HOUR);
    target.report(lease, Action.COMPLETE, 0);
    if (edited) {
      assertThat(target.contents()).containsExactly("third WAITING");
      target.run("doc", Action.COMPLETE);
    }
    target.restore(allOf(source));
    assertThat(target.contents()).isEmpty();
  }

  @ParameterizedTest(name = "by a record: {0}")
  @ValueSource(booleans = {false, true})
  void aPayloadThatAMergeGaveARunningJobStaysReplaced(boolean byRecord) {
    keepEnds(byRecord);
    source.enqueue("doc", "first");
    target.restore(allOf(source));
    waitASecond(target);
    LeaseToken lease = target.lease("doc");
    target.report(lease, Action.EXTEND, HOUR);
    source.edit("doc", "second", 0);
    target.restore(allOf(source));
    target.edit("doc", "third", 0);
    target.report(lease, Action.COMPLETE, 0);
    target.edit("doc", "fourth", 0);

    target.restore(allOf(source));
    assertThat(target.contents()).containsExactly("fourth WAITING");

    target.run("doc", Action.COMPLETE);
    target.restore(allOf(source));
    assertThat(target.contents()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "second-merge-reruns-replaced-payload",
      withExceptions = AssertionError.class)
  void alsoInAClusterBelowFormatSix() {
    target.cluster.setFormat(5);
    aPayloadThatAMergeGaveARunningJobStaysReplaced(false);
  }

  @Test
  void soDoesOneThatHadFailedInTheOtherCluster() {
    keepEnds(true);
    source.enqueue("doc", "first");
    target.restore(allOf(source));
    waitASecond(target);
    LeaseToken lease = target.lease("doc");
    target.report(lease, Action.EXTEND, HOUR);
    source.edit("doc", "second", 0);
    target.restore(allOf(source));
    target.report(lease, Action.COMPLETE, 0);
    source.run("doc", Action.FAIL);
    target.restore(allOf(source));
    target.edit("doc", "third", 0);

    target.restore(allOf(source));

    assertThat(target.contents()).singleElement().asString().startsWith("third ");
  }

  @ParameterizedTest(name = "by a record: {0}, booked here: {1}, the schedule's delay: {2}")
  @CsvSource({
    "false, false, 0",
    "false, true, 0",
    "true, false, 0",
    "true, true, 0",
    "false, false, 60000",
    "true, true, 60000"
  })
  void aProducersJobThatIsDueWithATickIsKept(boolean byRecord, boolean isHere, long delayMillis) {
    keepEnds(byRecord);
    ShardUser booking = isHere ? target : source;
    ShardUser ticking = isHere ? source : target;
    long at = (booking.cluster.host(1).wallMillis() / 120_000 + 2) * 120_000;
    String id = "report@" + Instant.ofEpochMilli(at);
    runUntil(booking, at + delayMillis - 30_000);
    booking.cluster.enqueue(
        new NewJob(id, "q", "rare", 0, at + delayMillis, Map.of(), "own".getBytes(UTF_8)));
    runUntil(booking, at + delayMillis + 5_000);
    runUntil(ticking, at + delayMillis + 5_000);
    var schedule = new Schedule("", "UTC", 120_000, ShardUser.job("", "usual", delayMillis));
    for (ShardUser user : List.of(booking, ticking)) {
      var scheduled = new Definitions.Scheduled(schedule, user.equals(ticking) ? at - 1 : at + 1);
      user.cluster.define(new Definitions(Map.of(), Map.of("report", scheduled)));
      waitASecond(user);
    }
    ticking.run(id, Action.COMPLETE);

    target.restore(allOf(source));

    assertThat(target.contents()).singleElement().asString().startsWith("own ");
  }

  /** One cluster makes a tick. The other missed it, and a producer there then uses its ID. */
  private String useIdOfMissedTick(boolean isHere) {
    ShardUser producing = isHere ? target : source;
    long at = (producing.cluster.host(1).wallMillis() / 60_000 + 1) * 60_000;
    var schedule = new Schedule("", "UTC", 60_000, ShardUser.job("", "usual", 0));
    for (ShardUser user : List.of(source, target)) {
      runUntil(user, at + 5_000);
      var scheduled = new Definitions.Scheduled(schedule, user.equals(producing) ? at + 1 : at - 1);
      user.cluster.define(new Definitions(Map.of(), Map.of("report", scheduled)));
      waitASecond(user);
    }
    String id = Schedule.jobIdOf("report", at);
    producing.enqueue(id, "own");
    return id;
  }

  @ParameterizedTest(name = "by a record: {0}, it completed here: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aTickIsKeptThoughAProducersJobWithItsIdHasCompleted(boolean byRecord, boolean isHere) {
    keepEnds(byRecord);
    (isHere ? target : source).run(useIdOfMissedTick(isHere), Action.COMPLETE);

    target.restore(allOf(source));
    target.restore(allOf(source));

    assertThat(target.contents()).singleElement().asString().startsWith("usual ");
  }

  @Test
  @ExpectedToFail(value = "merge-drops-job-booked-for-tick", withExceptions = AssertionError.class)
  void alsoIfThatCompletedBelowFormatSix() {
    source.cluster.setFormat(5);
    aTickIsKeptThoughAProducersJobWithItsIdHasCompleted(true, false);
  }

  @ParameterizedTest(name = "it has begun: {0}, it is here: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aTickIsKeptBesideAProducersUnfinishedJobWithItsId(boolean begins, boolean isHere) {
    String id = useIdOfMissedTick(isHere);
    if (begins) {
      (isHere ? target : source).run(id, Action.FAIL);
    }

    target.restore(allOf(source));
    target.restore(allOf(source));

    assertThat(target.contents()).hasSize(2).contains("usual DEAD").doesNotContain("own DEAD");
  }

  @ParameterizedTest(name = "by a record: {0}, it completed here: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aProducersJobWithATicksIdIsKnownByItsOwnCompletion(boolean byRecord, boolean isHere) {
    keepEnds(byRecord);
    String id = useIdOfMissedTick(false);
    target.run(id, Action.COMPLETE);
    target.restore(allOf(source));
    assertThat(target.contents()).containsExactly("own WAITING");
    (isHere ? target : source).run(id, Action.COMPLETE);

    target.restore(allOf(source));

    assertThat(target.contents()).isEmpty();
  }

  private static void runUntil(ShardUser user, long millis) {
    user.cluster.world.runFor(millis - user.cluster.host(1).wallMillis());
  }

  private void repeatTick(boolean byRecord, String payload, boolean isHere) {
    String id = makeTick();
    keepEnds(byRecord);
    source.run(id, Action.COMPLETE);
    target.run(id, Action.COMPLETE);
    List.of(source, target).forEach(user -> user.cluster.world.runFor(5_000));
    (isHere ? target : source).edit(id, payload, 0);

    target.restore(allOf(source));
    target.restore(allOf(source));

    assertThat(target.contents()).containsExactly(payload + " WAITING");
  }

  @ParameterizedTest(name = "by a record: {0}, with {1}, here: {2}")
  @CsvSource({
    "true, sales, true",
    "false, sales, true",
    "false, corrected, true",
    "false, corrected, false"
  })
  void aJobWithTheIdOfACompletedTickIsKept(boolean byRecord, String payload, boolean isHere) {
    repeatTick(byRecord, payload, isHere);
  }

  @Test
  void alsoIfItIsInTheBackupWithTheSchedulesPayload() {
    repeatTick(true, "sales", false);
  }

  @Test
  void aTickThatFailedHereAndCompletedElsewhereDoesNotRun() {
    String id = makeTick();
    keepEnds(true);
    source.run(id, Action.COMPLETE);
    target.run(id, Action.FAIL);

    target.restore(allOf(source));

    assertThat(target.contents()).isEmpty();
  }

  private List<JobView> cutMergeShort(ShardRequest.Restore.Part part, boolean firstRunsMeanwhile) {
    List<JobView> backup = completeTwoEdits(true, false);
    var cutShort =
        new ShardRequest.Restore(
            1, 1, 77, 1, new long[] {1}, backup.subList(0, 1), null, part, null);
    target.cluster.ask("", _ -> cutShort);
    if (firstRunsMeanwhile) {
      target.run(edit(1), Action.COMPLETE);
    }
    return backup;
  }

  @ParameterizedTest(name = "the first runs meanwhile: {0}")
  @ValueSource(booleans = {false, true})
  void aMergeThatWasCutShortMayBeFinishedInOneRequest(boolean firstRunsMeanwhile) {
    var part = new ShardRequest.Restore.Part(7, true);
    List<JobView> backup = cutMergeShort(part, firstRunsMeanwhile);

    target.cluster.ask(
        "",
        _ -> new ShardRequest.Restore(1, 1, 78, 1, new long[] {1, 2}, backup, null, part, null));

    assertThat(target.contents()).endsWith("2 WAITING");
  }

  private void finishMergeOfTwoEdits(boolean firstRunsMeanwhile, int partsBetween) {
    var part = new ShardRequest.Restore.Part(7, true);
    List<JobView> backup = cutMergeShort(part, firstRunsMeanwhile);

    source.enqueue("between", "");
    List<JobView> between = List.of(source.show("between"));
    for (int i = 0; i < partsBetween; i++) {
      var next = new ShardRequest.Restore.Part(8 + i, true);
      var request =
          new ShardRequest.Restore(2 + i, 1, 77, 1, new long[] {3 + i}, between, null, next, null);
      target.cluster.ask("", _ -> request);
    }

    Long since = partsBetween == 0 ? null : target.cluster.host(1).wallMillis();
    var first =
        new ShardRequest.Restore(
            1, 1, 78, 1, new long[] {1}, backup.subList(0, 1), since, part, null);
    List<Long> joined = ((ShardReply.Page) target.cluster.ask("", _ -> first)).linesJoined();
    var second =
        new ShardRequest.Restore(
            2, 1, 78, 1, new long[] {2}, backup.subList(1, 2), null, part, joined);
    target.cluster.ask("", _ -> second);

    assertThat(target.contents()).endsWith("2 WAITING");
  }

  @Test
  void aMergeThatWasCutShortKnowsThatAJobHasComeBack() {
    finishMergeOfTwoEdits(false, 0);
  }

  @Test
  void alsoOnceThatJobHasRun() {
    finishMergeOfTwoEdits(true, 0);
  }

  @Test
  @ExpectedToFail(value = "merge-leaves-gap-in-order-key", withExceptions = AssertionError.class)
  void alsoManyPartsLater() {
    finishMergeOfTwoEdits(true, 64);
  }

  @Test
  @ExpectedToFail(value = "merge-leaves-gap-in-order-key", withExceptions = AssertionError.class)
  void alsoIfItWasCutShortBelowFormatSix() {
    target.cluster.setFormat(5);
    finishMergeOfTwoEdits(true, 0);
  }
}
