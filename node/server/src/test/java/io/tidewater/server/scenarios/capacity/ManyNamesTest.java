package io.tidewater.server.scenarios.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Demand;
import io.tidewater.client.core.Dialer;
import io.tidewater.client.core.Failure;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** More queues and types than any tier's memory holds: 4 MB for the log, and 8 MB for dispatch. */
class ManyNamesTest {
  private static final int NAMES = 20_000;

  /** With two such names each, the types are too many for stats to list. */
  private static final String LONG = "long".repeat(30);

  private final SmallCluster cluster = new SmallCluster(1);
  private final Host<Client> client = cluster.world.addHost(100, Client::new);
  private final List<String> ran = new ArrayList<>();
  private int saved;
  private int listsSent;

  ManyNamesTest() {
    client.start();
  }

  @Test
  void queuesWithNoWorkerCostOnlyHeartbeatsAndEachIsServedAtOnceWhenOneComes() {
    enqueue(i -> new TypeName(LONG + i, LONG));
    cluster.world.runFor(12_000);
    List<Message> relayed = new ArrayList<>();
    cluster
        .world
        .network()
        .tap((_, _, message) -> !(message instanceof RelayMessage) || relayed.add(message));

    cluster.world.runFor(2_000);

    assertThat(relayed)
        .hasSizeLessThan(2 * 9 * 25)
        .allMatch(message ->
            message instanceof RelayMessage.RelayHeartbeat
                || message instanceof RelayMessage.DispatcherHeartbeat);
    var all = (ControlReply.Stats) cluster.ask(1, new ControlRequest.GetStats(1, true, true));
    assertThat(all.stats().logTypes())
        .extracting(NodeStats.LogType::name)
        .contains(TypeName.OTHERS);
    assertThat(all.stats().logTypes().stream().mapToLong(NodeStats.LogType::unfinished).sum())
        .isEqualTo(NAMES);
    for (int queue : List.of(0, 9_999, NAMES / 2, NAMES - 1)) {
      var stats =
          (ControlReply.Stats)
              cluster.ask(1, new ControlRequest.GetStats(1, true, true, LONG + queue));
      assertThat(stats.stats().logTypes())
          .extracting(NodeStats.LogType::unfinished)
          .containsExactly(1L);
      CompletableFuture<List<Delivery>> jobs = poll(LONG + queue, List.of(), 0);
      cluster.world.await("the poll ends", jobs::isDone, 200);
      assertThat(jobs.join()).hasSize(1);
    }
  }

  @Test
  void ofTooManyTypesThoseThatAreListedHaveAllTheirJobs() {
    int jobs = 3 * NAMES * 2;
    client.execute(each ->
        IntStream.range(0, jobs)
            .forEach(i -> each.enqueue(i, new TypeName(LONG, LONG + i % (jobs / 3)))));
    cluster.world.await("all are saved", () -> saved == jobs, 30_000);
    cluster.world.runFor(3_000);

    for (String queue : List.of("", LONG)) {
      var reply =
          (ControlReply.Stats) cluster.ask(1, new ControlRequest.GetStats(1, true, true, queue));
      List<NodeStats.LogType> rows = reply.stats().logTypes();
      assertThat(rows.getFirst().name()).isEqualTo(TypeName.OTHERS);
      assertThat(rows.size()).isGreaterThan(5_000);
      assertThat(rows.stream().skip(1).map(NodeStats.LogType::unfinished).distinct())
          .containsExactly(3L);
      assertThat(rows.stream().mapToLong(NodeStats.LogType::unfinished).sum()).isEqualTo(jobs);
    }
  }

  @Test
  void aTypeForEachJobIsCountedExactlyAndDrainsThroughTheLossOfANode() {
    enqueue(i -> new TypeName("default", "type" + i));
    cluster.world.runFor(3_000);
    var stats = (ControlReply.Stats) cluster.ask(1, new ControlRequest.GetStats(1, true, true));
    assertThat(stats.stats().logTypes())
        .hasSize(NAMES)
        .extracting(NodeStats.LogType::unfinished)
        .containsOnly(1L);

    work();
    cluster.world.await("a third has run", () -> ran.size() > NAMES / 3, 10_000);
    cluster.host(cluster.node(1).topology().dispatchersOf("default", 0).getFirst()).crash();

    cluster.world.await(
        "all have run",
        () -> ran.size() >= NAMES && ran.stream().distinct().count() == NAMES,
        20_000);
  }

  @Test
  void pollsWithOneLongListSendItOnceToEachDispatcherAlsoInAFailover() {
    List<String> types = IntStream.range(0, 4_000).mapToObj(i -> "type" + i).sorted().toList();
    List<CompletableFuture<List<Delivery>>> polls =
        IntStream.range(0, 200).mapToObj(_ -> poll("default", types, 60_000)).toList();
    cluster.world.runFor(1_000);
    assertThat(listsSent).isEqualTo(2);

    for (int node : cluster.node(1).topology().dispatchersOf("default", 0).subList(0, 2)) {
      cluster.host(node).crash();
      cluster.host(node).start();
      cluster.awaitReady();
      cluster.world.runFor(3_000);
    }
    client.execute(each -> each.enqueue(0, new TypeName("default", "type7")));
    cluster.world.runFor(1_000);

    assertThat(polls)
        .filteredOn(CompletableFuture::isDone)
        .singleElement()
        .satisfies(jobs -> assertThat(jobs.join()).hasSize(1));
    assertThat(listsSent).isBetween(4, 10);
  }

  private void enqueue(IntFunction<TypeName> names) {
    client.execute(each -> IntStream.range(0, NAMES).forEach(i -> each.enqueue(i, names.apply(i))));
    cluster.world.await("all are saved", () -> saved == NAMES, 30_000);
  }

  private CompletableFuture<List<Delivery>> poll(
      String queue, List<String> types, long waitMillis) {
    List<CompletableFuture<List<Delivery>>> started = new ArrayList<>();
    client.execute(
        each -> started.add(each.core.poll(new Demand(queue, types, 500, 0), waitMillis).jobs()));
    cluster.world.await("the poll starts", () -> !started.isEmpty(), 100);
    return started.getFirst();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A job whose outcome is lost runs again.
  private void work() {
    client.execute(each ->
        each.core
            .poll(new Demand("default", List.of(), 500, 0), 1_000)
            .jobs()
            .whenComplete((jobs, _) -> {
              for (Delivery job : jobs == null ? List.<Delivery>of() : jobs) {
                ran.add(job.job().id());
                each.core.report(Outcome.of(job.lease(), Outcome.Action.COMPLETE));
              }
              cluster.world.afterMillis(1, this::work);
            }));
  }

  private final class Client implements Program, ClientCore.EnqueueListener {
    private final ClientCore core;

    Client(Platform platform) {
      core =
          new ClientCore(
              platform.clock(), platform.random(), this::dial, List.of("1", "2", "3"), 30_000);
    }

    void enqueue(int number, TypeName name) {
      core.enqueue(
          new NewJob("job" + number, name.queue(), name.type(), 0, 0, Map.of(), new byte[10]),
          this);
    }

    @Override
    public void saved(String id, EnqueueResult result) {
      saved++;
    }

    @Override
    public void failed(String id, Failure failure) {
      throw new AssertionError(id, failure);
    }

    @Override
    public void tick() {
      core.tick();
    }

    @Override
    public void flush() {
      core.flush();
    }

    private Link dial(String address, long clusterId, int node, Dialer.Listener listener) {
      return new CountingLink(
          client.dial(
              cluster.host(Integer.parseInt(address)),
              listener::opened,
              listener::received,
              listener::closed));
    }
  }

  private final class CountingLink implements Link {
    private final Link link;

    CountingLink(Link link) {
      this.link = link;
    }

    @Override
    public void send(Message message) {
      send(message, () -> {});
    }

    @Override
    public void send(Message message, Runnable gone) {
      listsSent += message instanceof WorkerRequest.Poll poll && !poll.types().isEmpty() ? 1 : 0;
      link.send(message, gone);
    }

    @Override
    public void close() {
      link.close();
    }
  }
}
