package io.tidewater.server.rehearsal;

import io.tidewater.control.AddressBook;
import io.tidewater.control.Pacing;
import io.tidewater.platform.Network;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.server.node.Node;
import io.tidewater.server.node.NodeSettings;
import io.tidewater.world.Program;
import java.io.IOException;
import java.util.List;

/** A node as the program of a simulated host. */
public record HostedNode(Node node) implements Program {
  public static HostedNode on(Platform machine) throws IOException {
    return in("", 400 << 20, machine);
  }

  public static HostedNode in(String zone, long quotaBytes, Platform machine) throws IOException {
    return in(zone, quotaBytes, /* log= */ true, /* dispatch= */ true, machine);
  }

  /** Its address is its ID, and its seed is node 1. Each node leads a shard, as under load. */
  public static HostedNode in(
      String zone, long quotaBytes, boolean log, boolean dispatch, Platform machine)
      throws IOException {
    Pacing usual = Pacing.DEFAULT;
    var shardForEachNode =
        new Pacing(
            usual.downMillis(),
            usual.massOutageMillis(),
            usual.calmMillis(),
            usual.shardBytesMax(),
            usual.splits(),
            usual.dispatcherLoad(),
            Integer.MAX_VALUE,
            1,
            usual.circles());
    var settings =
        new NodeSettings(
            machine.self(),
            String.valueOf(machine.self()),
            "",
            zone,
            log,
            dispatch,
            List.of("1"),
            quotaBytes,
            4 << 20,
            8 << 20,
            shardForEachNode,
            /* holdsFormat= */ false);
    return with(settings, machine);
  }

  /** Each node's address must be its ID. */
  public static HostedNode with(NodeSettings settings, Platform machine) throws IOException {
    AddressBook book = Node.identify(machine.disk(), settings, machine.random());
    Network network =
        new Network() {
          @Override
          public void send(int node, Message message) {
            String address = book.addressOf(node);
            if (address != null) {
              machine.network().send(Integer.parseInt(address), message);
            }
          }

          @Override
          public boolean isBroken(int node) {
            return machine.network().isBroken(node);
          }
        };
    var platform =
        new Platform(
            machine.self(),
            machine.clock(),
            machine.random(),
            network,
            machine.background(),
            machine.disk(),
            machine.index());
    return new HostedNode(new Node(platform, settings, book));
  }

  @Override
  public void receive(int from, Message message) {
    node.receive(from, message);
  }

  @Override
  public void receive(Link client, Message message) {
    node.receive(client, message);
  }

  @Override
  public void closed(Link client) {
    node.closed(client);
  }

  @Override
  public void lagged(long nanos) {
    node.lagged(nanos);
  }

  @Override
  public void tick() {
    node.tick();
  }

  @Override
  public void flush() {
    node.flush();
  }
}
