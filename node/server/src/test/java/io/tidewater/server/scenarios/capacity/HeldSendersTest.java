package io.tidewater.server.scenarios.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Routing;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A node that lags takes in no more jobs than finish, whatever its roles and their way to it. */
class HeldSendersTest {
  private static final int LAGGING = 1;
  private static final int WITHOUT_SHARDS = 2;
  private static final int JOBS = 3_000;
  private static final long QUOTA_BYTES = 400 << 20;

  private final World world = new World(1);

  @Test
  void aLaggingNodeHoldsBackABurst() {
    checkThatABurstIsHeldBack(true, LAGGING);
  }

  @Test
  void alsoOneThatAnotherNodePassesOn() {
    checkThatABurstIsHeldBack(true, WITHOUT_SHARDS);
  }

  @Test
  void alsoIfItOnlyKeepsTheLog() {
    checkThatABurstIsHeldBack(false, LAGGING);
  }

  private void checkThatABurstIsHeldBack(boolean dispatches, int entrance) {
    Host<CostlyNode> lagging = startLagging(dispatches);
    lagging.connect(_ -> {}).send(new ControlRequest.Init(1, 1, 1));
    // Either way the cluster has one dispatcher.
    world
        .addHost(
            WITHOUT_SHARDS,
            machine ->
                HostedNode.in(
                    "", QUOTA_BYTES, /* log= */ dispatches, /* dispatch= */ !dispatches, machine))
        .start();
    world.runFor(3_000);
    var traffic = new Traffic(world, 100, List.of("1"), 20, 4, 1, 400);
    traffic.setRate(100);
    world.runFor(3_000);
    lagging.program().neighbourLagNanos = 400_000_000;
    world.runFor(2_000);

    List<Message> replies = new ArrayList<>();
    Link link = Objects.requireNonNull(world.host(entrance)).connect(replies::add);
    if (entrance != LAGGING) {
      link.send(new Routing.PassOn());
    }
    int completedBefore = traffic.completed;
    for (long serial = 1; serial <= JOBS; serial++) {
      var job = new NewJob("job" + serial, "unworked", "t", 0, 0, Map.of(), new byte[1]);
      link.send(new ShardRequest.Enqueue(serial, 1, 77, 1, new long[] {serial}, List.of(job)));
      world.runFor(1);
    }

    assertThat(replies.stream().filter(ShardReply.Enqueued.class::isInstance).count())
        .isLessThan(2L * (traffic.completed - completedBefore));
  }

  private Host<CostlyNode> startLagging(boolean dispatches) {
    Host<CostlyNode> host =
        world.addHost(
            LAGGING,
            machine ->
                new CostlyNode(
                    Objects.requireNonNull(world.host(LAGGING)),
                    HostedNode.in("", QUOTA_BYTES, /* log= */ true, dispatches, machine).node()));
    host.start();
    return host;
  }
}
