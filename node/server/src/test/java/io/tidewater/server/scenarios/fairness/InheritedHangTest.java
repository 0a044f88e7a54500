package io.tidewater.server.scenarios.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.WorkerTag;
import io.tidewater.protocol.WorkerView;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Connection;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A type hangs, and then the dispatcher that had seen it do so is replaced. */
class InheritedHangTest {
  enum Change {
    FAILOVER,
    ROLLING_RESTART,
    RESTART_OF_ALL
  }

  @ParameterizedTest(name = "{0}, {1} workers of {2} slots")
  @CsvSource({
    "FAILOVER, 1, 32",
    "FAILOVER, 1, 16",
    "FAILOVER, 12, 4",
    "ROLLING_RESTART, 1, 32",
    "ROLLING_RESTART, 4, 16",
    "RESTART_OF_ALL, 1, 32",
    "RESTART_OF_ALL, 1, 16"
  })
  void healthyTypesKeepTheirSlots(Change change, int workers, int slots) {
    var cluster = new SmallCluster(1);
    var traffic = new Traffic(cluster.world, 100, List.of("1", "2", "3"), 2, slots, 1, workers);
    traffic.resendsAfterTimeouts = true;
    traffic.setRate(10);
    cluster.world.runFor(2_000);
    IntStream.range(0, 200)
        .mapToObj(i -> new NewJob("hung" + i, "default", Traffic.HUNG, 0, 0, Map.of(), new byte[1]))
        .forEach(cluster::enqueue);
    cluster.world.runFor(10_000);
    assertThat(traffic.hung).isBetween(workers * slots / 2, workers * slots - 1);

    make(change, cluster);
    // Long enough for the room for tries to narrow to nothing.
    cluster.world.runFor(40_000);

    traffic.waitMillis.clear();
    cluster.world.runFor(3_000);
    assertThat(traffic.hung).isLessThan(workers * slots);
    assertThat(traffic.waitMillis).hasSizeGreaterThan(25).allMatch(millis -> millis < 1_000);
    List<WorkerView> listed = workersOf(cluster);
    assertThat(hungAmong(listed)).isEqualTo(traffic.hung);
    assertThat(listed).extracting(WorkerView::name).containsOnly("worker");
  }

  @ParameterizedTest
  @EnumSource
  void pollersKeepTheirsTooAndTheirJobsAreListedUntilTheyEnd(Change change) {
    var cluster = new SmallCluster(1);
    var pollers = new Pollers(cluster);
    pollers.runFor(1_000);
    assertThat(pollers.runAHealthyJob()).isTrue();
    IntStream.range(0, 100).forEach(i -> enqueue(cluster, "hung" + i, Traffic.HUNG));
    pollers.runFor(10_000);
    assertThat(pollers.runAHealthyJob()).isTrue();

    make(change, cluster);
    pollers.runFor(40_000);

    assertThat(pollers.runAHealthyJob()).isTrue();
    assertThat(hungAmong(workersOf(cluster))).isEqualTo(pollers.hung.size());
    pollers.hung.forEach(lease -> cluster.tellShard(Outcome.of(lease, Outcome.Action.COMPLETE)));
    cluster.world.runFor(1_000);
    assertThat(workersOf(cluster)).noneMatch(worker -> worker.address().isEmpty());
  }

  /** Each of 32 takes one job at a time. */
  private static final class Pollers {
    final List<LeaseToken> hung = new ArrayList<>();
    private final List<Message> replies = new ArrayList<>();
    private final SmallCluster cluster;
    private int healthyRuns;
    private long requests;

    Pollers(SmallCluster cluster) {
      this.cluster = cluster;
    }

    boolean runAHealthyJob() {
      int before = healthyRuns;
      enqueue(cluster, "healthy" + before, "healthy");
      runFor(1_000);
      return healthyRuns > before;
    }

    void runFor(long millis) {
      Host<?> up = cluster.hosts.stream().filter(Host::isUp).findFirst().orElseThrow();
      Connection link =
          cluster.node(up.id()).topology().dispatchersOf("default", 0).stream()
              .map(cluster::host)
              .filter(Host::isUp)
              .findFirst()
              .orElseThrow()
              .connect(replies::add);
      WorkerTag tag = WorkerTag.ofPoller("default", "", "host", 1);
      int waiting = 0;
      for (long left = millis; left > 0; left -= 20) {
        for (; waiting + hung.size() < 32; waiting++) {
          link.send(
              new WorkerRequest.Poll(
                  ++requests, "default", List.of(), 1, 60_000, 600_000, false, 0, tag));
        }
        cluster.world.runFor(20);
        for (Message reply : replies) {
          if (reply instanceof WorkerReply.Deliveries given) {
            given.jobs().forEach(job -> run(link, job));
          }
          waiting -= reply instanceof WorkerReply.Deliveries || reply instanceof Refusal ? 1 : 0;
        }
        replies.clear();
      }
      link.close();
    }

    private void run(Connection link, Delivery job) {
      if (job.job().type().equals(Traffic.HUNG)) {
        hung.add(job.lease());
      } else {
        healthyRuns++;
        link.send(
            new WorkerRequest.Report(
                ++requests, List.of(Outcome.of(job.lease(), Outcome.Action.COMPLETE))));
      }
    }
  }

  private static void enqueue(SmallCluster cluster, String id, String type) {
    cluster.enqueue(new NewJob(id, "default", type, 0, 0, Map.of(), new byte[1]));
  }

  private static List<WorkerView> workersOf(SmallCluster cluster) {
    return cluster.hosts.stream()
        .filter(Host::isUp)
        .map(host -> cluster.ask(host.id(), new WorkerRequest.ListWorkers(1, "", 0, 100)))
        .flatMap(reply -> ((WorkerReply.Listed) reply).workers().stream())
        .toList();
  }

  private static int hungAmong(List<WorkerView> workers) {
    return workers.stream()
        .flatMap(worker -> worker.jobs().stream())
        .mapToInt(jobs -> jobs.type().equals(Traffic.HUNG) ? jobs.count() : 0)
        .sum();
  }

  private static void make(Change change, SmallCluster cluster) {
    switch (change) {
      case FAILOVER ->
          cluster.host(cluster.node(1).topology().dispatchersOf("default", 0).getFirst()).crash();
      case ROLLING_RESTART ->
          cluster.hosts.forEach(host -> {
            host.execute(life -> life.node().beginStop());
            cluster.world.runFor(2_000);
            host.crash();
            host.start();
            cluster.awaitReady();
            cluster.world.runFor(3_000);
          });
      case RESTART_OF_ALL -> {
        cluster.hosts.forEach(host -> host.crash());
        cluster.world.runFor(5_000);
        cluster.hosts.forEach(host -> host.start());
      }
    }
  }
}
