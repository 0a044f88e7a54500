package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage.Report;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ForgottenEndingTest {
  private static final TypeName TYPE = new TypeName(RelayRig.QUEUE, "type");

  private final RelayRig rig = new RelayRig();

  @Test
  void aResentExpiryThatTheShardHasForgottenEndsNoSnooze() {
    enqueueUntilAnnounced();
    pull();
    Report expiry = reportOf(1, Action.EXPIRE, 0);
    send(List.of(expiry));
    pull();
    send(
        LongStream.range(0, 10_000)
            .mapToObj(i -> reportOf((1 << 20) + 16 * i, Action.RELEASE, 0))
            .toList());
    pull();
    send(List.of(reportOf(2 << 20, Action.RELEASE, 60_000)));
    assertThat(rig.first.program().jobIds).hasSize(3);

    rig.ask(rig.first, StubDispatcher::reopen);
    send(List.of(expiry));
    pull();

    assertThat(rig.first.program().jobIds).hasSize(3);
    rig.ask(rig.first, StubDispatcher::giveAllBack);
    rig.world.runFor(60_000);
    pull();
    assertThat(rig.first.program().jobIds).hasSize(4);
  }

  @Test
  void aLeaseOfTheNewRoundStillEndsAsItsWorkerSays() {
    enqueueUntilAnnounced();
    pull();
    send(List.of(reportOf(1, Action.RELEASE, 0)));
    pull();
    send(
        LongStream.range(0, 10_000)
            .mapToObj(i -> reportOf((1 << 20) + 16 * i, Action.RELEASE, 0))
            .toList());
    pull();
    rig.first.program().lastLeaseId = 1;
    rig.ask(rig.first, StubDispatcher::reopen);

    send(List.of(reportOf(2, Action.RELEASE, 60_000)));
    pull();

    assertThat(rig.first.program().jobIds).hasSize(3);
  }

  /** The producer's answer may come before the dispatcher has a round to pull in. */
  private void enqueueUntilAnnounced() {
    rig.enqueue("job", TYPE, 0);
    rig.world.await("the job is announced", () -> rig.first.program().waiting.contains(TYPE), 300);
  }

  private void pull() {
    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(TYPE)));
  }

  private void send(List<Report> reports) {
    rig.ask(rig.first, dispatcher -> dispatcher.report(rig.shardOf("job"), reports));
  }

  private Report reportOf(long leaseId, Action action, long millis) {
    var lease = new LeaseToken(rig.first.program().keys.getFirst(), 1, rig.first.id(), leaseId);
    return new Report(
        leaseId, new Outcome(lease, action, "", millis), /* sharedLoss= */ true, null, null, null);
  }
}
