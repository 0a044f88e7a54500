package io.tidewater.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.consensus.Room;
import io.tidewater.consensus.raft.Health;
import io.tidewater.consensus.raft.RaftMessage;
import io.tidewater.control.AddressBook;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.message.Message;
import io.tidewater.server.node.Node;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.runtime.Loops;
import io.tidewater.server.runtime.Strand;
import io.tidewater.server.security.Security;
import io.tidewater.transport.Acceptor;
import io.tidewater.transport.Addresses;
import io.tidewater.transport.Connection;
import io.tidewater.transport.Handshake;
import io.tidewater.transport.ProtocolVersions;
import io.tidewater.transport.Receiver;
import io.tidewater.transport.Settings;
import io.tidewater.transport.TransportException;
import io.tidewater.world.World;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One port stands for both the follower's and its leader's, which the follower knows as a seed. */
class WayBackTest implements Acceptor {
  private static final int FOLLOWER = 1;
  private static final int LEADER = -1;
  private static final Health SOUND =
      new Health(Room.AVAILABLE, 0, true, true, null, null, null, null, null);
  private static final Message ACK =
      new ConsensusMessage.Urgent(List.of(new RaftMessage.Ack(1, 1, 1, 1, 1, 1, SOUND)), null);

  private enum Way {
    OWN,
    BACK
  }

  private final BlockingQueue<Way> arrivals = new LinkedBlockingQueue<>();
  private volatile @Nullable Peers follower;
  private volatile long nowNanos;

  private final Clock clock =
      new Clock() {
        @Override
        public long wallMillis() {
          return 0;
        }

        @Override
        public long monotonicNanos() {
          return nowNanos;
        }
      };

  @Test
  @Timeout(60)
  void acknowledgementsTakeTheEntriesConnectionOnlyWhileEntriesCome() throws Exception {
    Settings wire = Settings.of(Node.codec());
    try (Loops loops = new Loops(1);
        var port = loops.front().listen(Addresses.parse("127.0.0.1:0"), wire, this)) {
      String address = "127.0.0.1:" + port.address().getPort();
      Peers peers = peersOf(address, loops, wire);
      follower = peers;
      assertThat(wayOf(ACK)).isEqualTo(Way.OWN);

      var hello =
          new Handshake.Hello(ProtocolVersions.CURRENT, 0, 3, 0, Message.Traffic.REPLICATION, "");
      loops
          .front()
          .connect(address, hello, wire, recording(Way.BACK))
          .send(new ConsensusMessage.Replication(List.of(), null));
      while (wayOf(ACK) != Way.BACK) {
        Thread.sleep(10);
      }
      assertThat(wayOf(new ConsensusMessage.Urgent(List.of(), null))).isEqualTo(Way.OWN);

      nowNanos = TimeUnit.SECONDS.toNanos(1);
      peers.tick();
      assertThat(wayOf(ACK)).isEqualTo(Way.OWN);
    }
  }

  private Peers peersOf(String seed, Loops loops, Settings wire) throws Exception {
    World world = new World(1);
    var disk = world.addHost(FOLLOWER, HostedNode::on).drive();
    AddressBook book = AddressBook.open(disk, FOLLOWER, "here:1", List.of(seed), world.random());
    Strand idle =
        new Strand(
            loops.main(),
            () -> {
              throw new AssertionError("the loop is not started");
            });
    var limits = new NetLimits(100, 64 << 20, 64 << 20, () -> Integer.MAX_VALUE);
    var open = new Security(null, null, "localhost");
    return new Peers(
        idle, idle, loops, wire, book, clock, open, limits, (_, _) -> Optional.empty());
  }

  private Way wayOf(Message message) throws InterruptedException {
    Objects.requireNonNull(follower).send(LEADER, message);
    return arrivals.take();
  }

  private Receiver recording(Way way) {
    return new Receiver() {
      @Override
      public void received(Connection connection, List<Message> messages, int bytes) {
        messages.stream()
            .filter(ConsensusMessage.class::isInstance)
            .forEach(_ -> arrivals.add(way));
      }

      @Override
      public void closed(Connection connection, TransportException cause) {}
    };
  }

  @Override
  public Handshake.Welcome identity() {
    return new Handshake.Welcome(0, 2);
  }

  @Override
  public Receiver accept(Connection connection, Handshake.Hello hello) {
    return hello.fromNode() == FOLLOWER
        ? recording(Way.OWN)
        : Objects.requireNonNull(follower).accept(LEADER);
  }
}
