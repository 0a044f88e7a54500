package io.tidewater.simulator.fuzz;

import io.tidewater.control.AddressBook;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.node.Node;
import io.tidewater.server.node.NodeSettings;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.world.Connection;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A cluster of one node whose disk holds waiting, delayed and spilled jobs. */
final class LoneNode {
  static final String QUEUE = "q";
  static final int JOBS = 40;

  private static final NodeSettings SETTINGS =
      new NodeSettings(1, "n1:7400", "", "", true, true, List.of(), 2 << 20, 64 << 10, 128 << 10);

  private static final Drive.Snapshot FILLED = fill();

  final World world = new World(1);
  final Host<HostedNode> host = world.addHost(1, LoneNode::start);

  /** The node is down. */
  static LoneNode filled() {
    LoneNode lone = new LoneNode();
    lone.host.drive().rollBackTo(FILLED);
    return lone;
  }

  static NewJob job(int number) {
    byte[] payload = new byte[500];
    new SplittableRandom(number).nextBytes(payload);
    return new NewJob(
        "" + number, QUEUE, "t" + number % 3, number % 5 * 100L, 0, Map.of(), payload);
  }

  boolean becomesReady() {
    return world.runUntil(() -> host.program().node().ready(), 3_000);
  }

  /** All that one connection hears within a moment of sending these. */
  List<Message> exchange(List<? extends Message> messages) {
    List<Message> heard = new ArrayList<>();
    Connection connection = host.connect(heard::add);
    messages.forEach(connection::send);
    world.runFor(100);
    connection.close();
    return heard;
  }

  List<Message> enqueue(int number) {
    long[] serial = {1};
    return exchange(
        List.of(new ShardRequest.Enqueue(1, 1, number, 1, serial, List.of(job(number)))));
  }

  private static HostedNode start(Platform platform) throws IOException {
    AddressBook book = Node.identify(platform.disk(), SETTINGS, platform.random());
    return new HostedNode(new Node(platform, SETTINGS, book));
  }

  private static Drive.Snapshot fill() {
    LoneNode lone = new LoneNode();
    lone.host.start();
    lone.exchange(List.of(new ControlRequest.Init(1, 1, 1)));
    lone.world.await("it is ready", () -> lone.host.program().node().ready(), 5_000);
    IntStream.range(0, JOBS).forEach(lone::enqueue);
    if (lone.host.drive().list("spill").isEmpty()) {
      throw new IllegalStateException("no job was spilled");
    }
    return lone.host.drive().snapshot();
  }
}
