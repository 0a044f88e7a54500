package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Outcome.Status;
import io.tidewater.protocol.message.RelayMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of two shards goes on feeding its dispatcher, with start leases that are already over. */
class StartLeaseTest {
  private final Rig rig = new Rig(1, 8_000_000, 1, 2);
  private final FakeShard unsure = rig.shards.getFirst();
  private final FakeShard sure = rig.shards.getLast();
  private final Probe worker = new Probe(rig);

  @BeforeEach
  void runOneJobAndBufferAnother() {
    worker.subscribe(1);
    rig.runMillis(1_000);
    unsure.enqueue("mail", 100, 0);
    unsure.enqueue("mail", 100, 0);
    rig.runMillis(10);
    unsure.unconfirmedMillis = RelayMessage.START_LEASE_MILLIS;
    rig.runMillis(200);
  }

  @Test
  void itsRunningJobCompletesButNoOtherStarts() {
    long request = worker.report(worker.leases.getFirst(), Action.COMPLETE);
    unsure.enqueue("mail", 100, 0);
    unsure.enqueue("sms", 100, 0);
    rig.runMillis(2_000);

    assertThat(worker.statusOf(request)).isEqualTo(Status.OK);
    assertThat(worker.leases).hasSize(1);
  }

  @Test
  void theOtherShardsJobsOfTheSameTypePassBy() {
    worker.report(worker.leases.getFirst(), Action.COMPLETE);
    FakeJob job = sure.enqueue("mail", 100, 0);
    rig.runMillis(1_000);

    assertThat(worker.leases).hasSize(2);
    assertThat(worker.leases.getLast().key()).isEqualTo(job.key);
  }

  @Test
  void nothingIsPulledMeanwhileAndStartsResumeInTheSameRound() {
    worker.report(worker.leases.getFirst(), Action.COMPLETE);
    long round = unsure.round();
    rig.runMillis(2_000);
    assertThat(unsure.pulls).isZero();

    unsure.unconfirmedMillis = 0;
    rig.runMillis(150);

    assertThat(worker.leases).hasSize(2);
    assertThat(unsure.round()).isEqualTo(round);
  }
}
