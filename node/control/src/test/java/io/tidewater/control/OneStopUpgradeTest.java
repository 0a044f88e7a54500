package io.tidewater.control;

import static io.tidewater.protocol.ClusterMap.FORMAT_MAX;
import static io.tidewater.protocol.ClusterMap.FORMAT_MIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Records;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An upgrade from a format that this release does not serve, whose nodes it cannot hear. */
class OneStopUpgradeTest {
  private static final int RETIRED = FORMAT_MIN - 1;
  private static final TypeName TYPE = new TypeName("q", "t");
  private static final PolicyChange PAUSE =
      new PolicyChange(Policy.EMPTY.withPaused(true), List.of());

  private final TestCluster cluster = new TestCluster(1);
  private final Set<Integer> old = new HashSet<>();

  private void foundAtTheRetiredFormat(int nodes) {
    IntStream.rangeClosed(1, nodes).forEach(this::installOld);
    cluster.world.network().tap((from, to, _) -> old.contains(from) == old.contains(to));
    TestCluster.found(cluster, nodes);
    cluster.world.runFor(60_000);
    assertThat(cluster.map().formatVersion()).isEqualTo(RETIRED);
  }

  private void installOld(int node) {
    old.add(node);
    cluster.formatMins.put(node, RETIRED);
    cluster.holdingFormat.add(node);
  }

  private void installNew(int node) {
    old.remove(node);
    cluster.formatMins.remove(node);
    cluster.holdingFormat.remove(node);
  }

  private void restart(List<Integer> nodes, boolean upgraded) {
    nodes.forEach(node -> cluster.machine(node).crash());
    cluster.world.runFor(1_000);
    nodes.forEach(upgraded ? this::installNew : this::installOld);
    nodes.forEach(node -> cluster.machine(node).start());
  }

  private void assertThatAllServeAt(int format) {
    assertThat(cluster.running())
        .hasSize(3)
        .allMatch(node -> node.ready() && node.map().formatVersion() == format);
  }

  private void assertThatItSaysWhatToDo(int id) {
    TestNode node = cluster.node(id);
    assertThat(node.ready()).isFalse();
    assertThat(node.shards).isEmpty();
    assertThat(node.map().formatVersion()).isEqualTo(RETIRED);
    assertThat(node.topology().formatDelay()).contains("Stop every node and start them all");
  }

  @Test
  void theClusterServesAtTheNewFormatWithinSecondsOfItsStart() {
    foundAtTheRetiredFormat(3);

    restart(List.of(1, 2, 3), true);
    cluster.world.runFor(5_000);

    assertThatAllServeAt(FORMAT_MAX);
  }

  @Test
  void aDeadMemberOutsideTheControlGroupDoesNotHoldUpTheFormat() {
    foundAtTheRetiredFormat(5);
    List<Integer> control = cluster.map().controlNodes();
    IntStream.rangeClosed(1, 5)
        .filter(node -> !control.contains(node))
        .forEach(node -> cluster.machine(node).crash());

    restart(control, true);
    cluster.world.runFor(5_000);

    assertThat(cluster.running())
        .hasSize(3)
        .allMatch(node -> node.map().hasFormat(FORMAT_MIN) && !node.shards.isEmpty());
  }

  @Test
  void oneNodeThatIsUpgradedByMistakeSaysWhatToDoWhileTheOthersGoOn() {
    foundAtTheRetiredFormat(3);

    restart(List.of(3), true);
    cluster.world.runFor(20_000);

    assertThatItSaysWhatToDo(3);
    assertThat(cluster.ask(1, id -> new ControlRequest.ChangePolicy(id, TYPE, PAUSE)))
        .isInstanceOf(ControlReply.PolicyFound.class);
  }

  @ParameterizedTest(name = "at format {0}")
  @ValueSource(ints = {RETIRED, FORMAT_MIN})
  void aNodeStoresItsTimeOnlyOnceItCannotBePutBack(int format) {
    var member = new ClusterMap.Member(1, "machine:1", "", "", true, true);
    ClusterMap map =
        Records.with(
            ClusterMap.class,
            ClusterMap.NONE.withMembers(List.of(member)),
            "formatVersion",
            format);
    World world = new World(1);
    Host<Program> host =
        world.addHost(
            1,
            platform -> {
              ClusterClock clock = new ClusterClock(platform);
              return new Program() {
                @Override
                public void tick() {
                  clock.tick(map);
                }
              };
            });

    host.start();
    world.runFor(5_000);

    assertThat(host.drive().fileSizes().containsKey("control/time"))
        .isEqualTo(format == FORMAT_MIN);
  }

  @ParameterizedTest(name = "forward: {0}")
  @ValueSource(booleans = {true, false})
  void aMistakenRollEndsEitherWayThoughTheLastOldNodeHasAnEntryThatTheOthersLack(boolean forward) {
    foundAtTheRetiredFormat(3);
    int leader = cluster.running().stream().filter(TestNode::leadsControl).toList().getFirst().id();
    List<Integer> others = IntStream.of(1, 2, 3).filter(node -> node != leader).boxed().toList();
    restart(others.subList(0, 1), true);
    cluster.world.runFor(5_000);
    assertThat(cluster.ask(leader, id -> new ControlRequest.ChangePolicy(id, TYPE, PAUSE)))
        .isInstanceOf(ControlReply.PolicyFound.class);
    cluster.machine(others.getLast()).crash();
    cluster.send(leader, id -> new ControlRequest.ChangePolicy(id, new TypeName("q", "u"), PAUSE));
    cluster.world.runFor(100);
    installNew(others.getLast());
    cluster.machine(others.getLast()).start();
    cluster.world.runFor(20_000);
    others.forEach(this::assertThatItSaysWhatToDo);

    restart(forward ? List.of(leader) : others, forward);
    cluster.world.runFor(10_000);

    assertThatAllServeAt(forward ? FORMAT_MAX : RETIRED);
    assertThat(cluster.map().policies()).containsKey(TYPE);
  }
}
