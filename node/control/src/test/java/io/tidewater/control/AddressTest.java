package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.world.Host;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AddressTest {
  /** As in a restore drill. The copies know the live nodes' addresses, and one another's. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void copiesOfEveryDirectoryDisturbNothingAndStop(long seed) {
    TestCluster cluster = TestCluster.founded(seed, 3);
    ClusterMap before = cluster.map();
    for (int node = 1; node <= 3; node++) {
      startCopy(cluster, node, 11, 12, 13);
    }
    for (int step = 0; step < 100; step++) {
      cluster.world.runFor(50);
      for (int node = 1; node <= 3; node++) {
        assertThat(cluster.node(node).ready()).isTrue();
        assertThat(IntStream.rangeClosed(1, 3).mapToObj(cluster.node(node)::addressOf))
            .containsExactly("machine:1", "machine:2", "machine:3");
      }
    }
    assertThat(cluster.node(1).map()).isEqualTo(before);
    for (int node = 1; node <= 3; node++) {
      assertThat(cluster.node(node + 10).stoppedBecause).contains("is in use by the node at");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aNodeAtANewAddressIsReachedWithinTwoSeconds(int node) {
    TestCluster cluster = TestCluster.founded(node, 3);
    cluster.machine(node).powerLoss();
    startCopy(cluster, node);
    cluster.world.await("it is ready", () -> cluster.node(node + 10).ready(), 2_000);
  }

  @Test
  void aNodeThatIsCutOffFromAPeerIsNotMisledByItsCopy() {
    TestCluster cluster = TestCluster.founded(1, 3);
    int cutOff = cluster.node(3).leadsControl() ? 2 : 3;
    int asker = cluster.node(1).leadsControl() ? 5 - cutOff : 1;
    cluster.world.network().cut(asker, cutOff);
    cluster.world.network().partition(List.of(cutOff + 10), List.of(cutOff, 6 - cutOff - asker));
    startCopy(cluster, cutOff);
    for (int step = 0; step < 100; step++) {
      cluster.world.runFor(50);
      assertThat(cluster.node(asker).addressOf(cutOff)).isEqualTo("machine:" + cutOff);
    }
    assertThat(cluster.node(cutOff + 10).stoppedBecause).contains("is in use by the node at");
  }

  @Test
  void aNodeThatWasCutOffFromAllTakesItsAddressBackFromACopy() {
    TestCluster cluster = TestCluster.founded(1, 3);
    int cutOff = cluster.node(3).leadsControl() ? 2 : 3;
    int misled = cluster.node(1).leadsControl() ? 5 - cutOff : 1;
    cluster.world.network().partition(List.of(cutOff), List.of(misled, 6 - cutOff - misled));
    cluster.world.network().partition(List.of(cutOff + 10), List.of(cutOff, 6 - cutOff - misled));
    startCopy(cluster, cutOff);
    cluster.world.runFor(3_000);
    assertThat(cluster.node(misled).addressOf(cutOff)).isEqualTo("machine:" + (cutOff + 10));
    cluster.world.network().heal();
    cluster.world.runFor(12_000);
    assertThat(cluster.node(misled).addressOf(cutOff)).isEqualTo("machine:" + cutOff);
  }

  /** The steps are those of a node that has moved, which must be believed. */
  @Test
  @ExpectedToFail(value = "copy-takes-its-nodes-place", withExceptions = AssertionError.class)
  void aCopyOfANodeThatIsDownDoesNotTakeItsPlace() {
    TestCluster cluster = TestCluster.founded(1, 3);
    cluster.machine(3).powerLoss();
    startCopy(cluster, 3, 11, 12, 13);
    cluster.world.runFor(5_000);
    assertThat(cluster.node(1).addressOf(3)).isEqualTo("machine:3");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void twoNodesThatMoveTogetherFindEachOtherThroughAThird(long seed) {
    TestCluster cluster = TestCluster.founded(seed, 3);
    cluster.machine(2).powerLoss();
    cluster.machine(3).powerLoss();
    startCopy(cluster, 2, 1);
    startCopy(cluster, 3, 1);
    cluster.await(
        "all are ready", () -> cluster.running().stream().allMatch(TestNode::ready), 10_000);
  }

  private static void startCopy(TestCluster cluster, int node, int... seeds) {
    cluster.configuredIds.put(node + 10, node);
    Host<TestNode> copy = cluster.start(node + 10, seeds);
    copy.crash();
    copy.drive().rollBackTo(cluster.machine(node).drive().snapshot());
    copy.start();
  }
}
