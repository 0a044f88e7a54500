package io.tidewater.server.scenarios.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.core.CallName;
import io.tidewater.client.core.Caller;
import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Failure;
import io.tidewater.client.core.Sweep;
import io.tidewater.client.core.SweepStart;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.Selection;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.partitions.CutOffTest.Poller;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes keep one copy of each shard and one is dead. Calls are made as a gateway does. */
class LeaderlessShardTest {
  private static final List<String> IDS = IntStream.range(0, 30).mapToObj(i -> "job" + i).toList();
  private static final Sweep PURGE =
      new Sweep(
          Operation.PURGE,
          new Selection(SmallCluster.QUEUE, "", 0, Long.MAX_VALUE, List.of()),
          false);

  private record Step(CallName name) implements Caller {
    @Override
    public boolean waits() {
      return true;
    }
  }

  private final SmallCluster cluster = new SmallCluster(1, 1, HostedNode::on);
  private final Host<Poller> client;
  private int steps;
  private int purged;

  LeaderlessShardTest() {
    List.of(2, 3).forEach(cluster::start);
    cluster.world.runFor(20_000);
    IDS.forEach(cluster::enqueue);
    client = cluster.world.addHost(100, at -> new Poller(cluster.world, at, 1));
    client.start();
    call(core -> core.bound(SmallCluster.QUEUE)).join();
  }

  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {2, 3})
  void aPurgeInStepsGetsABoundForTheOthersAndNeverUsesItOnTheSilentShard(int dead) {
    List<String> elsewhere = idsAwayFrom(dead);
    cluster.host(dead).crash();
    SweepStart start = call(core -> core.sweepStart(SmallCluster.QUEUE)).join();
    String rest = purge(start.boundMillis(), start.cursor());
    assertThat(purged).isEqualTo(elsewhere.size());

    cluster.host(dead).start();
    cluster.world.runFor(5_000);
    assertThat(purge(start.boundMillis(), rest)).isEqualTo(rest).isNotNull();
    assertThat(IDS).allMatch(id -> cluster.lookUp(id).isEmpty() == elsewhere.contains(id));
  }

  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {2, 3})
  void oneThatHasItsBoundPutsThatShardOffAndCountsEveryJobOnce(int dead) {
    long bound = call(core -> core.bound(SmallCluster.QUEUE)).join();
    List<String> elsewhere = idsAwayFrom(dead);
    cluster.host(dead).crash();
    String rest = purge(bound, null);
    assertThat(purged).isEqualTo(elsewhere.size());

    cluster.host(dead).start();
    cluster.world.runFor(5_000);
    assertThat(purge(bound, rest)).isNull();
    assertThat(purged).isEqualTo(IDS.size());
  }

  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {2, 3})
  void aNumberedBatchIsAnsweredWithoutWaitingForThatShard(int dead) {
    List<String> elsewhere = idsAwayFrom(dead);
    cluster.host(dead).crash();
    cluster.world.runFor(100);
    for (long patienceMillis : List.of(2_500, 500)) {
      List<String> saved = new ArrayList<>();
      List<Failure> failures = new ArrayList<>();
      var listener =
          new ClientCore.EnqueueListener() {
            @Override
            public void saved(String id, EnqueueResult result) {
              saved.add(id);
            }

            @Override
            public void failed(String id, Failure failure) {
              failures.add(failure);
            }
          };
      List<NewJob> jobs =
          IDS.stream().map(id -> new NewJob(id, "b", "b", 0, 0, Map.of(), new byte[1])).toList();
      List<Origin> origins =
          IntStream.rangeClosed(1, IDS.size())
              .mapToObj(serial -> new Origin(patienceMillis, 1, serial, Origin.Doubt.NOTHING))
              .toList();
      client.execute(
          poller -> poller.core.enqueueAll(jobs, origins, Caller.PATIENT, _ -> listener));
      cluster.world.runFor(patienceMillis);
      assertThat(saved).containsExactlyInAnyOrderElementsOf(elsewhere);
      assertThat(failures).hasSize(IDS.size() - elsewhere.size()).allMatch(Failure::mayBeDone);
    }
  }

  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {2, 3})
  void soIsASliceThatOthersWaitBehind(int dead) {
    List<String> elsewhere = idsAwayFrom(dead);
    cluster.host(dead).crash();
    List<String> saved = new ArrayList<>();
    List<Failure> failures = new ArrayList<>();
    var listener =
        new ClientCore.EnqueueListener() {
          @Override
          public void saved(String id, EnqueueResult result) {
            saved.add(id);
          }

          @Override
          public void failed(String id, Failure failure) {
            failures.add(failure);
          }
        };
    var slice =
        new Caller() {
          @Override
          public boolean waits() {
            return true;
          }

          @Override
          public boolean waitsForLeaders() {
            return false;
          }
        };
    List<NewJob> jobs =
        IDS.stream().map(id -> new NewJob(id, "b", "b", 0, 0, Map.of(), new byte[1])).toList();
    List<Origin> origins = Collections.nCopies(jobs.size(), Origin.NONE);

    client.execute(poller -> poller.core.enqueueAll(jobs, origins, slice, _ -> listener));
    cluster.world.runFor(2_600);

    assertThat(saved).containsExactlyInAnyOrderElementsOf(elsewhere);
    assertThat(failures).hasSize(IDS.size() - elsewhere.size()).allMatch(Failure::mayBeDone);
  }

  private List<String> idsAwayFrom(int node) {
    return IDS.stream()
        .filter(id ->
            !Objects.requireNonNull(cluster.node(1).topology().shardOf(JobKey.hashOf(id)))
                .replicas()
                .contains(node))
        .toList();
  }

  /** Returns the cursor at which a step failed, or null if none did. */
  private @Nullable String purge(long boundMillis, @Nullable String start) {
    String cursor = start;
    do {
      Sweep step =
          new Sweep(
                  Operation.PURGE,
                  PURGE.selection(),
                  false,
                  new Step(CallName.ofStep(7, ++steps, 1)))
              .boundedAt(boundMillis);
      String from = cursor;
      CompletableFuture<JobPage> page = call(core -> core.sweepRun(step, from).step(4));
      if (page.isCompletedExceptionally()) {
        return from;
      }
      purged += page.join().count();
      cursor = page.join().cursor();
    } while (cursor != null);
    return null;
  }

  private <T> CompletableFuture<T> call(Function<ClientCore, CompletableFuture<T>> call) {
    List<CompletableFuture<T>> made = new ArrayList<>();
    client.execute(poller -> made.add(call.apply(poller.core)));
    cluster.world.await("it ends", () -> !made.isEmpty() && made.getFirst().isDone(), 20_000);
    return made.getFirst();
  }
}
