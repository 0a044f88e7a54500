package io.tidewater.simulator.cluster;

import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.simulator.history.Check;
import io.tidewater.world.Connection;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Sends a control request to one node after another until it is answered. */
public final class Console {
  private static final long TRY_MILLIS = 1_500;

  private final World world;
  private final Cluster cluster;

  public Console(World world, Cluster cluster) {
    this.world = world;
    this.cluster = cluster;
  }

  /** Runs the world until the answer comes. */
  public Reply call(ControlRequest request) {
    List<Reply> answers = new ArrayList<>();
    send(request, answers::add);
    Check.EVERY_CALL_ANSWERED.require(
        world.runUntil(() -> !answers.isEmpty(), 20_000), () -> request + cluster.describe());
    return answers.getFirst();
  }

  public void send(ControlRequest request, Consumer<Reply> answered) {
    List<Host<WatchedNode>> nodes = cluster.nodes();
    boolean founding = request instanceof ControlRequest.Init;
    Host<WatchedNode> node = nodes.get(founding ? 0 : world.random().nextInt(nodes.size()));
    List<Reply> answers = new ArrayList<>();
    Connection connection =
        node.connect(message -> {
          if (message instanceof Reply reply && !(reply instanceof Refusal.Redirect)) {
            answers.add(reply);
            answered.accept(reply);
          }
        });
    connection.send(request);
    world.afterMillis(
        TRY_MILLIS,
        () -> {
          connection.sever();
          if (answers.isEmpty()) {
            send(request, answered);
          }
        });
  }
}
