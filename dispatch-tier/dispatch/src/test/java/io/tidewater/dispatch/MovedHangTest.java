package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MovedHangTest {
  @Test
  @ExpectedToFail(
      value = "restart-gives-reserve-to-hung-type",
      withExceptions = AssertionError.class)
  void aDispatcherThatTakesOverAHungTypeKeepsTheReserveFromIt() {
    var rig = new Rig(1, 4 << 20, 1, 1);
    FakeShard shard = rig.shards.getFirst();
    LongStream.range(0, 100).forEach(_ -> shard.enqueue("hung", 10, 0));
    rig.runMillis(10_000);

    // Jobs of that type from another dispatcher fill all of the worker's slots but the reserve.
    List<LeaseToken> busy =
        LongStream.range(1_000, 1_030)
            .mapToObj(n -> new LeaseToken(new JobKey(1, n), 1, 2, n))
            .toList();
    new FakeLink(rig, rig.node(1), _ -> {})
        .request(new WorkerRequest.Subscribe(1, Rig.QUEUE, List.of(), 32, 3_600_000, busy));
    rig.runMillis(1_000);
    shard.enqueue("healthy", 10, 0);
    rig.runMillis(1_000);

    assertThat(rig.node(1).dispatcher.typeStats())
        .filteredOn(type -> type.name().type().equals("healthy"))
        .singleElement()
        .matches(type -> type.running() == 1);
  }
}
