package io.tidewater.server.scenarios.promptness;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** More jobs are committed at once than a dispatcher has given credit for, which is 325 KB. */
class BurstTest {
  private final SmallCluster cluster = new SmallCluster(1);
  private final Topology topology = cluster.node(1).topology();
  private final int dispatcher = topology.dispatchersOf(SmallCluster.QUEUE, 0).getFirst();
  private final List<String> delivered = new ArrayList<>();
  private final List<String> pulled = new ArrayList<>();
  private int sent;

  @BeforeEach
  void openSession() {
    cluster.world.runFor(2_000);
    enqueue(1);
    cluster.world.runFor(500);
    cluster
        .world
        .network()
        .tap((_, _, message) -> {
          if (message instanceof RelayMessage.Feed feed) {
            feed.pulled().forEach(p -> p.jobs().forEach(job -> pulled.add(job.job().id())));
          }
          return true;
        });
  }

  @Test
  void aBurstWaitsForCreditAndIsNotPulled() {
    startWorker(500);
    enqueue(80);
    cluster.world.runFor(100);
    assertThat(delivered).hasSize(81).doesNotHaveDuplicates();
    assertThat(pulled).isEmpty();
  }

  @Test
  void whatABurstLeavesInTheLogDoesNotHoldUpLaterJobs() {
    startWorker(500);
    cluster.hosts.forEach(host -> host.drive().setReadDelayMillis(10));
    enqueue(400);
    cluster.world.await("some have been read", () -> delivered.size() > 100, 1_000);
    assertThat(delivered).as("others still wait in the log").hasSizeLessThan(401);
    enqueue(1);
    cluster.world.runFor(1_000);
    assertThat(delivered).hasSize(402).doesNotHaveDuplicates();
    assertThat(pulled).isEmpty();
  }

  @Test
  void whatABurstLeavesInTheLogIsReadAheadOfBacklogs() {
    startWorker(500);
    cluster.hosts.forEach(host -> host.drive().setReadQueueMillis(500));
    enqueue(400);
    cluster.world.runFor(400);
    assertThat(delivered).hasSize(401);
    assertThat(pulled).isEmpty();
  }

  @Test
  void noPullComesBackEmptyAheadOfAJobThatTheStreamHasTaken() {
    List<String> fed = new ArrayList<>();
    cluster
        .world
        .network()
        .tap((_, _, message) -> {
          if (message instanceof RelayMessage.Feed feed) {
            feed.fresh().forEach(job -> fed.add(job.job().id()));
            feed.pulled().forEach(pull -> fed.add(pull.jobs().size() + " pulled"));
          }
          return true;
        });
    startWorker(500);
    assertThat(fed).containsExactly(delivered.getFirst(), "0 pulled");
  }

  @Test
  void aYoungBacklogIsStreamedOnceAWorkerComes() {
    enqueue(400);
    cluster.world.runFor(500);
    startWorker(100);
    assertThat(delivered).hasSize(401).doesNotHaveDuplicates();
    assertThat(pulled).hasSizeLessThan(200);
  }

  @Test
  void freshJobsPassAnOldBacklogThatIdleWorkersWaitFor() {
    enqueue(400);
    cluster.world.runFor(3_000);
    startWorker(0);
    cluster.world.await("some are pulled", () -> pulled.size() > 1, 1_000);
    assertThat(delivered).as("others still wait in the log").hasSizeLessThan(401);
    String later = enqueue(1).getFirst().id();
    cluster.world.runFor(1_000);
    assertThat(delivered).hasSize(402).doesNotHaveDuplicates();
    assertThat(pulled).doesNotContain(later);
  }

  private void startWorker(long millis) {
    cluster
        .host(dispatcher)
        .connect(message -> {
          var deliveries = (WorkerReply.Deliveries) message;
          deliveries.jobs().forEach(job -> delivered.add(job.job().id()));
        })
        .send(new WorkerRequest.Subscribe(1, SmallCluster.QUEUE, List.of(), 1_000, 0, List.of()));
    cluster.world.runFor(millis);
  }

  /** Jobs of 10 KB, in one request to a shard that another node than the dispatcher leads. */
  private List<NewJob> enqueue(int count) {
    var shard =
        topology.map().shards().stream()
            .filter(candidate -> candidate.replicas().getFirst() != dispatcher)
            .findFirst()
            .orElseThrow();
    List<NewJob> jobs = new ArrayList<>();
    while (jobs.size() < count) {
      String id = "job" + ++sent;
      if (Objects.equals(topology.shardOf(JobKey.hashOf(id)), shard)) {
        jobs.add(new NewJob(id, SmallCluster.QUEUE, "a", 0, 0, Map.of(), new byte[10_000]));
      }
    }
    long[] serials = LongStream.range(sent - count + 1, sent + 1).toArray();
    cluster
        .host(shard.replicas().getFirst())
        .connect(_ -> {})
        .send(new ShardRequest.Enqueue(sent, shard.id(), 77, serials[0], serials, jobs));
    return jobs;
  }
}
