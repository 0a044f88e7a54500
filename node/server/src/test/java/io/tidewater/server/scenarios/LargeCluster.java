package io.tidewater.server.scenarios;

import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.node.Node;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Founds a simulated cluster of any size. */
public final class LargeCluster {
  private LargeCluster() {}

  public static List<Host<HostedNode>> form(World world, int count, long quotaBytes) {
    List<Host<HostedNode>> hosts =
        IntStream.rangeClosed(1, count)
            .mapToObj(id -> world.addHost(id, machine -> HostedNode.in("", quotaBytes, machine)))
            .toList();
    found(world, hosts, HostedNode::node);
    return hosts;
  }

  public static <P extends Program> void found(
      World world, List<Host<P>> hosts, Function<P, Node> node) {
    hosts.forEach(Host::start);
    hosts.getFirst().connect(_ -> {}).send(new ControlRequest.Init(1, 3, hosts.size()));
    Node first = node.apply(hosts.getFirst().program());
    world.await("it forms", () -> first.topology().map().coversAllHashes(), 120_000);
  }
}
