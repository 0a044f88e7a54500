package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuspectsElsewhereTest {
  @ParameterizedTest(name = "polls: {0}")
  @ValueSource(booleans = {false, true})
  void aDispatcherThatHoldsOnlyCrashSuspectsCallsForAWorker(boolean polls) {
    var rig = new Rig(1, 4 << 20, 2, 2);
    new FakeWorker(rig, List.of(), 4, polls, FakeWorker.sleeping(rig, 1));
    // Each dispatcher has just lost a worker, and so still fetches jobs.
    for (Rig.Node node : rig.nodes) {
      var crashed = new FakeLink(rig, node, _ -> {});
      crashed.request(
          polls
              ? new WorkerRequest.Poll(1, Rig.QUEUE, List.of(), 4, 20_000, 0)
              : new WorkerRequest.Subscribe(1, Rig.QUEUE, List.of(), 4, 0, List.of()));
      crashed.close();
    }
    rig.runMillis(500);
    List<FakeJob> suspects =
        rig.shards.stream().map(shard -> shard.enqueue("a", 10, Nanos.MILLI)).toList();
    suspects.forEach(job -> job.sharedLosses = Relayed.LOSSES_OF_A_SUSPECT);
    rig.runMillis(2_000);

    assertThat(suspects).allMatch(job -> job.finished);
  }
}
