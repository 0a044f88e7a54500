package io.tidewater.server.scenarios.attempts;

import static io.tidewater.server.scenarios.SmallCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RedrivePolicyTest {
  private final SmallCluster cluster = new SmallCluster(1, 1, HostedNode::on);

  /** The gateway's own map may be of any age. */
  @Test
  void aMessageThatIsReceivedAgainComesWithThePolicyThatIsInForce() {
    cluster.enqueue("message");
    assertThat(receive().redrivePolicy()).isNull();
    assertThat(receive().redrivePolicy()).isEmpty();

    new Rules(cluster).setPolicy("*", Policy.EMPTY.withLabels(Map.of("sqs:RedrivePolicy", "new")));

    assertThat(receive().redrivePolicy()).isEqualTo("new");
  }

  private Delivery receive() {
    var poll = new WorkerRequest.Poll(1, QUEUE, List.of(), 1, 5_000, 500, true);
    return ((WorkerReply.Deliveries) cluster.ask(1, poll)).jobs().getFirst();
  }
}
