package io.tidewater.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.control.AddressBook;
import io.tidewater.protocol.message.Message;
import io.tidewater.server.node.Node;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.runtime.Loops;
import io.tidewater.server.runtime.Strand;
import io.tidewater.server.runtime.SystemClock;
import io.tidewater.server.security.Security;
import io.tidewater.transport.Acceptor;
import io.tidewater.transport.Connection;
import io.tidewater.transport.Handshake;
import io.tidewater.transport.Receiver;
import io.tidewater.transport.Settings;
import io.tidewater.transport.TransportException;
import io.tidewater.world.World;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeersTest implements Acceptor, Receiver {
  private final CompletableFuture<Integer> bytesThroughHeartbeat = new CompletableFuture<>();
  private int bytesReceived;

  @Test
  @SuppressWarnings("AddressSelection")
  void noHeartbeatArrivesOverALinkThatHasNotCarriedAJumboFrame() throws Exception {
    InetSocketAddress peer;
    try (var free = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      peer = (InetSocketAddress) free.getLocalSocketAddress();
    }
    World world = new World(1);
    var disk = world.addHost(1, HostedNode::on).drive();
    List<String> seeds = List.of("127.0.0.1:" + peer.getPort());
    AddressBook book = AddressBook.open(disk, 1, "here:1", seeds, world.random());
    Settings wire = Settings.of(Node.codec());
    try (Loops loops = new Loops(1);
        var _ = loops.front().listen(peer, wire, this)) {
      Strand idle =
          new Strand(
              loops.main(),
              () -> {
                throw new AssertionError("nothing is delivered");
              });
      var limits = new NetLimits(100, 64 << 20, 64 << 20, () -> Integer.MAX_VALUE);
      new Peers(
              idle,
              idle,
              loops,
              wire,
              book,
              new SystemClock(),
              new Security(null, null, "localhost"),
              limits,
              (_, _) -> Optional.empty())
          .send(-1, new ConsensusMessage.Urgent(List.of(), null));
      assertThat(bytesThroughHeartbeat.get(1, TimeUnit.MINUTES)).isGreaterThan(9_000);
    }
  }

  @Override
  public Handshake.Welcome identity() {
    return new Handshake.Welcome(0, 2);
  }

  @Override
  public Receiver accept(Connection connection, Handshake.Hello hello) {
    return this;
  }

  @Override
  public void received(Connection connection, List<Message> messages, int bytes) {
    bytesReceived += bytes;
    if (messages.stream().anyMatch(ConsensusMessage.class::isInstance)) {
      bytesThroughHeartbeat.complete(bytesReceived);
    }
  }

  @Override
  public void closed(Connection connection, TransportException cause) {}
}
