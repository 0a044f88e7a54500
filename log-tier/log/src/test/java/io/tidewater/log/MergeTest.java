package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Definitions;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.message.ShardRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A merge adds a dead letter for each job that a shard lacks, and changes nothing that it has. */
class MergeTest {
  private final ShardUser source = new ShardUser();
  private final ShardUser target = new ShardUser(Disasters.cluster(1, 1));

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  /** Takes one ID through some of all that can befall it, and gives a backup of each stage. */
  private static List<JobView> liveOn(ShardUser user, Random random) {
    List<JobView> stages = new ArrayList<>(user.backUp());
    for (int steps = random.nextInt(8); steps > 0; steps--) {
      boolean hasJob =
          user.backUp().stream()
              .anyMatch(view -> view.isWhole() && view.state() != JobView.State.DEAD);
      switch (hasJob ? random.nextInt(6) : random.nextInt(6, 9)) {
        case 0, 6 -> user.edit("doc", "edit " + random.nextInt(3), 0);
        case 1 -> user.run("doc", Action.FAIL_PERMANENTLY);
        case 2 -> user.run("doc", Action.COMPLETE);
        case 3 -> user.cluster.cancel("doc");
        case 4 -> user.report(user.lease("doc"), Action.EXTEND, HOUR);
        case 5 -> user.report(user.lease("doc"), Action.FAIL, HOUR);
        case 7 -> user.sweep(Operation.REDRIVE, ALL);
        default -> user.enqueue("doc", "job " + random.nextInt(3));
      }
      stages.addAll(user.backUp());
      if (stages.stream().anyMatch(view -> view.state() == JobView.State.LEASED)) {
        break;
      }
    }
    return stages;
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void whateverTwoClustersDidWithAnIdItChangesNothingAndEachPayloadIsThereOnce(int seed) {
    Random random = new Random(seed);
    Policy keeping =
        seed % 3 == 0 ? Policy.EMPTY : Policy.EMPTY.withRemember(HOUR).withKeepFinished(HOUR);
    List.of(source, target).forEach(user -> user.cluster.setRarePolicy(keeping));
    (seed % 2 == 0 ? source : target).cluster.world.runFor(20_000);
    source.enqueue("doc", "first");
    List<JobView> first = source.backUp();
    target.restore(first);
    List<JobView> stages = liveOn(source, random);
    List<JobKey> keysOfFirst =
        liveOn(target, random).stream()
            .filter(view -> identitiesOf(List.of(view)).equals(identitiesOf(first)))
            .map(JobView::key)
            .toList();
    Collections.shuffle(stages, random);
    List<JobView> before = target.sweep(Operation.EXPORT, ALL);
    List<JobKey> oldKeys = before.stream().map(JobView::key).toList();

    target.merge(stages);
    target.merge(stages);

    List<JobView> after = target.sweep(Operation.EXPORT, ALL);
    assertThat(after)
        .filteredOn(view -> oldKeys.contains(view.key()))
        .usingRecursiveFieldByFieldElementComparator()
        .isEqualTo(before);
    assertThat(after)
        .filteredOn(view -> !oldKeys.contains(view.key()))
        .allMatch(view -> view.state() == JobView.State.DEAD || !view.isWhole());
    // An edited job still has the record of its first payload, which no export shows.
    boolean hasFirst =
        before.stream()
            .anyMatch(view -> keysOfFirst.contains(view.key()) && view.job().version() != null);
    assertThat(identitiesOf(after))
        .doesNotHaveDuplicates()
        .containsAll(
            identitiesOf(stages).stream()
                .filter(identity -> !hasFirst || !identitiesOf(first).contains(identity))
                .toList());
  }

  private static List<Long> identitiesOf(List<JobView> views) {
    return views.stream().filter(JobView::isWhole).map(view -> view.job().identity()).toList();
  }

  @Test
  void anUnfinishedJobBecomesASalvagedLetterThatKeepsItsDueTimeAndOutlastsEveryPolicy() {
    source.cluster.enqueue(ShardUser.job("doc", "delayed", HOUR).withOptions(1, false));
    source.enqueue("failed", "failed");
    source.run("failed", Action.FAIL_PERMANENTLY);

    target.merge(source.backUp());
    assertThat(target.show("failed").lastError()).isEqualTo("it failed");
    target.cluster.setRarePolicy(Policy.EMPTY.withKeepDead(60_000L).withExpiry(1L));
    target.cluster.world.runFor(70_000);
    assertThat(target.contents()).containsExactly("delayed DEAD");
    target.sweep(Operation.REDRIVE, ALL.onlySalvaged());

    assertThat(target.contents()).containsExactly("delayed DELAYED");
    assertThat(target.show("doc").atMillis()).isEqualTo(source.show("doc").atMillis());
  }

  @ParameterizedTest(name = "it had died: {0}")
  @ValueSource(booleans = {false, true})
  void aMergedLetterMakesNoEnqueueADuplicate(boolean died) {
    target.cluster.rememberRareIdsFor(HOUR);
    source.enqueue("doc", "older");
    if (died) {
      source.run("doc", Action.FAIL_PERMANENTLY);
    }

    target.merge(source.backUp());

    assertThat(target.enqueue("doc", "newer")).isEqualTo(EnqueueResult.Status.SAVED);
  }

  @Test
  void aLetterThatIsHereKeepsItsHoldOnItsId() {
    target.cluster.rememberRareIdsFor(HOUR);
    source.enqueue("doc", "only");
    source.run("doc", Action.FAIL_PERMANENTLY);
    target.restore(source.backUp());
    source.sweep(Operation.REDRIVE, ALL);
    source.run("doc", Action.FAIL_PERMANENTLY);

    target.merge(source.backUp());

    assertThat(target.contents()).containsExactly("only DEAD");
    assertThat(target.enqueue("doc", "again")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  @Test
  void aCompletionElsewhereEndsNoJobAndItsRecordIsKeptOnce() {
    source.cluster.setRarePolicy(Policy.EMPTY.withRemember(HOUR).withKeepFinished(HOUR));
    source.enqueue("doc", "once");
    target.restore(source.backUp());
    source.run("doc", Action.COMPLETE);

    target.merge(source.backUp());
    target.merge(source.backUp());

    assertThat(target.backUp())
        .map(JobView::state)
        .containsExactly(JobView.State.WAITING, JobView.State.COMPLETED);
  }

  @Test
  void aRunningJobGoesOnWithItsOwnPayload() {
    source.enqueue("doc", "first");
    target.restore(source.backUp());
    LeaseToken lease = target.lease("doc");
    target.report(lease, Action.EXTEND, HOUR);
    source.edit("doc", "second", 0);

    target.merge(source.backUp());

    assertThat(target.contents()).containsExactly("first LEASED", "second DEAD");
    target.report(lease, Action.COMPLETE, 0);
    assertThat(target.contents()).containsExactly("second DEAD");
  }

  @Test
  void aRedrivenJobIsFoundAmongManyDeadLettersWithItsId() {
    source.enqueue("doc", "0");
    target.restore(source.backUp());
    target.cluster.world.runFor(10_000);
    target.run("doc", Action.FAIL_PERMANENTLY);
    target.sweep(Operation.REDRIVE, ALL);
    for (int i = 1; i < 9; i++) {
      target.run("doc", Action.FAIL_PERMANENTLY);
      target.enqueue("doc", "" + i);
    }
    List<String> before = target.contents();

    target.merge(source.backUp());

    assertThat(target.contents()).hasSize(9).isEqualTo(before);
  }

  @Test
  void twoJobsOfOneIdAndMillisecondAreTwo() {
    target.enqueue("doc", "ours");
    JobView ours = target.show("doc");
    long time = ours.job().enqueuedAtMillis();

    target.merge(List.of(ours.withJob(Job.of(ShardUser.job("doc", "theirs", 0), time, time))));

    assertThat(target.contents()).containsExactly("ours WAITING", "theirs DEAD");
  }

  @ParameterizedTest(name = "the tick is here: {0}, and then meets {1}")
  @CsvSource({"false, COMPLETE", "true, COMPLETE", "false, FAIL", "true, FAIL"})
  void aTickAndAProducersJobWithItsIdAreTwoJobs(boolean isHere, Action action) {
    ShardUser ticking = isHere ? target : source;
    ShardUser booking = isHere ? source : target;
    target.cluster.setRarePolicy(Policy.EMPTY.withRemember(HOUR).withKeepFinished(HOUR));
    var schedule = new Schedule("", "UTC", 60_000, ShardUser.job("", "tick", 0));
    var scheduled = new Definitions.Scheduled(schedule, ticking.cluster.host(1).wallMillis());
    ticking.cluster.define(new Definitions(Map.of(), Map.of("report", scheduled)));
    ticking.cluster.world.runFor(61_000);
    String id = ticking.backUp().getFirst().job().id();
    booking.enqueue(id, "booked");
    target.run(id, action);
    List<String> expected = new ArrayList<>(target.contents());
    expected.add(isHere ? "booked DEAD" : "tick DEAD");

    target.merge(source.backUp());

    assertThat(target.contents()).isEqualTo(expected);
  }

  @Test
  void aResultIsShownBesideALetterOfItsOwnJobAndOutlastsThatLetter() {
    target.cluster.setRarePolicy(Policy.EMPTY.withKeepFinished(HOUR));
    target.enqueue("doc", "once");
    List<JobView> backup = target.backUp();
    target.run("doc", Action.COMPLETE);
    var lookUp = new ShardRequest.Lookup(1, 1, List.of("q"), "doc", true, true, null);
    var before = target.cluster.ask("doc", _ -> lookUp);

    target.merge(backup);
    assertThat(target.contents()).containsExactly("once DEAD");
    assertThat(target.cluster.ask("doc", _ -> lookUp)).usingRecursiveComparison().isEqualTo(before);
    target.sweep(Operation.DELETE_DEAD, ALL.onlySalvaged());

    assertThat(target.cluster.ask("doc", _ -> lookUp)).usingRecursiveComparison().isEqualTo(before);
  }

  @ParameterizedTest(name = "cut short after {0}")
  @ValueSource(ints = {0, 1, 4})
  void aRedriveRunsAKeysJobsInOrderAlsoIfTheMergeWasCutShort(int sent) {
    List<String> ids =
        IntStream.range(0, 5).mapToObj(i -> OrderedId.whole("row", "e" + i)).toList();
    ids.forEach(id -> source.enqueue(id, id));
    List<JobView> backup = source.backUp();

    target.merge(backup.subList(0, sent));
    target.merge(backup);
    target.sweep(Operation.REDRIVE, ALL.onlySalvaged());

    for (String id : ids) {
      assertThat(target.backUp())
          .filteredOn(view -> !target.show(view.job().id()).isBlocked())
          .map(view -> view.job().id())
          .containsExactly(id);
      target.run(id, Action.COMPLETE);
    }
  }

  @Test
  void aLateCopyOfARequestBringsNoDeletedLetterBack() {
    source.enqueue("doc", "only");
    var request = new ShardRequest.Restore(1, 1, 77, 1, new long[] {1}, source.backUp());
    target.cluster.ask("", _ -> request);
    target.sweep(Operation.DELETE_DEAD, ALL);

    target.cluster.ask("", _ -> request);

    assertThat(target.contents()).isEmpty();
  }

  @ParameterizedTest(name = "dead in the backup: {0}")
  @ValueSource(booleans = {false, true})
  void aWholeCopyMendsADamagedJobWhichKeepsItsState(boolean died) throws IOException {
    source.enqueue("doc", "first");
    target.restore(source.backUp());
    target.cluster.enqueueBacklog("a-later-job-of-two-kb-", 2_000);
    Disasters.garbleIn("spill", target.cluster.host(1), "first");
    assertThat(target.show("doc").lastError()).startsWith("damaged");
    if (died) {
      source.run("doc", Action.FAIL_PERMANENTLY);
    }

    target.merge(source.backUp());

    assertThat(ShardUser.payloadOf(target.show("doc"))).isEqualTo("first");
    assertThat(target.show("doc").state()).isEqualTo(JobView.State.WAITING);
    assertThat(target.sweep(Operation.LIST_DEAD, ALL)).isEmpty();
  }

  @ParameterizedTest(name = "its ID had passed on: {0}")
  @ValueSource(booleans = {false, true})
  void aMergedLetterThatHasCompletedSinceRunsAgainOnlyIfItsKeyIsNamed(boolean hadPassedOn) {
    target.enqueue("doc", "letter");
    target.run("doc", Action.FAIL_PERMANENTLY);
    if (hadPassedOn) {
      target.enqueue("doc", "later job");
      target.cluster.cancel("doc");
    }
    List<JobView> backup = target.backUp();
    target.cluster.rememberRareIdsFor(HOUR);
    target.sweep(Operation.REDRIVE, ALL);
    target.run("doc", Action.COMPLETE);

    target.merge(backup);
    target.sweep(Operation.REDRIVE, ALL);

    assertThat(target.contents()).containsExactly("letter DEAD");
    target.cluster.redrive("doc");
    assertThat(target.contents()).containsExactly("letter WAITING");
  }

  @Test
  @ExpectedToFail(value = "merge-leaves-out-results", withExceptions = AssertionError.class)
  void aResultIsMergedThoughAnotherQueueFinishesJobsWithoutRecords() {
    Policy keeping = Policy.EMPTY.withKeepFinished(HOUR);
    source.cluster.setRarePolicy(keeping);
    source.enqueue("doc", "done");
    source.run("doc", Action.COMPLETE);
    target.cluster.setRarePolicy(keeping);
    String busy =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "busy" + i)
            .filter(queue -> Math.floorMod(queue.hashCode() - "q".hashCode(), 4_096) == 0)
            .findFirst()
            .orElseThrow();
    target.cluster.enqueueIn(busy, "other");
    target.cluster.cancelIn(busy, "other");

    target.merge(source.backUp());

    assertThat(target.sweep(Operation.EXPORT_FINISHED, ALL)).hasSize(1);
  }
}
