package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How a busy queue keeps its workers' messages few. */
class GroupingTest {
  private final Rig rig = new Rig(1, 8_000_000, 1, 1);
  private long runMillis = 10;
  private long lastId;
  private int slackMillis;
  private int deliveries;
  private int deliveriesSoonAfterConfirmation;

  @Test
  void aWorkerIsRefilledAsItsReportIsConfirmed() {
    start(500);
    deliveries = 0;
    deliveriesSoonAfterConfirmation = 0;
    rig.runMillis(1_000);
    assertThat(deliveriesSoonAfterConfirmation).isGreaterThan(deliveries * 9 / 10);
  }

  @Test
  void aFullFleetGetsSlackOnlyOnceItsJobsTakeLongerThanUsual() {
    start(25);
    assertThat(slackMillis).isLessThan(3);
    runMillis = 100;
    rig.runMillis(600);
    assertThat(slackMillis).isGreaterThan(20);
  }

  private void start(int workers) {
    for (int i = 0; i < workers; i++) {
      new Worker();
    }
    rig.every(
        Nanos.MILLI,
        () -> {
          for (int i = 0; i < 8; i++) {
            rig.shards.getFirst().enqueue("mail", 100, 0);
          }
        });
    rig.runMillis(4_100);
  }

  private final class Worker {
    private final FakeLink link = new FakeLink(rig, rig.node(1), this::receive);
    private long confirmedAt;

    Worker() {
      link.request(new WorkerRequest.Subscribe(++lastId, Rig.QUEUE, List.of(), 4, 0, List.of()));
    }

    private void receive(Message message) {
      if (!(message instanceof WorkerReply.Deliveries got)) {
        confirmedAt = rig.monotonicNanos();
        return;
      }
      slackMillis = got.slackMillis();
      deliveries++;
      if (rig.monotonicNanos() - confirmedAt < 2 * Nanos.MILLI) {
        deliveriesSoonAfterConfirmation++;
      }
      List<Outcome> outcomes =
          got.jobs().stream().map(job -> Outcome.of(job.lease(), Outcome.Action.COMPLETE)).toList();
      rig.after(
          runMillis * Nanos.MILLI,
          () -> link.request(new WorkerRequest.Report(++lastId, outcomes)));
    }
  }
}
