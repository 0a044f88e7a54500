package io.tidewater.server.scenarios.damage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.OnlyCopy;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An only copy loses its index just after an edit, before its node has saved the new map. */
class SalvagedPolicyTest {
  @ParameterizedTest(name = "index readable: {0}")
  @ValueSource(booleans = {true, false})
  void aConfirmedPauseHolds(boolean readable) {
    OnlyCopy node = new OnlyCopy(1);
    node.save(List.of("job"));
    node.turnTheLogOver();
    // The map is saved by the threads that read.
    node.drive.setReadDelayMillis(200);
    var pause = new PolicyChange(Policy.EMPTY.withPaused(true), List.of());
    for (String type : List.of("other", "a")) {
      var edit = new ControlRequest.ChangePolicy(1, new TypeName(SmallCluster.QUEUE, type), pause);
      assertThat(node.cluster.ask(1, edit)).isInstanceOf(ControlReply.PolicyFound.class);
    }

    node.drive.setReadDelayMillis(0);
    node.loseIndex(readable);
    node.salvageAndRedrive();

    for (long end = node.world.nowMillis() + 3_000; node.world.nowMillis() < end; ) {
      assertThat(node.work(1, 100)).isEmpty();
      node.world.runFor(10);
    }
    new Rules(node.cluster).setPolicy("a", Policy.EMPTY.withPaused(false));
    assertThat(node.work(1, 1_000)).containsExactly("job");
  }
}
