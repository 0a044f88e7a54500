package io.tidewater.control;

import static io.tidewater.protocol.ClusterMap.FORMAT_MAX;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.FormatWait;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Reply;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A release that also serves the format of the one before is rolled to, and can hold that. */
class FormatTest {
  private static final int LAST = FORMAT_MAX - 1;

  private final TestCluster cluster = new TestCluster(1);

  private void foundOnTheLastRelease(int nodes) {
    IntStream.rangeClosed(1, nodes).forEach(node -> cluster.earlierReleases.put(node, LAST));
    IntStream.rangeClosed(1, nodes).forEach(node -> cluster.formatMins.put(node, LAST));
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

  private void assertThatAllSay(String reason) {
    assertThat(cluster.map().formatVersion()).isEqualTo(LAST);
    assertThat(cluster.running())
        .isNotEmpty()
        .allSatisfy(
            node -> assertThat(node.topology().formatWait().describe(node.map())).contains(reason));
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
    assertThatAllSay("waits for node 2 to");

    upgrade(2);

    assertThat(cluster.running()).hasSize(3).allMatch(node -> node.map().hasFormat(FORMAT_MAX));
    assertThat(cluster.node(1).topology().formatDelay()).isNull();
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
        .hasFieldOrPropertyWithValue("formatWait", new FormatWait(List.of(2, 4), List.of(), null));
  }

  @Test
  void aNodeThatWasUpgradedAndIsDownIsAwaitedUntilItIsRemoved() {
    foundOnTheLastRelease(5);
    upgrade(1, 2, 3, 5);
    cluster.machine(5).crash();
    cluster.world.runFor(20_000);
    upgrade(4);
    assertThatAllSay("waits for node 5 to");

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
    assertThat(raiseTo(LAST)).isInstanceOf(ControlReply.Done.class);
    IntStream.of(1, 2, 3).forEach(node -> cluster.machine(node).powerLoss());
    IntStream.of(1, 2, 3).forEach(node -> cluster.machine(node).start());
    cluster.world.runFor(10_000);
    assertThatAllSay("is held by `tidewater node hold-format`");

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
    assertThatAllSay("--hold-format on node 2");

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
    cluster.earlierReleases.put(4, LAST);
    // It could not decode the map.
    cluster
        .world
        .network()
        .tap((_, to, message) -> to != 4 || !(message instanceof ControlMessage.Update));

    cluster.start(4, 1, 2, 3);
    cluster.world.runFor(2_000);

    assertThat(cluster.node(4).stoppedBecause)
        .contains("has format version " + FORMAT_MAX, "only up to " + LAST);
    assertThat(cluster.map().members()).hasSize(3);
  }
}
