package io.tidewater.server.scenarios.disasters;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.CannotServeException;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 is down, other disks go missing, the loss is accepted, and then the disks turn up. */
class ReturningDiskTest {
  private static final int SURVIVOR = 3;

  private static final class Story {
    final SmallCluster cluster;
    final Map<Integer, Drive.Snapshot> missing = new TreeMap<>();
    final List<String> jobs = new ArrayList<>();
    final List<TypeName> pausedSince = new ArrayList<>();

    Story(long seed) {
      cluster = new SmallCluster(seed);
      cluster.hosts.forEach(cluster::restartsAfterSettingAside);
      cluster.world.runFor(1_000);
    }

    void addNode() {
      cluster.start(cluster.hosts.size() + 1);
      cluster.restartsAfterSettingAside(cluster.hosts.getLast());
      cluster.world.runFor(10_000);
    }

    void stopSurvivor() {
      cluster.host(SURVIVOR).crash();
      cluster.world.runFor(3_000);
    }

    void save(int count) {
      for (int i = 0; i < count; i++) {
        jobs.add("job" + jobs.size());
        assertThat(cluster.enqueue(jobs.getLast())).isEqualTo(EnqueueResult.Status.SAVED);
      }
    }

    List<TypeName> pause(String queue, int types) {
      var change = new PolicyChange(Policy.EMPTY.withPaused(true), List.of());
      List<TypeName> names = new ArrayList<>();
      for (int i = 0; i < types; i++) {
        names.add(new TypeName(queue, "type" + i));
        assertThat(cluster.ask(1, new ControlRequest.ChangePolicy(1, names.getLast(), change)))
            .isInstanceOf(ControlReply.PolicyFound.class);
      }
      return names;
    }

    void loseDisks(int... nodes) {
      cluster.world.runFor(500);
      for (int node : nodes) {
        cluster.host(node).crash();
        missing.put(node, cluster.host(node).drive().snapshot());
        cluster.host(node).drive().wipe();
      }
      cluster.hosts.stream().filter(host -> !host.isUp()).forEach(Host::start);
      cluster.world.runFor(5_000);
      for (ClusterMap.Shard group : map().groups()) {
        cluster.ask(SURVIVOR, new ControlRequest.AcceptRisk(1, group.id()));
      }
      cluster.world.runFor(15_000);
    }

    void putBack(int node, long afterMillis) {
      cluster.host(node).crash();
      cluster.world.runFor(afterMillis);
      cluster.host(node).drive().rollBackTo(Objects.requireNonNull(missing.remove(node)));
      cluster.host(node).start();
      cluster.world.runFor(20_000);
    }

    ClusterMap map() {
      return cluster.node(SURVIVOR).topology().map();
    }

    void assertNothingIsLost() {
      for (Host<HostedNode> host : cluster.hosts) {
        assertThat(host.program().node().topology().map()).isEqualTo(map());
        assertThat(host.program().node().ready()).as("node %d is ready", host.id()).isTrue();
      }
      assertThat(map().policies().keySet()).containsAll(pausedSince);
      assertThat(jobs).allSatisfy(id -> assertThat(cluster.lookUp(id)).as(id).hasSize(1));
    }
  }

  @Test
  void itsJobsComeBackThoughItsReplicasHaveMovedMeanwhile() {
    Story story = new Story(1);
    story.stopSurvivor();
    story.save(40);
    story.loseDisks(1, 2);
    story.addNode();
    story.putBack(1, 45_000);
    story.assertNothingIsLost();
  }

  @ParameterizedTest(name = "after {0} changes that the survivor missed")
  @ValueSource(ints = {5, 100})
  void itsMapUndoesNothingThatWasSavedSince(int changes) {
    Story story = new Story(1);
    story.stopSurvivor();
    story.pause("before", changes);
    story.loseDisks(1, 2);
    story.pausedSince.addAll(story.pause("since", 10));
    story.addNode();
    story.save(40);
    story.putBack(1, 0);
    story.assertNothingIsLost();
  }

  @Test
  void aShardThatOnlyTheLostDisksKnewIsNotTakenForALaterOne() {
    Story story = new Story(1);
    story.stopSurvivor();
    story.addNode();
    story.addNode();
    story.cluster.world.runFor(50_000);
    assertThat(story.cluster.node(1).topology().map().shards()).hasSizeGreaterThan(3);
    story.save(60);
    story.loseDisks(1, 2, 4, 5);
    story.save(60);
    List.of(1, 2, 4, 5).forEach(node -> story.putBack(node, 0));
    story.assertNothingIsLost();
  }

  @Test
  void aShardThatFailsToFormAfterTheLossCostsNoNodeItsReplicas() {
    Story story = new Story(1);
    SmallCluster cluster = story.cluster;
    story.save(50);
    List.of(4, 5).forEach(cluster::start);
    List<Throwable> stops = new ArrayList<>();
    for (Host<HostedNode> host : cluster.hosts) {
      host.mayStopOn(failure -> DamagedIndexException.behind(failure) != null);
      host.onStop(stops::add);
    }
    cluster.world.await("shards form", () -> !story.map().forming().isEmpty(), 20_000);
    int forming = story.map().forming().getFirst().shard().id();
    cluster.world.runFor(3);
    cluster.hosts.forEach(Host::crash);
    story.loseDisks(1, 2);

    assertThat(story.map().groups()).noneMatch(group -> group.id() == forming);
    assertThat(stops).isEmpty();
    story.assertNothingIsLost();
  }

  @Test
  void itsNodeIsRemovedOnlyOnceItsJobsAreBack() {
    Story story = new Story(1);
    SmallCluster cluster = story.cluster;
    story.stopSurvivor();
    story.save(40);
    story.loseDisks(1, 2);
    story.addNode();
    cluster.ask(SURVIVOR, new ControlRequest.SetDuty(1, 1, ClusterMap.Duty.DRAINING));
    cluster.world.runFor(10_000);
    cluster.host(1).drive().setMaintenanceQueueMillis(30_000);
    cluster.host(1).mayStopOn(CannotServeException.class::isInstance);
    story.putBack(1, 0);
    cluster.ask(SURVIVOR, new ControlRequest.SetDuty(1, 1, ClusterMap.Duty.REMOVING));
    cluster.world.await("it is removed", () -> story.map().members().size() == 3, 600_000);
    assertThat(story.jobs).allSatisfy(id -> assertThat(cluster.lookUp(id)).as(id).hasSize(1));
  }

  @Test
  void aNodeThatWasMerelyBehindRunsNoFinishedJob() {
    Story story = new Story(1);
    SmallCluster cluster = story.cluster;
    story.save(20);
    story.stopSurvivor();
    for (int finished = 0; finished < story.jobs.size(); finished++) {
      cluster.tellDispatcher(Outcome.of(cluster.lease(60_000).getFirst(), Outcome.Action.COMPLETE));
    }
    cluster.host(2).crash();
    cluster.host(2).start();
    cluster.world.runFor(3_000);
    for (ClusterMap.Shard group : cluster.node(1).topology().map().groups()) {
      cluster.ask(1, new ControlRequest.AcceptRisk(1, group.id()));
    }
    story.addNode();
    cluster.world.runFor(45_000);
    cluster.host(SURVIVOR).start();
    cluster.world.runFor(20_000);
    assertThat(story.jobs)
        .flatMap(cluster::lookUp)
        .allMatch(view -> view.cause() == JobView.Cause.SALVAGED);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void whateverChangedBeforeAndSinceEverySavedJobIsBack(long seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    Story story = new Story(seed);
    if (random.nextBoolean()) {
      story.addNode();
    }
    story.save(20);
    story.stopSurvivor();
    story.pause("before", random.nextInt(60));
    story.save(20);
    story.loseDisks(1, 2);
    story.pausedSince.addAll(story.pause("since", random.nextInt(30)));
    List<Integer> order = new ArrayList<>(story.missing.keySet());
    Collections.shuffle(order, random);
    for (int node : order) {
      if (random.nextBoolean()) {
        story.addNode();
      }
      story.save(20);
      story.putBack(node, random.nextBoolean() ? 45_000 : random.nextInt(2_000));
    }
    story.assertNothingIsLost();
  }
}
