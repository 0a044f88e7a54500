package io.tidewater.server.scenarios;

import io.tidewater.protocol.ClosedForRestore;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.world.Host;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes a small cluster's policies and limits, and lets each change spread. */
public record Rules(SmallCluster cluster) {
  public void setPolicy(String type, Policy policy) {
    var change = new PolicyChange(policy, List.of());
    ask(new ControlRequest.ChangePolicy(1, new TypeName(SmallCluster.QUEUE, type), change));
  }

  /** With null it opens the cluster again. */
  public void closeFor(@Nullable String backup) {
    Policy policy = backup == null ? Policy.EMPTY : ClosedForRestore.policyFor(backup);
    ask(
        new ControlRequest.ChangePolicy(
            1, ClosedForRestore.POLICY, PolicyChange.restoring(policy)));
  }

  public void putLimit(String name, Limit limit) {
    ask(new ControlRequest.PutLimit(1, name, limit));
  }

  /** One of the nodes leads. */
  private void ask(ControlRequest request) {
    cluster.hosts.stream().filter(Host::isUp).forEach(host -> cluster.ask(host.id(), request));
    cluster.world.runFor(1_000);
  }
}
