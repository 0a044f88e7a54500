package io.tidewater.server.scenarios.disasters;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.ControlMessage;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.OnlyCopy;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Shards on nodes 1 to 3 split onto nodes 4 to 6, and one side then loses most of its disks. */
class SplitAndLossTest {
  /** How far the splits have got as the disks are lost. */
  enum Phase {
    STARTED,
    FIRST_COPY,
    NEARLY_LEVEL,
    HANDED_OVER,
    TAKEN_OVER,
    LISTED
  }

  private static final class Story {
    final SmallCluster cluster;
    private final Set<Integer> served = new HashSet<>();
    private Predicate<Message> held = _ -> false;

    Story(long seed) {
      cluster = new SmallCluster(seed);
      cluster.world.network().tap((_, _, message) -> !held.test(message));
    }

    ClusterMap map() {
      return cluster.node(6).topology().map();
    }

    List<String> save(String prefix, int count) {
      List<String> ids = OnlyCopy.ids(prefix, count);
      ids.forEach(id -> assertThat(cluster.enqueue(id)).isEqualTo(EnqueueResult.Status.SAVED));
      return ids;
    }

    /** Offers a job to each replica of the shard that the map gives it to. */
    boolean isSavedBy(Topology topology, String id) {
      long hash = JobKey.hashOf(id);
      ClusterMap.Shard owner = Objects.requireNonNull(topology.shardOf(hash));
      var job = new NewJob(id, SmallCluster.QUEUE, "a", 0, 0, Map.of(), new byte[100]);
      var request = new ShardRequest.Enqueue(1, owner.id(), hash, 1, new long[] {1}, List.of(job));
      return owner.replicas().stream()
          .anyMatch(node ->
              cluster.ask(node, request) instanceof ShardReply.Enqueued reply
                  && reply.results().getFirst().status() == EnqueueResult.Status.SAVED);
    }

    void holdSalvagedJobs() {
      held = held.or(message -> message instanceof LogMessage.Salvaged);
    }

    void startSplits() {
      held = message -> holdsUp(Phase.STARTED, message);
      List.of(4, 5, 6).forEach(cluster::start);
      cluster.hosts.forEach(cluster::restartsAfterSettingAside);
      cluster.world.runFor(10_000);
      assertThat(map().splits()).isNotEmpty();
    }

    void advanceTo(Phase phase) {
      held = message -> holdsUp(phase, message);
      cluster.world.runFor(2_500);
    }

    private boolean holdsUp(Phase phase, Message message) {
      return switch (message) {
        case LogMessage.PageRequest request when request.asker() != request.shard() ->
            phase == Phase.STARTED
                || (phase == Phase.FIRST_COPY && served.contains(request.asker()))
                || (phase == Phase.NEARLY_LEVEL && request.giveAway());
        case LogMessage.Page page -> {
          served.add(page.shard());
          yield phase == Phase.HANDED_OVER && page.range() != null && page.range().strays();
        }
        case ControlMessage.Heartbeat beat ->
            phase == Phase.TAKEN_OVER && !beat.finishedSplits().isEmpty();
        case ControlMessage.Update update ->
            phase == Phase.TAKEN_OVER && update.finishedSplits() != null;
        default -> false;
      };
    }

    /** The splits stay where they are until {@link #advanceTo} is called again. */
    List<Drive.Snapshot> loseDisks(List<Integer> nodes) {
      held = held.or(message -> holdsUp(Phase.STARTED, message));
      List<Drive.Snapshot> disks = new ArrayList<>();
      for (int node : nodes) {
        cluster.host(node).crash();
        disks.add(cluster.host(node).drive().snapshot());
        cluster.host(node).drive().wipe();
      }
      cluster.hosts.stream().filter(host -> !host.isUp()).forEach(Host::start);
      cluster.world.runFor(2_000);
      map().groups().forEach(each -> cluster.ask(6, new ControlRequest.AcceptRisk(1, each.id())));
      cluster.world.runFor(6_000);
      return disks;
    }

    void endSplits() {
      advanceTo(Phase.LISTED);
      cluster.world.await("the splits end", () -> map().forming().isEmpty(), 60_000);
      cluster.world.runFor(3_000);
    }

    void putBack(int node, Drive.Snapshot disk) {
      cluster.host(node).crash();
      cluster.host(node).drive().rollBackTo(disk);
      cluster.host(node).start();
      cluster.world.runFor(15_000);
    }

    /** Completes jobs until none comes, and returns the ID of each run. */
    List<String> drain() {
      List<String> runs = new ArrayList<>();
      for (List<Delivery> jobs = poll(); !jobs.isEmpty(); jobs = poll()) {
        for (Delivery each : jobs) {
          runs.add(each.job().id());
          cluster.tellDispatcher(Outcome.of(each.lease(), Outcome.Action.COMPLETE));
        }
      }
      return runs;
    }

    void checkEachRanOnceOrIsSalvaged(List<String> ids, List<String> runs) {
      assertThat(runs).doesNotHaveDuplicates();
      assertThat(ids)
          .filteredOn(id -> !runs.contains(id))
          .allSatisfy(id ->
              assertThat(cluster.lookUp(id))
                  .as(id)
                  .singleElement()
                  .returns(JobView.Cause.SALVAGED, JobView::cause));
    }

    private List<Delivery> poll() {
      int dispatcher = cluster.node(6).topology().dispatchersOf(SmallCluster.QUEUE, 1).getFirst();
      var poll = new WorkerRequest.Poll(1, SmallCluster.QUEUE, List.of(), 100, 3_000, 60_000);
      return ((WorkerReply.Deliveries) cluster.ask(dispatcher, poll)).jobs();
    }
  }

  static Stream<Arguments> phasesAndSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 1))
        .boxed()
        .flatMap(seed -> Stream.of(Phase.values()).map(phase -> Arguments.of(phase, seed)));
  }

  @ParameterizedTest(name = "{0}, seed {1}")
  @MethodSource("phasesAndSeeds")
  void parentsThatGoOnFromAnEarlierStateRunEachLaterJobOnce(Phase phase, long seed) {
    Story story = new Story(seed);
    List<String> before = story.save("before", 30);
    story.startSplits();
    story.cluster.host(3).crash();
    story.save("missed", 60);
    story.advanceTo(phase);
    List<Drive.Snapshot> disks = story.loseDisks(List.of(1, 2));

    List<String> later = story.save("later", 90);
    story.endSplits();

    assertThat(later).filteredOn(id -> story.cluster.lookUp(id).isEmpty()).isEmpty();
    assertThat(story.drain()).containsAll(before).containsAll(later).doesNotHaveDuplicates();
    story.putBack(1, disks.getFirst());
    assertThat(story.drain()).noneMatch(before::contains).noneMatch(later::contains);
  }

  @Test
  void jobsThatAParentHasSavedSinceTheLossRunThoughItsLeaderChanges() {
    Story story = new Story(1);
    story.startSplits();
    story.cluster.host(3).crash();
    story.advanceTo(Phase.TAKEN_OVER);
    story.loseDisks(List.of(1, 2));
    List<String> later = story.save("later", 90);
    for (Host<?> host : story.cluster.hosts.subList(0, 3)) {
      host.crash();
      host.start();
      story.cluster.world.runFor(2_000);
    }

    story.endSplits();

    assertThat(story.drain()).containsExactlyInAnyOrderElementsOf(later);
  }

  @Test
  void aParentThatPassesOnItsLeftoversLosesNoJobOfAClientWithAnOldMap() {
    Story story = new Story(1);
    story.save("before", 30);
    story.startSplits();
    Topology old = story.cluster.node(6).topology();
    story.cluster.host(3).crash();
    story.advanceTo(Phase.LISTED);
    story.holdSalvagedJobs();
    story.loseDisks(List.of(1, 2));

    List<String> saved =
        OnlyCopy.ids("later", 60).stream().filter(id -> story.isSavedBy(old, id)).toList();
    story.endSplits();

    assertThat(saved).isNotEmpty();
    assertThat(story.drain()).containsAll(saved).doesNotHaveDuplicates();
  }

  @ParameterizedTest(name = "{0}, seed {1}")
  @MethodSource("phasesAndSeeds")
  void childrenThatGoOnFromAnEarlierStateRunEachJobOnce(Phase phase, long seed) {
    Story story = new Story(seed);
    List<String> before = story.save("before", 30);
    story.startSplits();
    story.advanceTo(phase == Phase.STARTED ? phase : Phase.FIRST_COPY);
    story.cluster.host(6).crash();
    List<String> missed = story.save("missed", 60);
    story.advanceTo(phase);
    List<Drive.Snapshot> disks = story.loseDisks(List.of(4, 5));

    story.endSplits();
    List<String> later = story.save("later", 60);
    List<String> runs = story.drain();
    assertThat(runs).containsAll(before).containsAll(later);
    story.putBack(4, disks.getFirst());
    runs.addAll(story.drain());

    if (phase == Phase.LISTED) {
      // The parents have dropped their copies, so some were only on the lost disks.
      story.checkEachRanOnceOrIsSalvaged(missed, runs);
    } else {
      assertThat(runs).containsAll(missed).doesNotHaveDuplicates();
    }
  }
}
