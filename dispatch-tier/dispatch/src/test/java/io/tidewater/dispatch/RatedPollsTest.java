package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One worker keeps one poll open for its free slots, and a slow type has a backlog. */
class RatedPollsTest {
  private final Rig rig = new Rig(1, 16 << 20, 1, 1);
  private final FakeShard shard = rig.shards.getFirst();
  private final FakeLink link = new FakeLink(rig, rig.node(1), this::receive);
  private int free = 16;
  private boolean polling;
  private long lastId;

  @Test
  void aQuickTypeKeepsUp() {
    assertThat(quickJobsLeft()).isLessThan(100);
  }

  @Test
  @ExpectedToFail(
      value = "rated-type-starves-at-lone-poller",
      withExceptions = AssertionError.class)
  void soDoesOneThatArrivesAtHalfItsRate() {
    rig.setPolicy("quick", Policies.rate(20));
    assertThat(quickJobsLeft()).isLessThan(100);
  }

  private long quickJobsLeft() {
    poll();
    for (int i = 0; i < 800; i++) {
      shard.enqueue("quick", 100, Nanos.MILLI);
      shard.enqueue("slow", 100, Nanos.MILLI);
      rig.runMillis(100);
    }
    return shard.unfinished.values().stream().filter(job -> job.type.equals("quick")).count();
  }

  private void poll() {
    if (!polling && free > 0) {
      polling = true;
      link.request(
          new WorkerRequest.Poll(
              ++lastId, Rig.QUEUE, List.of(), free, 20_000, 60_000, false, 0, null));
    }
  }

  private void receive(Message message) {
    if (message instanceof WorkerReply.Deliveries deliveries) {
      for (var job : deliveries.jobs()) {
        free--;
        long millis = job.job().type().equals("quick") ? 5 : rig.random.nextInt(4_000, 6_000);
        rig.after(
            millis * Nanos.MILLI, () -> finish(Outcome.of(job.lease(), Outcome.Action.COMPLETE)));
      }
      polling = false;
      poll();
    }
  }

  private void finish(Outcome outcome) {
    free++;
    link.request(new WorkerRequest.Report(++lastId, List.of(outcome)));
    poll();
  }
}
