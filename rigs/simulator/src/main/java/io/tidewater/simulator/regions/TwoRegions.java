package io.tidewater.simulator.regions;

import io.tidewater.protocol.Closure;
import io.tidewater.protocol.mirror.MirrorStatus;
import io.tidewater.protocol.mirror.MirrorStatus.State;
import io.tidewater.server.node.Node;
import io.tidewater.simulator.history.Check;
import io.tidewater.simulator.regions.Ledger.Kind;
import io.tidewater.simulator.regions.Ledger.Name;
import io.tidewater.simulator.regions.Shape.Ending;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** One seed's run: mirror a loaded cluster under faults, promote the standby, and audit it. */
public final class TwoRegions {
  private static final long PROMOTION_MILLIS_MAX = 10_000;
  private static final long CALM_LAG_MILLIS_MAX = 2_000;
  private static final Name PROBE = new Name(Kind.PLAIN, 1, 0);

  private final World world;
  private final Shape shape;
  private final Ledger ledger = new Ledger();
  private final Region primary;
  private final Region standby;
  private final Producers producers;

  public TwoRegions(World world) {
    this(world, Shape.draw(world.random().split()));
  }

  TwoRegions(World world, Shape shape) {
    this.world = world;
    this.shape = shape;
    world.trace(shape.toString());
    world.network().useCodec(Node.codec());
    primary = new Region(world, shape, 0, 3, 0);
    standby = new Region(world, shape, 10, shape.standbyNodes(), shape.standbyAheadMillis());
    producers = new Producers(world, shape, primary, ledger);
  }

  /** Throws if a check fails. */
  public void play() {
    play((_, _) -> {});
  }

  /** The interlude is given the primary and its standby, under load and before the ending. */
  void play(BiConsumer<Region, Region> interlude) {
    primary.found();
    standby.found();
    startLoad();
    world.runFor(world.random().nextLong(4_000));
    startMirror();
    if (shape.splits()) {
      world.afterMillis(world.random().nextLong(shape.loadMillis()), primary::addNode);
    }
    var primaryFaults = new RegionFaults(world, primary, standby);
    var standbyFaults = new RegionFaults(world, standby, primary);
    if (shape.faults()) {
      primaryFaults.start();
      standbyFaults.start();
    }
    watchLag();
    primaryFaults.end();
    await(Check.STANDBY_CATCHES_UP, () -> standby.status().state() == State.FOLLOWING);
    Check.STANDBY_RUNS_NOTHING.require(
        ledger.standbyRuns().isEmpty(), ledger.standbyRuns()::toString);
    boolean isCalm = shape.ending() == Ending.PLANNED || !shape.faults() || world.chance(0.5);
    if (isCalm) {
      standbyFaults.end();
      standby.awaitReady();
    }
    interlude.accept(primary, standby);
    endPrimary();
    long beganAtMillis = world.nowMillis();
    promote();
    Check.PROMOTED_IN_TIME.require(
        !isCalm || world.nowMillis() - beganAtMillis < PROMOTION_MILLIS_MAX,
        () -> "it took " + (world.nowMillis() - beganAtMillis) + " ms");
    standbyFaults.end();
    producers.stop();
    standby.awaitReady();
    audit();
  }

  private void startLoad() {
    var _ = new Workers(world, primary.clients().program(), ledger, /* isAtStandby= */ false);
    var _ = new Workers(world, standby.clients().program(), ledger, /* isAtStandby= */ true);
    producers.start();
  }

  private void startMirror() {
    standby.follow(primary);
    await(
        Check.STANDBY_CATCHES_UP,
        () -> standby.status().state() != State.STARTING && standby.map().coversAllHashes());
    String answer = standby.enqueue(Jobs.of(PROBE, 0, 0));
    Check.STANDBY_RUNS_NOTHING.require(answer.equals(Closure.STANDBY.code()), () -> answer);
  }

  private void watchLag() {
    boolean isCalm = !shape.faults() && !shape.splits();
    await(Check.STANDBY_CATCHES_UP, () -> !isCalm || isFresh());
    for (long left = shape.loadMillis(); left > 0; left -= 100) {
      world.runFor(100);
      Check.STANDBY_CATCHES_UP.require(!isCalm || isFresh(), () -> standby.status().toString());
    }
  }

  private boolean isFresh() {
    Long lag = standby.status().lagMillis();
    return lag != null && lag <= CALM_LAG_MILLIS_MAX;
  }

  private void endPrimary() {
    world.count("ending " + shape.ending());
    switch (shape.ending()) {
      case PLANNED -> primary.awaitReady();
      case LOST -> world.runFor(world.random().nextLong(2_000));
      case LOST_WHILE_CATCHING_UP -> {
        world.network().partition(primary.ids(), standby.ids());
        world.runFor(world.random().nextLong(2_000, 6_000));
        world.network().heal();
        world.runFor(world.random().nextLong(2_000));
      }
      case LOST_IN_PARTS -> {
        primary.nodes().stream()
            .filter(Host::isUp)
            .forEach(host -> host.program().withholdPagesOfFirstShard());
        world.runFor(world.random().nextLong(1_000, 4_000));
        if (world.chance(0.5)) {
          var _ = SlowBackup.of(world, primary);
          world.runFor(world.random().nextLong(3_000));
        }
      }
    }
    if (shape.ending() != Ending.PLANNED) {
      primary.nodes().forEach(Host::powerLoss);
      primary.clients().powerLoss();
    }
  }

  private void promote() {
    if (shape.ending() == Ending.PLANNED) {
      standby.promote();
    } else {
      standby.promoteByForce();
    }
    await(Check.PROMOTED_IN_TIME, () -> standby.status().state() == State.PROMOTED);
  }

  private void audit() {
    await(Check.PROMOTED_IN_TIME, () -> standby.status().state() == State.PROMOTED);
    MirrorStatus status = standby.status();
    boolean isPlanned = shape.ending() == Ending.PLANNED;
    Check.PLANNED_PROMOTION_LOSES_NOTHING.require(
        status.lostNothing() == isPlanned, status::toString);
    long asOfMillis = Objects.requireNonNull(status.asOfMillis()) - Host.EPOCH_MILLIS;
    var audit = new PromotionAudit(ledger, isPlanned ? Ledger.NEVER : asOfMillis);
    audit.checkSettings(standby);
    if (!isPlanned) {
      returnPrimary();
    }
    audit.checkJobs(world, standby, shape);
    Check.ONE_JOB_A_TICK.require(
        ledger.standbyRuns().stream().anyMatch(name -> name.kind() == Kind.TICK),
        () -> "no tick has run since");
    audit.checkTicks(
        ledger.entries().entrySet().stream()
            .filter(each -> each.getKey().kind() == Kind.TICK && each.getValue().isDone())
            .mapToLong(each -> each.getKey().number())
            .max()
            .orElseThrow());
    if (isPlanned) {
      String answer = primary.enqueue(Jobs.of(PROBE, 0, 0));
      Check.PLANNED_PROMOTION_LOSES_NOTHING.require(
          answer.equals(Closure.REPLACED.code()), () -> answer);
    }
    Check.STANDBY_RUNS_NOTHING.require(
        !ledger.of(PROBE).ranAtStandby(), () -> "it ran the old primary's job");
  }

  /** With no workers, so it still has its jobs. */
  private void returnPrimary() {
    primary.nodes().forEach(Region::restart);
    primary.clients().start();
    primary.awaitReady();
    primary.enqueue(Jobs.of(PROBE, 0, 0));
  }

  private void await(Check check, BooleanSupplier condition) {
    check.require(
        standby.holdsInTime(condition),
        () -> shape + " " + standby.status() + primary.describe() + standby.describe());
  }
}
