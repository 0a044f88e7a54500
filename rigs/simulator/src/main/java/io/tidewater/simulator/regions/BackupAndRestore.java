package io.tidewater.simulator.regions;

import io.tidewater.client.SimulatedBackup;
import io.tidewater.client.core.Import;
import io.tidewater.protocol.ClosedForRestore;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.server.node.Node;
import io.tidewater.simulator.history.Check;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.List;
import java.util.TreeMap;

/** One seed's run: back up a loaded cluster under faults, restore that elsewhere, and audit it. */
public final class BackupAndRestore {
  private static final String NAME = "backup";

  private final World world;
  private final Shape shape;
  private final Ledger ledger = new Ledger();
  private final Region primary;
  private final Region fresh;

  public BackupAndRestore(World world) {
    this.world = world;
    shape = Shape.draw(world.random().split());
    world.trace(shape.toString());
    world.network().useCodec(Node.codec());
    primary = new Region(world, shape, 0, 3, 0);
    fresh = new Region(world, shape, 10, shape.standbyNodes(), shape.standbyAheadMillis());
  }

  /** Throws if a check fails. */
  public void play() {
    primary.found();
    var producers = new Producers(world, shape, primary, ledger);
    producers.start();
    var _ = new Workers(world, primary.clients().program(), ledger, /* isAtStandby= */ false);
    var fanOuts = new FanOuts(world);
    fanOuts.startIn(primary);
    RegionFaults faults = faultsIn(primary, fresh);
    world.runFor(shape.loadMillis() / 2);
    if (shape.splits()) {
      world.afterMillis(world.random().nextLong(3_000), primary::addNode);
    }
    producers.sendWorkflows(40);
    world.runFor(100);
    SlowBackup backup = SlowBackup.of(world, primary);
    faults.end();
    producers.stop();
    fanOuts.stop();
    primary.nodes().forEach(Host::powerLoss);
    primary.clients().powerLoss();

    fresh.found();
    faults = faultsIn(fresh, primary);
    restore(backup.file());
    faults.end();
    fresh.awaitReady();
    var audit = new PromotionAudit(ledger, backup.beganAtMillis());
    audit.checkSettings(fresh);
    var _ = new Workers(world, fresh.clients().program(), ledger, /* isAtStandby= */ true);
    audit.checkJobs(world, fresh, shape);
    audit.checkTicks(backup.readAtMillis());
    fanOuts.checkIn(fresh);
  }

  private RegionFaults faultsIn(Region region, Region other) {
    var faults = new RegionFaults(world, region, other);
    if (shape.faults()) {
      faults.start();
    }
    return faults;
  }

  /** The steps of the command, but with no schedules. A run that is cut short is repeated. */
  private void restore(SimulatedBackup backup) {
    fresh.set(ClosedForRestore.POLICY, PolicyChange.restoring(ClosedForRestore.policyFor(NAME)));
    new TreeMap<>(backup.policies())
        .forEach((name, policy) -> fresh.set(name, PolicyChange.restoring(policy)));
    List<List<JobView>> parts = backup.parts();
    if (world.chance(0.3)) {
      trySend(parts.subList(0, world.random().nextInt(parts.size())));
    }
    Check.EVERY_CALL_ANSWERED.require(fresh.holdsInTime(() -> trySend(parts)), fresh::describe);
    fresh.set(ClosedForRestore.POLICY, PolicyChange.restoring(Policy.EMPTY));
  }

  private boolean trySend(List<List<JobView>> parts) {
    Import load = fresh.clients().program().core().startImport(world.random().nextLong(), NAME);
    return parts.stream()
        .noneMatch(part -> fresh.call(_ -> load.save(part)).isCompletedExceptionally());
  }
}
