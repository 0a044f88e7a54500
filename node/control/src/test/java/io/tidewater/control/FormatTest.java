package io.tidewater.control;

import static io.tidewater.protocol.ClusterMap.FORMAT_MAX;
import static io.tidewater.protocol.ClusterMap.FORMAT_MIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.FormatWait;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Records;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Reply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FormatTest {
  private static final int RETIRED = FORMAT_MIN - 1;

  private final TestCluster cluster = new TestCluster(1);

  private void foundOnTheLastRelease(int nodes) {
    IntStream.rangeClosed(1, nodes).forEach(node -> cluster.earlierReleases.put(node, FORMAT_MIN));
    cluster.holdingFormat.add(1);
    TestCluster.found(cluster, nodes);
    cluster.holdingFormat.clear();
    restart(1, () -> {});
  }

  private void restart(int node, Runnable meanwhile) {
    cluster.machine(node).crash();
    cluster.world.runFor(2_500);
    meanwhile.run();
    cluster.machine(node).start();
    cluster.world.runFor(5_000);
  }

  private void upgrade(int... nodes) {
    IntStream.of(nodes).forEach(node -> restart(node, () -> cluster.earlierReleases.remove(node)));
  }

  private void assertThatAllRefuse(String reason) {
    assertThat(cluster.map().formatVersion()).isEqualTo(FORMAT_MIN);
    assertThat(cluster.running())
        .isNotEmpty()
        .allSatisfy(
            node -> assertThat(node.topology().lacksFormat(FORMAT_MAX, "it")).contains(reason));
  }

  private Reply raiseTo(int format) {
    return cluster.ask(2, id -> new ControlRequest.RaiseFormat(id, format));
  }

  private void hold() {
    var change = new PolicyChange(FormatWait.HOLD_POLICY, List.of());
    cluster.ask(2, id -> new ControlRequest.ChangePolicy(id, FormatWait.HOLD, change));
  }

  @Test
  void theFormatRaisesItselfOnceTheLastNodeIsUpgraded() {
    foundOnTheLastRelease(3);
    upgrade(1, 3);
    assertThatAllRefuse("waits for node 2 to");

    upgrade(2);

    assertThat(cluster.running()).hasSize(3).allMatch(node -> node.map().hasFormat(FORMAT_MAX));
    assertThat(cluster.node(1).topology().lacksFormat(FORMAT_MAX, "it")).isNull();
  }

  @Test
  void aClientThatWatchesTheMapHearsWhichNodeIsAwaited() {
    foundOnTheLastRelease(4);
    upgrade(1, 3, 4);
    cluster.world.runFor(30_000);
    long version = cluster.map().version();
    List<Reply> replies = cluster.send(3, id -> new ControlRequest.FetchMap(id, version, 60_000));

    cluster.machine(4).crash();
    cluster.world.runFor(5_500);

    assertThat(replies)
        .singleElement()
        .hasFieldOrPropertyWithValue("formatWait", new FormatWait(List.of(2, 4), List.of()));
  }

  @Test
  void aNodeThatWasUpgradedAndIsDownIsAwaitedUntilItIsRemoved() {
    foundOnTheLastRelease(5);
    upgrade(1, 2, 3, 5);
    cluster.machine(5).crash();
    cluster.world.runFor(20_000);
    upgrade(4);
    assertThatAllRefuse("waits for node 5 to");

    cluster.ask(1, id -> new ControlRequest.SetDuty(id, 5, ClusterMap.Duty.REMOVING));

    cluster.await("the format is raised", () -> cluster.map().hasFormat(FORMAT_MAX), 30_000);
  }

  @Test
  void aHoldOutlastsRestartsAndLeadersUntilTheFormatIsRaised() {
    foundOnTheLastRelease(3);
    hold();
    upgrade(1, 2);
    assertThat(raiseTo(FORMAT_MAX)).hasFieldOrPropertyWithValue("code", "node_too_old");
    upgrade(3);
    assertThat(raiseTo(FORMAT_MIN)).isInstanceOf(ControlReply.Done.class);
    IntStream.of(1, 2, 3).forEach(node -> cluster.machine(node).powerLoss());
    IntStream.of(1, 2, 3).forEach(node -> cluster.machine(node).start());
    cluster.world.runFor(10_000);
    assertThatAllRefuse("is held by `tidewater node hold-format`");

    assertThat(raiseTo(FORMAT_MAX)).isInstanceOf(ControlReply.Done.class);

    assertThat(cluster.map().formatVersion()).isEqualTo(FORMAT_MAX);
    assertThat(cluster.map().policies()).isEmpty();
  }

  @ParameterizedTest(name = "ended by the command: {0}")
  @ValueSource(booleans = {true, false})
  void oneNodesFlagHoldsTheFormat(boolean byCommand) {
    foundOnTheLastRelease(3);
    cluster.holdingFormat.add(2);
    upgrade(2, 1, 3, 2, 1);
    assertThatAllRefuse("--hold-format on node 2");

    if (byCommand) {
      raiseTo(FORMAT_MAX);
    } else {
      restart(2, cluster.holdingFormat::clear);
    }

    assertThat(cluster.map().formatVersion()).isEqualTo(FORMAT_MAX);
  }

  @Test
  void aNodeThatIsTooOldIsToldWhy() {
    TestCluster.found(cluster, 3);
    cluster.earlierReleases.put(4, FORMAT_MIN);
    // It could not decode the map.
    cluster
        .world
        .network()
        .tap((_, to, message) -> to != 4 || !(message instanceof ControlMessage.Update));

    cluster.start(4, 1, 2, 3);
    cluster.world.runFor(2_000);

    assertThat(cluster.node(4).stoppedBecause).contains("has format version 6", "only up to 5");
    assertThat(cluster.map().members()).hasSize(3);
  }

  /** Returns the control group of five nodes. */
  private List<Integer> stopAtARetiredFormat() throws IOException {
    foundOnTheLastRelease(5);
    cluster.world.runFor(60_000);
    return stopAndRetireTheFormat();
  }

  private List<Integer> stopAndRetireTheFormat() throws IOException {
    ClusterMap map = Records.with(ClusterMap.class, cluster.map(), "formatVersion", RETIRED);
    for (int node = 1; node <= 5; node++) {
      cluster.machine(node).crash();
      MapCache.FILE.write(cluster.machine(node).drive(), RETIRED, new MapCache.Saved(node, map));
    }
    cluster.world.runFor(1_000);
    cluster.earlierReleases.clear();
    return map.controlNodes();
  }

  @Test
  void aMajorityRaisesAnOlderClusterAsFarAsItsDeadMembersAllow() throws IOException {
    List<Integer> control = stopAtARetiredFormat();

    control.forEach(node -> cluster.machine(node).start());
    assertThat(cluster.running()).allMatch(node -> node.shards.isEmpty());
    cluster.world.runFor(5_000);

    assertThatAllRefuse("waits for node");
    assertThat(cluster.running()).noneMatch(node -> node.shards.isEmpty());
  }

  @Test
  void aStragglerOnTheOldReleaseDoesNotKeepThatMajorityWaiting() throws IOException {
    List<Integer> control = stopAtARetiredFormat();
    cluster.earlierReleases.put(control.getFirst(), RETIRED);

    control.forEach(node -> cluster.machine(node).start());
    cluster.world.runFor(5_000);

    assertThat(cluster.map().formatVersion()).isEqualTo(FORMAT_MIN);
  }

  @Test
  @ExpectedToFail(
      value = "old-leader-holds-up-mistaken-roll",
      withExceptions = AssertionError.class)
  void norDoesOneThatHasAnEntryWhichTheOthersLack() throws IOException {
    foundOnTheLastRelease(5);
    cluster.world.runFor(60_000);
    int leader =
        cluster.node(1).stats(false).replicas().stream()
            .filter(replica -> replica.shard() == 0)
            .findFirst()
            .orElseThrow()
            .leader();
    var others = IntStream.rangeClosed(1, 5).filter(node -> node != leader).boxed().toList();
    cluster.world.network().partition(List.of(leader), others);
    var pause = new PolicyChange(Policy.EMPTY.withPaused(true), List.of());
    cluster.send(leader, id -> new ControlRequest.ChangePolicy(id, new TypeName("q", "t"), pause));
    cluster.world.runFor(100);
    List<Integer> control = stopAndRetireTheFormat();
    cluster.world.network().heal();
    cluster.earlierReleases.put(leader, RETIRED);

    control.forEach(node -> cluster.machine(node).start());
    cluster.world.runFor(20_000);

    assertThat(cluster.map().formatVersion()).isEqualTo(FORMAT_MIN);
  }

  @Test
  void aNodeThatCannotServeAsksForItsQueuesToBeMoved() throws IOException {
    int node = stopAtARetiredFormat().getFirst();
    List<ControlMessage.Heartbeat> beats = new ArrayList<>();
    cluster
        .world
        .network()
        .tap((_, _, message) ->
            !(message instanceof ControlMessage.Heartbeat beat) || beats.add(beat));

    cluster.machine(node).start();
    cluster.world.runFor(1_000);

    assertThat(beats).isNotEmpty().allMatch(ControlMessage.Heartbeat::stopping);
  }

  @Test
  void nothingServesOrRaisesAnOlderClusterWithoutSuchAMajority() throws IOException {
    List<Integer> control = stopAtARetiredFormat();
    control.stream().skip(1).forEach(node -> cluster.earlierReleases.put(node, RETIRED));

    IntStream.rangeClosed(1, 5).forEach(node -> cluster.machine(node).start());
    cluster.world.runFor(20_000);

    assertThat(cluster.map().formatVersion()).isEqualTo(RETIRED);
    TestNode upgraded = cluster.node(control.getFirst());
    assertThat(upgraded.ready()).isFalse();
    assertThat(upgraded.stats(false).replicas())
        .singleElement()
        .satisfies(replica -> assertThat(replica.trouble()).contains("format 4 is too old"));
  }
}
