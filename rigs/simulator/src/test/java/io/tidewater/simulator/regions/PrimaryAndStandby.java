package io.tidewater.simulator.regions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.Selections;
import io.tidewater.client.core.Demand;
import io.tidewater.client.core.Sweep;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Operation;
import io.tidewater.server.node.Node;
import io.tidewater.simulator.regions.Ledger.Kind;
import io.tidewater.simulator.regions.Ledger.Name;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** What the written tests of two regions share. */
abstract class PrimaryAndStandby {
  final World world = new World(1);
  final Region primary = new Region(world, shape(24 << 20), 0, 3, 0);
  int serial;

  static Shape shape(long quotaBytes) {
    return new Shape(Shape.Ending.PLANNED, false, 1, false, quotaBytes, 1 << 20, 0, 0, 0, 0);
  }

  Region standbyWith(long quotaBytes) {
    return following(new Region(world, shape(quotaBytes), 10, 1, 0));
  }

  Region following(Region standby) {
    world.network().useCodec(Node.codec());
    primary.found();
    standby.found();
    standby.follow(primary);
    awaitCopy(standby);
    return standby;
  }

  void enqueue(int count, int bytes) {
    for (int i = 0; i < count; i++) {
      var job = Jobs.of(new Name(Kind.PLAIN, 0, ++serial), 0, bytes);
      primary.clients().program().core().enqueue(job, Region.listenerFor(_ -> {}));
    }
    primary.call(core -> core.drained()).join();
  }

  void purge() {
    var sweep = new Sweep(Operation.PURGE, Selections.all(), false);
    for (String cursor = ""; cursor != null; ) {
      String from = cursor;
      JobPage page = primary.call(core -> core.sweep(sweep, 1_000, from)).join();
      cursor = page.cursor();
    }
  }

  void await(BooleanSupplier condition, Region standby) {
    for (int left = 600; !condition.getAsBoolean(); left--) {
      assertThat(left).as(standby::describe).isPositive();
      world.runFor(100);
    }
  }

  void awaitCopy(Region standby) {
    long now = Host.EPOCH_MILLIS + world.nowMillis();
    await(() -> Objects.requireNonNullElse(standby.status().asOfMillis(), 0L) > now, standby);
    world.runFor(200);
  }

  static long unfinishedIn(Region region) {
    return region.stats().nodes().stream()
        .flatMap(node -> node.replicas().stream())
        .filter(NodeStats.Replica::leading)
        .mapToLong(NodeStats.Replica::unfinished)
        .sum();
  }

  List<LeaseToken> lease(int count, Region standby) {
    List<LeaseToken> leases = new ArrayList<>();
    var demand = new Demand(Jobs.QUEUE, List.of(), count, 60_000);
    var _ =
        primary
            .clients()
            .program()
            .core()
            .subscribe(demand, lease -> leases.add(lease.delivery().lease()));
    await(() -> leases.size() == count, standby);
    return leases;
  }
}
