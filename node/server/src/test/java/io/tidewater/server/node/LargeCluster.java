package io.tidewater.server.node;

import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.List;
import java.util.stream.IntStream;

/** Founds a simulated cluster of any size. */
final class LargeCluster {
  private LargeCluster() {}

  static List<Host<HostedNode>> form(World world, int count, long quotaBytes) {
    List<Host<HostedNode>> hosts =
        IntStream.rangeClosed(1, count)
            .mapToObj(id -> world.addHost(id, machine -> HostedNode.in("", quotaBytes, machine)))
            .toList();
    hosts.forEach(Host::start);
    hosts.getFirst().connect(_ -> {}).send(new ControlRequest.Init(1, 3, count));
    Node first = hosts.getFirst().program().node();
    world.await("it forms", () -> first.topology().map().coversAllHashes(), 120_000);
    return hosts;
  }
}
