package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClosedForRestore;
import io.tidewater.protocol.Definitions;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore loads a closed shard with all that a backup has, however often it is sent. */
class RestoreTest {
  private final ShardUser source = new ShardUser();
  private final ShardUser target = new ShardUser();

  private static JobView waiting(String id, String payload, long millis) {
    Job job = Job.of(ShardUser.job(id, payload, 0), millis, millis);
    return new JobView(new JobKey(JobKey.hashOf(id), 0), job, JobView.State.WAITING, 0, millis, "");
  }

  private void restoreTwice(List<JobView> backup) {
    target.cluster.closeFor(ShardUser.BACKUP);
    target.send(backup, ShardUser.BACKUP);
    target.restore(backup);
  }

  @Test
  void aClosedShardTakesNothingButItsOwnRestore() {
    List<JobView> job = List.of(waiting("doc", "only", 1));
    long[] serial = {1};
    target.cluster.closeFor("this");

    for (ShardRequest request :
        List.of(
            new ShardRequest.Enqueue(1, 1, 5, 1, serial, List.of(ShardUser.job("doc", "new", 0))),
            new ShardRequest.Lookup(1, 1, List.of(), "doc", true),
            new ShardRequest.Cancel(1, 1, "q", "doc"),
            new ShardRequest.Restore(1, 1, 6, 1, serial, job))) {
      assertThat(target.cluster.ask("", _ -> request)).isEqualTo(ClosedForRestore.refusal(1));
    }
    assertThat(target.cluster.ask("", _ -> ShardUser.step(Operation.EXPORT, ALL, new byte[0])))
        .isEqualTo(ClosedForRestore.refusal(2));
    assertThat(target.send(job, "another")).singleElement().isInstanceOf(Refusal.Rejected.class);
    target.cluster.closeFor(null);
    assertThat(target.send(job, "this")).singleElement().isInstanceOf(Refusal.Rejected.class);

    assertThat(target.contents()).isEmpty();
  }

  @Test
  void nothingExpiresAgesOutOrTicksUntilItOpens() {
    source.cluster.enqueue(ShardUser.job("expires", "expires", 0).withOptions(5_000, false));
    source.enqueue("dead", "dead");
    source.run("dead", Action.FAIL_PERMANENTLY);
    target.cluster.closeFor(ShardUser.BACKUP);
    target.cluster.setRarePolicy(Policy.EMPTY.withKeepDead(20_000L));
    var schedule = new Schedule("", "UTC", 60_000, ShardUser.job("", "tick", 0));
    var scheduled = new Definitions.Scheduled(schedule, target.cluster.host(1).wallMillis());
    target.cluster.define(new Definitions(Map.of(), Map.of("report", scheduled)));

    target.send(source.backUp(), ShardUser.BACKUP);
    target.cluster.world.runFor(61_000);
    assertThat(target.cluster.unfinishedOn(1)).isEqualTo(1);
    assertThat(target.cluster.jobsOn(1)).isEqualTo(2);
    target.cluster.closeFor(null);
    target.cluster.world.runFor(2_000);

    assertThat(target.contents()).containsExactly("expires DEAD", "tick WAITING");
  }

  @Test
  void itIsResumedThroughAFailoverAndASplitWithEachJobOnceAndInOrder() {
    var user = new ShardUser(new LogCluster(1, 64_000_000));
    List<JobView> backup =
        IntStream.range(0, 30)
            .mapToObj(i -> waiting(OrderedId.whole("row" + i % 6, "e" + i), "", i))
            .toList();
    user.cluster.closeFor(ShardUser.BACKUP);
    user.send(backup.subList(0, 20), ShardUser.BACKUP);
    user.cluster.lead(2);
    user.cluster.startSplit();
    user.cluster.world.runFor(5_000);
    user.cluster.finishSplit();

    user.restore(backup);

    user.cluster.world.runFor(5_000);
    assertThat(user.cluster.jobsOn(2)).isEqualTo(30);
    for (JobView job : backup) {
      assertThat(user.show(job.job().id()).isBlocked()).isFalse();
      user.cluster.complete(job.job().id());
    }
  }

  @Test
  void aShardThatHasLostItsJobsTakesThemAgain() {
    List<JobView> backup = List.of(waiting("doc", "only", 1));
    target.cluster.closeFor(ShardUser.BACKUP);
    target.send(backup, ShardUser.BACKUP);
    target.cluster.host(1).crash();
    target.cluster.host(1).drive().wipe();
    target.cluster.host(1).start();
    target.cluster.world.runFor(3_000);
    Disasters.acceptRisk(target.cluster);

    target.restore(backup);

    assertThat(target.contents()).containsExactly("only WAITING");
  }

  @ParameterizedTest(name = "the later comes first: {0}")
  @ValueSource(booleans = {false, true})
  void theEarlierOfTwoUnfinishedJobsBecomesADeadLetter(boolean laterFirst) {
    List<JobView> both = List.of(waiting("doc", "earlier", 1), waiting("doc", "later", 2));

    restoreTwice(laterFirst ? both.reversed() : both);

    assertThat(target.contents()).containsExactlyInAnyOrder("earlier DEAD", "later WAITING");
    assertThat(target.sweep(Operation.LIST_DEAD, ALL).getFirst().lastError())
        .startsWith("displaced");
  }

  @ParameterizedTest(name = "the later is here: {0}")
  @ValueSource(booleans = {false, true})
  void butAJobThatASalvageSendsDisplacesNoneInAShardThatServes(boolean laterIsHere) {
    target.restore(List.of(waiting("doc", "ours", laterIsHere ? 3 : 1)));

    target.salvage(waiting("doc", "theirs", 2), waiting("doc", "theirs", 2));

    assertThat(target.contents()).containsExactly("ours WAITING", "theirs DEAD");
  }

  @ParameterizedTest(name = "the job comes first: {0}")
  @ValueSource(booleans = {false, true})
  void aJobThatWasRedrivenDuringTheBackupRunsAndKeepsItsLetter(boolean jobFirst) {
    source.enqueue("doc", "only");
    source.run("doc", Action.FAIL_PERMANENTLY);
    List<JobView> backup = new ArrayList<>(source.backUp());
    source.sweep(Operation.REDRIVE, ALL);
    backup.addAll(source.backUp());

    restoreTwice(jobFirst ? backup.reversed() : backup);

    assertThat(target.contents()).containsExactlyInAnyOrder("only DEAD", "only WAITING");
  }

  @ParameterizedTest(name = "its end comes first: {0}")
  @ValueSource(booleans = {false, true})
  void aJobThatCompletedDuringTheBackupRunsAgain(boolean endFirst) {
    source.cluster.setRarePolicy(Policy.EMPTY.withRemember(HOUR).withKeepFinished(HOUR));
    source.enqueue("doc", "only");
    List<JobView> backup = new ArrayList<>(source.backUp());
    source.run("doc", Action.COMPLETE);
    backup.addAll(source.backUp());

    restoreTwice(endFirst ? backup.reversed() : backup);

    assertThat(target.backUp())
        .map(JobView::state)
        .containsExactlyInAnyOrder(
            JobView.State.WAITING, JobView.State.REMEMBERED, JobView.State.COMPLETED);
  }

  @Test
  void aRestoredHoldOnAnIdMakesARepeatADuplicate() {
    source.cluster.rememberRareIdsFor(HOUR);
    source.enqueue("doc", "once");
    source.run("doc", Action.COMPLETE);

    restoreTwice(source.backUp());

    assertThat(target.enqueue("doc", "repeat")).isEqualTo(EnqueueResult.Status.DUPLICATE);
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

    target.restore(source.backUp());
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

    target.restore(source.backUp());
    target.cluster.world.runFor(30_000);

    assertThat(target.contents()).containsExactly("begun WAITING");
  }

  @Test
  void aRestoreKeepsTheMarkOfABegunJobAsItIs() {
    source.cluster.enqueue(ShardUser.job("doc", "begun", 0).withOptions(5_000, false));
    LeaseToken lease = source.lease("doc");
    source.report(lease, Action.EXTEND, 2_000);
    source.report(lease, Action.RELEASE, 0);
    List<JobView> backup = source.backUp();

    target.restore(backup);

    assertThat(target.sweep(Operation.EXPORT, ALL).getFirst().expiresFromMillis())
        .isEqualTo(backup.getFirst().expiresFromMillis());
  }

  @Test
  void aRestoreKeepsTheHoldOfALateCompletionBesideANewerJob() {
    source.cluster.rememberRareIdsFor(HOUR);
    source.enqueue("doc", "first");
    LeaseToken lease = source.lease("doc");
    source.report(lease, Action.FAIL_PERMANENTLY, 0);
    source.edit("doc", "newer", 0);
    source.report(lease, Action.COMPLETE, 0);

    target.restore(source.backUp());
    target.run("doc", Action.COMPLETE);

    assertThat(target.enqueue("doc", "repeat")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }
}
