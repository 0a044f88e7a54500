package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.lead.Cuts;
import io.tidewater.log.store.Sequences;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.ShardRequest.HoldForBackup;
import io.tidewater.protocol.message.ShardRequest.HoldForBackup.Step;
import io.tidewater.protocol.wire.Codec;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup reads a shard's records as they were at its cut, whatever has become of them since. */
class BackupCutTest {
  private static final Codec<JobView> VIEWS = Codec.of(JobView.class);
  private static final Selection FILLERS = new Selection("", "type", 0, Long.MAX_VALUE, List.of());

  private final ShardUser user = new ShardUser(new LogCluster(1, 64_000_000));
  private final LogCluster cluster = user.cluster;

  /** Each with all that a backup has of it. */
  private static List<String> exactly(List<JobView> views) {
    return views.stream()
        .map(view ->
            view.job().id()
                + " "
                + view.state()
                + " "
                + HexFormat.of().formatHex(VIEWS.encode(view)))
        .toList();
  }

  /** Of every kind, and in all shards. */
  private long recordsOnLeader() {
    cluster.world.runFor(3_000);
    return cluster.host(1).program().leaders.values().stream()
        .mapToLong(leader ->
            new Sequences(leader.store())
                .list(Sequences.Kind.ALL, 0, Long.MAX_VALUE, 100_000)
                .length)
        .sum();
  }

  private void changeAtRandom(SplittableRandom random, int changes) {
    for (int i = 0; i < changes; i++) {
      String id = "job" + random.nextInt(12);
      JobView now = cluster.lookUp(id).stream().filter(JobView::isWhole).findAny().orElse(null);
      if (now == null) {
        user.enqueue(id, "first " + i);
      } else if (now.state() == JobView.State.DEAD) {
        if (random.nextBoolean()) {
          cluster.redrive(id);
        } else {
          user.sweep(
              Operation.DELETE_DEAD, new Selection("", "", 0, Long.MAX_VALUE, List.of(now.key())));
        }
      } else {
        switch (random.nextInt(5)) {
          case 0 -> user.run(id, Action.COMPLETE);
          case 1 -> user.run(id, Action.FAIL_PERMANENTLY);
          case 2 -> cluster.cancel(id);
          default -> user.edit(id, "edit " + i, 0);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void overlappingBackupsEachHaveTheirOwnMomentThroughAFailoverAndASplit(int seed) {
    var random = new SplittableRandom(seed);
    cluster.setRarePolicy(Policy.EMPTY.withRemember(1_500L).withKeepFinished(HOUR));
    changeAtRandom(random, 40);
    if (seed % 2 == 0) {
      cluster.enqueueBacklog("filler", 2_000);
    }
    List<HeldBackup> backups = new ArrayList<>();
    List<List<String>> jobs = new ArrayList<>();
    List<List<String>> finished = new ArrayList<>();
    for (long cut = 1; cut <= 2; cut++) {
      backups.add(HeldBackup.of(cluster, cut));
      jobs.add(exactly(backups.getLast().jobs()));
      finished.add(exactly(backups.getLast().finished()));
      assertThat(jobs.getLast())
          .isNotEmpty()
          .containsAll(exactly(user.sweep(Operation.EXPORT, ALL)));
      changeAtRandom(random, 40);
      user.sweep(Operation.PURGE, FILLERS);
      cluster.lead(2);
      cluster.lead(1);
    }
    cluster.startSplit();
    cluster.world.runFor(5_000);
    cluster.finishSplit();
    cluster.world.runFor(2_000);

    for (int i = 0; i < backups.size(); i++) {
      assertThat(exactly(backups.get(i).jobs())).isEqualTo(jobs.get(i));
      assertThat(exactly(backups.get(i).finished())).hasSameElementsAs(finished.get(i));
      backups.get(i).end();
    }
    for (int i = 0; i < 12; i++) {
      if (cluster.lookUp("job" + i).stream().anyMatch(view -> view.state() == JobView.State.DEAD)) {
        cluster.redrive("job" + i);
      }
      cluster.cancel("job" + i);
    }
    cluster.world.runFor(3_000);
    assertThat(recordsOnLeader()).isEqualTo(cluster.jobsOn(1));
  }

  @Test
  void aLargeBatchHasTheCountsOfTheCutThoughItsBlocksHaveChangedAndGone() {
    String batch = open(Awaits.of(Awaits.PARTS_MAX));
    complete(batch, 70_000);
    List<String> atCut = exactly(user.sweep(Operation.EXPORT, ALL));
    var backup = HeldBackup.of(cluster, 1);

    complete(batch, 70_001);
    cluster.cancel("final");

    assertThat(exactly(backup.jobs())).isEqualTo(atCut);
    backup.end();
    assertThat(recordsOnLeader()).isZero();
  }

  private String open(Awaits awaits) {
    NewJob job = ShardUser.job("final", "final", 0).waiting(awaits, null);
    var reply =
        (ShardReply.Enqueued)
            cluster.ask(
                job.id(),
                shard -> new ShardRequest.Enqueue(1, shard, 77, 0, new long[] {1}, List.of(job)));
    return requireNonNull(reply.results().getFirst().batch());
  }

  private void complete(String batch, int part) {
    user.enqueue(PartId.of(batch, part), "part");
    cluster.complete(PartId.of(batch, part));
    cluster.world.runFor(1_000);
  }

  @Test
  void whatHasBeenReadIsFreedAndTheRestIsKept() {
    cluster.enqueueAtOnce("job", 100);
    var backup = HeldBackup.of(cluster, 1);
    user.sweep(Operation.PURGE, ALL);
    assertThat(cluster.jobsOn(1)).isZero();
    assertThat(recordsOnLeader()).isEqualTo(100);

    var page = (ShardReply.Page) backup.step(Operation.EXPORT, 0, backup.mark().jobs(), 60);
    backup.renew(LogCluster.MIDDLE - 1, page.cursor());
    assertThat(recordsOnLeader()).as("if only some hashes were read").isEqualTo(100);
    backup.renew(Long.MAX_VALUE, page.cursor());

    assertThat(recordsOnLeader()).isEqualTo(40);
    assertThat(backup.jobsFrom(page.cursor())).hasSize(40);
  }

  @Test
  void aBackupThatIsNotHeardFromFreesItsRoomWithinAMinuteAndCannotGoOn() {
    cluster.enqueueBacklog("job", 2_000);
    var backup = HeldBackup.of(cluster, 1);
    user.sweep(Operation.PURGE, ALL);

    cluster.world.runFor(HoldForBackup.LASTS_MILLIS / 2);
    cluster.lead(2);
    cluster.lead(1);
    cluster.world.runFor(HoldForBackup.LASTS_MILLIS / 2);

    assertThat(recordsOnLeader()).isZero();
    assertThat(backup.renew(Long.MAX_VALUE, backup.mark().jobs())).isFalse();
    assertThat(backup.step(Operation.EXPORT, 0, backup.mark().jobs(), 10))
        .isInstanceOfSatisfying(
            Refusal.Rejected.class,
            refusal -> assertThat(refusal.code()).isEqualTo(HoldForBackup.LAPSED));
  }

  @Test
  void aFullClusterIsBackedUpButGivesUpItsHoldOnceThatKeepsNewJobsOut() {
    var full = new ShardUser(new LogCluster(1, 4_000_000));
    int saved = 0;
    while (full.enqueue("job" + saved, "x".repeat(10_000)) == EnqueueResult.Status.SAVED) {
      saved++;
    }
    var backup = HeldBackup.of(full.cluster, 1);
    full.cluster.cancel("job0");
    full.cluster.world.runFor(3_000);
    assertThat(backup.jobs()).hasSize(saved);

    full.sweep(Operation.PURGE, ALL);
    full.cluster.world.runFor(5_000);

    assertThat(full.enqueue("new", "x".repeat(10_000))).isEqualTo(EnqueueResult.Status.SAVED);
    assertThat(backup.renew(Long.MAX_VALUE, backup.mark().jobs())).isFalse();
  }

  @Test
  void aMergeBringsBackAnEditedJobThatOnlyABackupStillHolds() {
    user.enqueue("job", "first");
    user.edit("job", "second", 0);
    List<JobView> earlier = user.backUp();
    var _ = HeldBackup.of(cluster, 1);
    user.sweep(Operation.PURGE, ALL);

    user.merge(earlier);

    assertThat(user.contents()).containsExactly("second DEAD");
  }

  private List<Message> enqueueWithoutWaiting() {
    List<Message> replies = new ArrayList<>();
    List<NewJob> jobs = List.of(ShardUser.job("late", "", 0));
    cluster
        .host(1)
        .connect(replies::add)
        .send(new ShardRequest.Enqueue(1, 1, 77, 0, new long[] {1}, jobs));
    return replies;
  }

  @Test
  void nothingAfterAMarkIsConfirmedUntilEveryShardHasMarked() {
    HeldBackup.send(cluster, 0, 1, Step.MARK, null);
    List<Message> replies = enqueueWithoutWaiting();
    cluster.world.runFor(Cuts.PAUSE_MILLIS_MAX / 2);
    assertThat(replies).isEmpty();

    assertThat(HeldBackup.send(cluster, 0, 1, Step.RESUME, null).mark()).isNotNull();

    cluster.world.await("the reply", () -> !replies.isEmpty(), 100);
  }

  @Test
  void aShardThatHasWaitedTooLongGoesOnAndVoidsTheCut() {
    HeldBackup.send(cluster, 0, 1, Step.MARK, null);
    List<Message> replies = enqueueWithoutWaiting();

    cluster.world.await("the reply", () -> !replies.isEmpty(), Cuts.PAUSE_MILLIS_MAX + 100);

    assertThat(HeldBackup.send(cluster, 0, 1, Step.RESUME, null).mark()).isNull();
  }

  @Test
  void aChangeOfLeaderVoidsTheCutAlsoIfTheMarkIsSentAgain() {
    HeldBackup.send(cluster, 0, 1, Step.MARK, null);
    cluster.world.runFor(100);
    cluster.lead(2);

    HeldBackup.send(cluster, 0, 1, Step.MARK, null);

    assertThat(HeldBackup.send(cluster, 0, 1, Step.RESUME, null).mark()).isNull();
  }

  @Test
  void theLastReleasesBackupIsRefusedOnceTheFormatIsRaised() {
    assertThat(cluster.ask("", shard -> new ShardRequest.HoldEnds(1, shard, 0, 42, HOUR, false)))
        .isInstanceOf(Refusal.Rejected.class);
  }
}
