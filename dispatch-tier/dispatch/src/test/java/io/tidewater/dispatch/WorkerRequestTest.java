package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.WorkerReply;
import java.util.List;
import org.jspecify.annotations.NullUnmarked;
import org.junit.jupiter.api.Test;

@NullUnmarked
class WorkerRequestTest {
  private final Rig rig = new Rig(1, 8_000_000, 1, 1);
  private final FakeShard shard = rig.shards.getFirst();
  private final Probe worker = new Probe(rig);

  @Test
  void aTypeThatNobodyHandlesWaitsInTheLogVisiblyAndUncharged() {
    worker.subscribe(4, "mail");
    rig.runMillis(10);
    FakeJob job = shard.enqueue("video", 100_000, 0);
    rig.runMillis(5_000);
    assertThat(job.dispatched).isFalse();
    assertThat(shard.pulls).isZero();
    assertThat(rig.node(1).dispatcher.typeStats())
        .extracting(NodeStats.DispatchType::cause)
        .containsExactly(NodeStats.Cause.NO_WORKERS);

    worker.subscribe(4, "video");
    rig.runMillis(20);
    assertThat(worker.leases).singleElement().extracting(lease -> lease.attempt()).isEqualTo(1);
  }

  @Test
  void aPollThatWillNotWaitStillGetsJobsFromTheLog() {
    shard.enqueue("mail", 100, 0);
    rig.runMillis(1_000);
    worker.poll(10, 0);
    rig.runMillis(20);
    assertThat(worker.leases).hasSize(1);
  }

  @Test
  void anIdlePollIsAnsweredEmptyAfterItsWait() {
    long poll = worker.poll(1, 2_000);
    rig.runMillis(1_990);
    assertThat(worker.replies).isEmpty();
    rig.runMillis(30);
    assertThat(worker.replies.get(poll)).isEqualTo(new WorkerReply.Deliveries(poll, List.of()));
  }

  @Test
  void aLonePollerThatFinishesNothingStillGetsEveryJob() {
    for (int i = 0; i < 200; i++) {
      shard.enqueue("type" + i % 3, 100, i * 5L * Nanos.MILLI);
    }
    for (int i = 0; i < 200; i++) {
      worker.poll(1, 0);
      rig.runMillis(20);
    }
    assertThat(worker.leases).hasSize(200);
  }

  @Test
  void jobsThatAreReadyTogetherShareAMessage() {
    var second = new Probe(rig);
    worker.subscribe(4);
    second.subscribe(4);
    rig.runMillis(10);
    for (int i = 0; i < 6; i++) {
      shard.enqueue("type" + i, 100, 0);
    }
    rig.runMillis(10);
    assertThat(worker.leases.size() + second.leases.size()).isEqualTo(6);
    assertThat(worker.messagesWithJobs + second.messagesWithJobs).isEqualTo(2);
  }

  @Test
  void workersTakeTurnsUnderLightLoad() {
    var first = new FakeWorker(rig, List.of(), 100, false, FakeWorker.sleeping(rig, 1));
    var second = new FakeWorker(rig, List.of(), 100, false, FakeWorker.sleeping(rig, 1));
    for (int i = 1; i <= 100; i++) {
      shard.enqueue("mail", 100, i * 20L * Nanos.MILLI);
    }
    rig.runMillis(2_100);
    assertThat(List.of(first.started, second.started)).containsExactly(50, 50);
  }

  @Test
  void aTypeThatFewWorkersHandleIsNotStarvedByOneThatAllDo() {
    var generalist = new FakeWorker(rig, List.of(), 2, false, FakeWorker.sleeping(rig, 50));
    var specialist = new FakeWorker(rig, List.of("mail"), 20, false, FakeWorker.sleeping(rig, 50));
    for (int i = 0; i < 5_000; i++) {
      shard.enqueue("mail", 100, 0);
    }
    rig.runMillis(2_000);
    FakeJob video = shard.enqueue("video", 100, 0);
    rig.runMillis(60);
    assertThat(video.starts).isEqualTo(1);
    assertThat(generalist.started).isGreaterThan(70);
    assertThat(specialist.started).isGreaterThan(700);
  }

  @Test
  void aHandlerThatHangsPastTheLongestRunCostsOnlyItsOwnSlot() {
    rig.setPolicy("*", Policies.maxRunMillis(500));
    worker.subscribe(2);
    shard.enqueue("mail", 100, 0);
    rig.runMillis(32_000);
    assertThat(worker.leases).hasSize(2);
  }

  @Test
  void badRequestsAreRejectedWithTheirCause() {
    worker.subscribe(1);
    shard.enqueue("mail", 100, 0);
    rig.runMillis(20);
    long slots = worker.subscribe(-1);
    long type = worker.subscribe(1, "*");
    long max = worker.poll(0, 0);
    long expire = worker.report(worker.leases.getFirst(), Outcome.Action.EXPIRE);
    rig.runMillis(10);
    assertThat(rejectionOf(slots)).startsWith("slots must be");
    assertThat(rejectionOf(type)).isEqualTo("type must not be *");
    assertThat(rejectionOf(max)).startsWith("max must be");
    assertThat(rejectionOf(expire)).contains("EXPIRE");
  }

  private String rejectionOf(long request) {
    return ((Refusal.Rejected) worker.replies.get(request)).message();
  }
}
