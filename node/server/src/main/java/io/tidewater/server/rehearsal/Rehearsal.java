package io.tidewater.server.rehearsal;

import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.node.Node;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Takes three simulated nodes through a brownout, a restart and a crash under load, only so that
 * this JVM has loaded, linked and compiled that code. A node that first meets it as it takes over a
 * busy shard, or as a backlog begins or ends, holds the shard's jobs up for some hundred
 * milliseconds.
 */
public final class Rehearsal {
  private static final long QUOTA_BYTES = 48 << 20;
  private static final long STEP_MILLIS_MAX = 10_000;
  private static final int BUSY_MILLIS_APART = 4;
  private static final int CALM_MILLIS_APART = 100;

  private final World world = new World(1);
  private final List<Host<HostedNode>> hosts =
      IntStream.rangeClosed(1, 3)
          .mapToObj(id -> world.addHost(id, machine -> HostedNode.in("", QUOTA_BYTES, machine)))
          .toList();
  private final RehearsalLoad load;

  private Rehearsal(BooleanSupplier goesOn) {
    load = new RehearsalLoad(world, hosts, goesOn);
  }

  /**
   * Takes a few seconds of the calling thread, or ends once {@code goesOn} stays false. Returns how
   * many jobs were completed.
   */
  public static int run(BooleanSupplier goesOn) {
    return new Rehearsal(goesOn).play();
  }

  private int play() {
    world.network().useCodec(Node.codec());
    hosts.forEach(Host::start);
    hosts.getFirst().connect(_ -> {}).send(new ControlRequest.Init(1, 3, 3));
    world.runUntil(
        () -> hosts.stream().allMatch(host -> host.program().node().ready()), STEP_MILLIS_MAX);
    hosts.forEach(load::connect);
    load.runFor(3_000, CALM_MILLIS_APART);
    load.runFor(400, BUSY_MILLIS_APART);
    load.setStalled(true);
    load.runFor(1_600, BUSY_MILLIS_APART);
    load.askForStats();
    load.setStalled(false);
    load.runFor(3_000, 5 * BUSY_MILLIS_APART);
    for (Host<HostedNode> host : hosts.subList(0, 2)) {
      restart(host);
    }
    hosts.getLast().crash();
    load.runFor(600, BUSY_MILLIS_APART);
    return load.completed();
  }

  private void restart(Host<HostedNode> host) {
    host.execute(life -> life.node().beginStop());
    load.runFor(400, BUSY_MILLIS_APART);
    host.crash();
    host.start();
    load.connect(host);
    load.runFor(7_000, CALM_MILLIS_APART);
    load.runFor(200, BUSY_MILLIS_APART);
  }
}
