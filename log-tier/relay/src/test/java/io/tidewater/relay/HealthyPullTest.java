package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage.Pull;
import java.util.List;
import org.junit.jupiter.api.Test;

class HealthyPullTest {
  private static final TypeName SLOW = new TypeName(RelayRig.QUEUE, "slow");
  private static final TypeName HEALTHY = new TypeName(RelayRig.QUEUE, "healthy");

  private final RelayRig rig = new RelayRig();

  @Test
  void aHealthyTypesOldJobsDoNotWaitBehindTheDrainsMeter() {
    rig.enqueue(SLOW, 0);
    rig.enqueue(HEALTHY, 0);
    rig.world.runFor(60_000);
    rig.node.execute(node -> node.drainMeter().limit(0));

    List<Pull> pulls = List.of(pullOf(SLOW), pullOf(HEALTHY).ofHealthyType());
    rig.ask(rig.first, dispatcher -> dispatcher.send(pulls));

    assertThat(rig.first.program().jobIds).containsExactly(RelayRig.idOf(HEALTHY));
  }

  private static Pull pullOf(TypeName name) {
    return new Pull(name, 100, 1 << 20, false);
  }
}
