package io.tidewater.simulator.regions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.core.Caller;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.protocol.Closure;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.mirror.MirrorStatus.State;
import io.tidewater.protocol.mirror.Mirroring;
import io.tidewater.protocol.mirror.Replaced;
import io.tidewater.simulator.regions.Ledger.Kind;
import io.tidewater.simulator.regions.Ledger.Name;
import io.tidewater.world.Host;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A promotion loses nothing unless it is forced, and a standby says what is in its way. */
class PromotionTest extends PrimaryAndStandby {
  private String enqueueAt(Region region) {
    return region.enqueue(Jobs.of(new Name(Kind.PLAIN, 0, ++serial), 0, 0));
  }

  private void awaitTrouble(String words, Region standby) {
    await(() -> standby.status().troubles().toString().contains(words), standby);
  }

  private void checkEndsWith(int jobs, Region standby) {
    await(() -> standby.status().state() == State.PROMOTED, standby);
    assertThat(standby.status().lostNothing()).isTrue();
    assertThat(unfinishedIn(standby)).isEqualTo(jobs);
    assertThat(enqueueAt(primary)).isEqualTo(Closure.REPLACED.code());
  }

  private void checkWaitsWithPrimaryOpen(Region standby) {
    standby.promote();
    world.runFor(20_000);
    assertThat(standby.status().state()).isEqualTo(State.PROMOTING);
    assertThat(enqueueAt(primary)).isEqualTo("SAVED");
  }

  /** The primary is closed, and the first shard gets no last snapshot. */
  private void beginStuckPromotion(Region standby) {
    primary.nodes().forEach(host -> host.program().withholdPagesOfFirstShard());
    standby.promote();
    await(() -> standby.status().isPrimaryClosed(), standby);
    world.runFor(15_000);
    assertThat(standby.status().state()).isEqualTo(State.PROMOTING);
    assertThat(enqueueAt(primary)).isEqualTo(Closure.REPLACED.code());
    assertThat(enqueueAt(standby)).isEqualTo(Closure.STANDBY.code());
  }

  private void givePages() {
    primary.nodes().forEach(host -> host.program().ignore(_ -> false));
  }

  private void awaitOpenPrimary(Region standby) {
    await(() -> !Replaced.isClosed(primary.map()), standby);
    world.runFor(1_000);
  }

  @Test
  void lastPagesAreAwaitedHoweverLateTheyCome() {
    Region standby = standbyWith(24 << 20);
    primary.nodes().forEach(host -> host.program().withholdPagesOfFirstShard());
    enqueue(300, 0);
    beginStuckPromotion(standby);
    awaitTrouble("has not answered", standby);

    givePages();

    checkEndsWith(300, standby);
  }

  @Test
  void aFullStandbyLeavesThePrimaryOpenUntilAllFits() {
    Region standby = standbyWith(4 << 20);
    enqueue(6_000, 1_000);
    awaitTrouble("no room", standby);
    checkWaitsWithPrimaryOpen(standby);

    standby.abandonPromotion();
    purge();
    enqueue(10, 0);
    standby.promote();

    checkEndsWith(10, standby);
  }

  /** The standby then has the only copies of 100, and the primary has 200 others. */
  private void loseJobsAtPrimary(Region standby) {
    Host<RegionNode> survivor = primary.nodes().getFirst();
    survivor.powerLoss();
    enqueue(100, 0);
    awaitCopy(standby);

    for (Host<RegionNode> host : primary.nodes().subList(1, 3)) {
      host.powerLoss();
      host.drive().wipe();
    }
    primary.nodes().forEach(Region::restart);
    acceptEveryRisk(primary);
    enqueue(200, 0);
    assertThat(unfinishedIn(primary)).isEqualTo(200);
    awaitTrouble("accepted a loss", standby);
  }

  @Test
  void aSplitDoesNotMakeAStandbyFollowPastALoss() {
    Region standby = standbyWith(24 << 20);
    loseJobsAtPrimary(standby);

    primary.addNode();
    await(() -> primary.map().shards().size() == 8, standby);
    world.runFor(20_000);

    assertThat(standby.map().shards()).hasSizeLessThan(8);
    assertThat(unfinishedIn(standby)).isEqualTo(100);
  }

  @Test
  void aStandbyFetchesItsDamagedJobsAgain() {
    Region standby = standbyWith(24 << 20);
    enqueue(9_000, 1_000);
    awaitCopy(standby);
    world.network().partition(primary.ids(), standby.ids());
    var drive = standby.nodes().getFirst().drive();
    assertThat(drive.list("spill")).isNotEmpty();
    for (String name : drive.list("spill")) {
      int size = Objects.requireNonNull(drive.fileSizes().get("spill/" + name));
      drive.garble("spill/" + name, size / 2);
    }
    await(() -> hasDamage(standby), standby);

    world.network().heal();
    standby.promote();

    checkEndsWith(9_000, standby);
    assertThat(hasDamage(standby)).isFalse();
  }

  private static boolean hasDamage(Region region) {
    return region.stats().nodes().stream()
        .flatMap(node -> node.replicas().stream())
        .anyMatch(replica -> replica.trouble().contains("damaged"));
  }

  @Test
  void aStandbyThatReturnsToAnOpenedPrimaryDoesNotSayThatNothingWasLost() {
    Region standby = standbyWith(24 << 20);
    standby.promote();
    checkEndsWith(0, standby);
    standby.nodes().forEach(Host::powerLoss);
    primary.set(Replaced.POLICY, Replaced.changing(primary.map(), null));

    standby.nodes().forEach(Region::restart);
    standby.awaitReady();
    world.runFor(2_000);

    assertThat(standby.status().lostNothing()).isFalse();
    assertThat(standby.status().isPrimaryClosed()).isFalse();
  }

  @Test
  void aPromotedClusterWhoseShardsHaveStartedAgainIsStillPromoted() {
    Region standby = standbyWith(24 << 20);
    enqueue(3_000, 1_000);
    standby.promote();
    checkEndsWith(3_000, standby);

    startAgainEmpty(standby);

    await(() -> standby.status().state() == State.PROMOTED, standby);
    await(() -> standby.nodes().getFirst().drive().usedBytes("damaged") == 0, standby);
    assertThat(
            standby.stats().nodes().getFirst().replicas().stream()
                .mapToLong(NodeStats.Replica::dead)
                .sum())
        .isEqualTo(3_000);
  }

  @Test
  void aFormerPrimaryIsNeverAStandby() {
    Region standby = standbyWith(24 << 20);
    world.network().partition(primary.ids(), standby.ids());
    standby.promoteByForce();
    await(() -> standby.status().state() == State.PROMOTED, standby);
    world.network().heal();

    primary.follow(standby);

    awaitTrouble("has been a primary", primary);
    assertThat(primary.status().state()).isEqualTo(State.STARTING);
  }

  @Test
  @ExpectedToFail(value = "one-cut-node-stops-standby", withExceptions = AssertionError.class)
  void aStandbyFollowsThoughOneOfItsNodesCannotReachThePrimary() {
    Region standby = following(new Region(world, shape(24 << 20), 10, 3, 0));

    world
        .network()
        .partition(primary.ids(), List.of(standby.map().shards().getFirst().preferredLeader()));
    world.runFor(1_000);

    awaitCopy(standby);
  }

  @Test
  @ExpectedToFail(value = "standby-salvage-waits", withExceptions = AssertionError.class)
  void aStandbyThatHasCopiedAllAgainDropsItsSetAsideFiles() {
    Region standby = standbyWith(24 << 20);
    enqueue(3_000, 1_000);
    awaitCopy(standby);

    startAgainEmpty(standby);
    awaitCopy(standby);

    await(() -> standby.nodes().getFirst().drive().usedBytes("damaged") == 0, standby);
  }

  private void startAgainEmpty(Region single) {
    Host<RegionNode> host = single.nodes().getFirst();
    host.powerLoss();
    host.drive().setAside(new DamagedIndexException("lost"), 24 << 20);
    host.start();
    acceptEveryRisk(single);
  }

  private void acceptEveryRisk(Region region) {
    world.runFor(15_000);
    for (ClusterMap.Shard group : region.map().groups()) {
      region.nodes().getFirst().connect(_ -> {}).send(new ControlRequest.AcceptRisk(1, group.id()));
    }
    region.awaitReady();
    world.runFor(5_000);
  }

  @Test
  void onlyForceGoesOnAfterThePrimaryHasAcceptedALoss() {
    Region standby = standbyWith(24 << 20);
    loseJobsAtPrimary(standby);
    checkWaitsWithPrimaryOpen(standby);

    standby.promoteByForce();

    await(() -> standby.status().state() == State.PROMOTED, standby);
    assertThat(standby.status().lostNothing()).isFalse();
    assertThat(standby.status().isPrimaryClosed()).isTrue();
    assertThat(unfinishedIn(standby)).isEqualTo(100);
  }

  @Test
  void aPromotionThatIsGivenUpOpensThePrimaryAndLeavesNoLastSnapshot() {
    Region standby = standbyWith(24 << 20);
    enqueue(100, 0);
    beginStuckPromotion(standby);

    // The other shards keep their snapshots of the closed primary.
    primary
        .nodes()
        .forEach(host ->
            host.program()
                .ignore(
                    message -> message instanceof ShardRequest.Pull pull && pull.firstHash() > 0));
    standby.abandonPromotion();
    awaitOpenPrimary(standby);
    enqueue(100, 0);
    standby.promote();
    world.runFor(15_000);
    assertThat(standby.status().state()).isEqualTo(State.PROMOTING);

    givePages();
    checkEndsWith(200, standby);
  }

  @Test
  void aPromotionThatIsGivenUpDuringAnOutageOpensThePrimaryAfterwards() {
    Region standby = standbyWith(24 << 20);
    beginStuckPromotion(standby);
    world.network().partition(primary.ids(), standby.ids());

    standby.abandonPromotion();
    standby.nodes().forEach(Host::powerLoss);
    standby.nodes().forEach(Region::restart);
    world.runFor(30_000);
    assertThat(standby.status().troubles()).contains(Mirroring.REOPENING);

    givePages();
    world.network().heal();
    awaitOpenPrimary(standby);
    assertThat(enqueueAt(primary)).isEqualTo("SAVED");
    await(() -> standby.status().troubles().isEmpty(), standby);
  }

  @Test
  void aLateOpeningDoesNothingToTheNextPromotion() {
    Region standby = standbyWith(24 << 20);
    beginStuckPromotion(standby);
    var opening = Replaced.changing(primary.map(), null);
    standby.abandonPromotion();
    givePages();
    standby.promote();
    checkEndsWith(0, standby);

    assertThat(primary.change(Replaced.POLICY, opening)).isFalse();
  }

  @Test
  void anOperatorWhoOpensThePrimaryEndsThePromotion() {
    Region standby = standbyWith(24 << 20);
    beginStuckPromotion(standby);

    primary.set(Replaced.POLICY, Replaced.changing(primary.map(), null));
    enqueue(100, 0);
    givePages();

    await(() -> standby.status().state() == State.FOLLOWING, standby);
    awaitCopy(standby);
    assertThat(unfinishedIn(standby)).isEqualTo(100);
    assertThat(enqueueAt(primary)).isEqualTo("SAVED");
  }

  @Test
  void aSecondStandbyKnowsThatTheFirstHasTakenOver() {
    Region first = standbyWith(24 << 20);
    Region second = new Region(world, shape(24 << 20), 20, 1, 0);
    second.found();
    second.follow(primary);
    awaitCopy(second);
    first.promote();
    checkEndsWith(0, first);

    awaitTrouble("another standby", second);
    second.promote();
    world.runFor(20_000);
    assertThat(second.status().state()).isEqualTo(State.PROMOTING);
    second.abandonPromotion();
    world.runFor(5_000);
    assertThat(Replaced.isClosed(primary.map())).isTrue();

    second.promoteByForce();
    await(() -> second.status().state() == State.PROMOTED, second);
    assertThat(second.status().lostNothing()).isFalse();
  }

  @Test
  void aStandbySplitsAndIsPromotedWithANodeDown() {
    Region standby = following(new Region(world, shape(24 << 20), 10, 3, 0));
    Host<RegionNode> absent = standby.nodes().getLast();
    absent.powerLoss();
    enqueue(300, 0);
    primary.addNode();
    await(() -> primary.map().shards().size() == 8, standby);
    enqueue(300, 0);

    awaitCopy(standby);
    standby.promote();
    checkEndsWith(600, standby);

    Region.restart(absent);
    standby.awaitReady();
    world.runFor(5_000);
    standby.nodes().getFirst().powerLoss();
    world.runFor(5_000);
    assertThat(unfinishedIn(standby)).isEqualTo(600);
    for (int i = 0; i < 50; i++) {
      assertThat(enqueueAt(standby)).isEqualTo("SAVED");
    }
  }

  @Test
  void shardsWithNoLeaderAreATrouble() {
    Region standby = following(new Region(world, shape(24 << 20), 10, 3, 0));
    assertThat(standby.status().troubles()).isEmpty();

    standby.nodes().subList(1, 3).forEach(Host::powerLoss);
    world.runFor(8_000);

    assertThat(standby.status().obstacles().toString()).contains("has no leader");
  }

  @Test
  void aClosedPrimaryConfirmsNoEndThatItsStandbyLacks() {
    checkClosedPrimaryRefuses(Outcome.Action.COMPLETE);
  }

  @Test
  void aClosedPrimaryExtendsNoLease() {
    checkClosedPrimaryRefuses(Outcome.Action.EXTEND);
  }

  private void checkClosedPrimaryRefuses(Outcome.Action action) {
    Region standby = standbyWith(24 << 20);
    enqueue(10, 0);
    List<LeaseToken> leases = lease(10, standby);
    standby.promote();
    checkEndsWith(10, standby);

    for (LeaseToken lease : leases) {
      var outcome = new Outcome(lease, action, "", action == Outcome.Action.EXTEND ? 60_000 : 0);
      assertThat(primary.call(core -> core.report(outcome, Caller.PATIENT)))
          .failsWithin(Duration.ZERO)
          .withThrowableThat()
          .withMessageContaining(Closure.REPLACED.reason());
    }
  }
}
