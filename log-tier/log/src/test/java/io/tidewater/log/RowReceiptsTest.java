package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.protocol.EnqueueResult.Status.DUPLICATE;
import static io.tidewater.protocol.EnqueueResult.Status.INVALID;
import static io.tidewater.protocol.EnqueueResult.Status.QUOTA_EXHAUSTED;
import static io.tidewater.protocol.EnqueueResult.Status.SAVED;
import static io.tidewater.protocol.EnqueueResult.Status.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.RowReceipt;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each send comes from a new relay with another token, so no mark can recognise it. */
class RowReceiptsTest {
  private static final NewJob JOB = ShardUser.job("doc", "first", 0);

  private ShardUser user = new ShardUser();
  private long relays;

  @Test
  void aRowMakesNoSecondJobLongAfterItsFirstHasFinished() {
    assertThat(send(JOB, 1)).isEqualTo(SAVED);
    user.cluster.complete("doc");
    user.cluster.world.runFor(400_000);

    assertThat(send(JOB, 1)).isEqualTo(SAVED);
    assertThat(user.contents()).isEmpty();
    assertThat(send(JOB, 2)).as("another row with that ID").isEqualTo(SAVED);
    assertThat(user.contents()).hasSize(1);
  }

  @Test
  void aRowThatWasADuplicateOrAnEditHasNoLaterEffect() {
    NewJob edit = ShardUser.job("doc", "edited", 0).withOptions(0, true);
    assertThat(List.of(send(JOB, 1), send(JOB, 2), send(edit, 3)))
        .containsExactly(SAVED, DUPLICATE, DUPLICATE);
    user.cluster.cancel("doc");

    assertThat(List.of(send(JOB, 2), send(edit, 3))).containsOnly(SAVED);
    assertThat(user.contents()).isEmpty();
  }

  @Test
  void aRowIsNotSavedBeforeTheOneThatItFollows() {
    NewJob edit = ShardUser.job("doc", "edited", 0).withOptions(0, true);
    assertThat(send(edit, Origin.ofRow(2, now(), 1L))).isEqualTo(QUOTA_EXHAUSTED);
    assertThat(user.contents()).isEmpty();

    send(JOB, 1);
    assertThat(send(edit, Origin.ofRow(2, now(), 1L))).isEqualTo(DUPLICATE);
    assertThat(user.contents()).containsExactly("edited WAITING");
  }

  @Test
  void aRowThatWasInvalidStaysSo() {
    NewJob retyped = new NewJob("doc", "q", "other", 0, 0, Map.of(), new byte[0]);
    send(JOB, 1);
    assertThat(send(retyped.withOptions(0, true), 2)).isEqualTo(INVALID);
    user.cluster.cancel("doc");

    assertThat(send(retyped.withOptions(0, true), 2)).isEqualTo(INVALID);
    assertThat(user.contents()).isEmpty();
  }

  @Test
  void aFrozenRelaysCopyMakesNoJobWheneverItComesAndNoReceiptIsLeft() {
    long readAfter = now();
    send(JOB, 1);
    user.cluster.complete("doc");
    assertThat(release(JOB, 1)).isEqualTo(1);

    for (int i = 0; i < 16; i++) {
      assertThat(send(JOB, 1, readAfter)).isIn(SAVED, UNKNOWN);
      assertThat(user.contents()).isEmpty();
      user.cluster.world.runFor(5_000);
    }
    assertThat(user.sweep(Operation.EXPORT, ALL)).isEmpty();
  }

  @Test
  void aRestoredClusterKnowsTheRowAndCanReleaseIt() {
    send(JOB, 1);
    user.cluster.complete("doc");
    var backup = user.backUp();
    user = new ShardUser();
    user.restore(backup);

    assertThat(send(JOB, 1)).isEqualTo(SAVED);
    assertThat(user.contents()).isEmpty();
    release(JOB, 1);
    user.cluster.world.runFor(RowReceipt.KEPT_MILLIS + 5_000);
    assertThat(user.sweep(Operation.EXPORT, ALL)).isEmpty();
  }

  @Test
  void receiptsFollowTheirJobsThroughASplitAndToAnotherLeader() {
    user = new ShardUser(new LogCluster(1, 16_000_000));
    LogCluster cluster = user.cluster;
    List<NewJob> jobs = IntStream.range(0, 30).mapToObj(i -> JOB.withId("job" + i)).toList();
    for (NewJob job : jobs) {
      send(job, 1);
      cluster.cancel(job.id());
    }
    cluster.startSplit();
    for (int i = 0; i < 100; i++) {
      cluster.world.runFor(50);
      cluster.finishSplit();
    }
    cluster.lead(2);

    assertThat(cluster.host(2).program().log.replicas()).hasSize(2);
    assertThat(jobs).map(job -> send(job, 1)).containsOnly(SAVED);
    assertThat(cluster.jobsOn(2)).isZero();
  }

  @Test
  void aQueuesQuotaBoundsItsOpenReceiptsAndTheirReleaseMakesRoom() {
    user.cluster.setPolicies(Map.of(new TypeName("q", "*"), Policy.EMPTY.withQueueQuota(5_000L)));
    user.cluster.world.runFor(250);
    int taken = 0;
    while (taken < 1_000 && send(JOB, taken) != QUOTA_EXHAUSTED) {
      taken++;
    }
    assertThat(taken).isBetween(20, 200);

    IntStream.range(0, taken).forEach(row -> release(JOB, row));
    user.cluster.world.runFor(2_000);
    assertThat(send(JOB, taken)).isEqualTo(DUPLICATE);
  }

  private EnqueueResult.Status send(NewJob job, long row) {
    return send(job, row, now());
  }

  private EnqueueResult.Status send(NewJob job, long row, long readAfterMillis) {
    return send(job, Origin.ofRow(row, readAfterMillis, null));
  }

  private EnqueueResult.Status send(NewJob job, Origin origin) {
    long relay = ++relays;
    List<Origin> origins = List.of(origin);
    var reply =
        user.cluster.ask(
            job.id(),
            shard ->
                new ShardRequest.Enqueue(1, shard, relay, 1, new long[] {1}, List.of(job), origins)
                    .ownedBy(relay));
    return ((ShardReply.Enqueued) reply).results().getFirst().status();
  }

  private int release(NewJob job, long row) {
    return ask(job.id(), List.of(new RowReceipt(job.queue(), JobKey.hashOf(job.id()), row)))
        .count();
  }

  private long now() {
    return ask("any", List.of()).nowMillis();
  }

  private ShardReply.ReceiptsReleased ask(String id, List<RowReceipt> receipts) {
    return (ShardReply.ReceiptsReleased)
        user.cluster.ask(id, shard -> new ShardRequest.ReleaseReceipts(1, shard, receipts));
  }
}
