package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.message.RelayMessage;
import org.junit.jupiter.api.Test;

class SlowOpeningTest {
  private final Rig rig = new Rig(1, 8_000_000, 1, 1);
  private final FakeShard shard = rig.shards.getFirst();
  private final Rig.Node node = rig.node(1);

  @Test
  void aRoundLastsWhileItsRelayRepeatsTheOpening() {
    rig.runMillis(10);
    shard.cut = true;
    var open = new RelayMessage.Open(1, shard.epoch, shard.round() + 1);
    for (int i = 0; i < 10; i++) {
      node.handle(dispatcher -> dispatcher.receive(Rig.SHARD_NODES + 1, open));
      rig.runMillis(RelayMessage.HEARTBEAT_MILLIS);
    }
    assertThat(node.dispatcher.holdsJobs()).as("the round is open").isTrue();

    rig.runMillis(RelayMessage.SILENCE_MILLIS);
    assertThat(node.dispatcher.holdsJobs()).as("the round is open").isFalse();
  }
}
