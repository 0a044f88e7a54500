package io.tidewater.server.scenarios.attempts;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.WorkerTag;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Connection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One job of twenty kills whichever worker is given it. */
class WorkerCrashTest {
  private static final long LEASE_MILLIS = 3_000;
  private static final String POISON = "job-3";

  private final SmallCluster cluster = new SmallCluster(1);
  private final Map<String, Integer> completedAtAttempt = new TreeMap<>();
  private final List<Integer> poisonAttempts = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"false,false,0", "true,false,0", "false,true,0", "true,true,0", "false,true,1"})
  void onlyTheJobThatCrashesAloneBecomesADeadLetter(boolean polls, boolean failovers, int retries) {
    enqueueTwenty(Collections.nCopies(retries, 0L));
    for (int life = 0; life < 60; life++) {
      int crashes = poisonAttempts.size();
      work(polls, false);
      if (failovers && poisonAttempts.size() > crashes) {
        // By now the leases are recorded, so they will expire with no dispatcher to watch them.
        cluster.world.runFor(1_500);
        var host = cluster.host(dispatcher());
        host.crash();
        cluster.world.runFor(LEASE_MILLIS);
        host.start();
        cluster.awaitReady();
      }
    }

    assertThat(completedAtAttempt).hasSize(19).doesNotContainKey(POISON);
    assertThat(completedAtAttempt.values()).containsOnly(1);
    // With no dispatcher no loss is known to be lone.
    int firstRuns = failovers ? 9 : 3;
    List<Integer> attempts = new ArrayList<>(Collections.nCopies(firstRuns, 1));
    attempts.addAll(Collections.nCopies(retries, 2));
    assertThat(poisonAttempts).isEqualTo(attempts);
    assertThat(cluster.enqueue(POISON).name()).as("a dead job's ID is free").isEqualTo("SAVED");
  }

  /** Such a worker polls whenever a slot is free, so its jobs of many polls run together. */
  @ParameterizedTest(name = "named {0}, at {1}")
  @CsvSource({"process, host, 3", "process, '', 5", "'', host, 5"})
  void aPollerLosesOnlyTheJobThatCrashesIt(String name, String address, int crashesMax) {
    enqueueTwenty(List.of());
    for (int life = 0; life < 60; life++) {
      String named = name.isEmpty() ? "" : name + life;
      pollForEachSlot(WorkerTag.ofPoller(SmallCluster.QUEUE, named, address, 1));
    }

    assertThat(completedAtAttempt).hasSize(19).doesNotContainKey(POISON);
    assertThat(completedAtAttempt.values()).containsOnly(1);
    assertThat(poisonAttempts).hasSizeBetween(2, crashesMax).containsOnly(1);
  }

  @Test
  void unnamedPollersAtOneAddressAreNotStoppedForJobsThatHang() {
    enqueueTwenty(List.of(0L));
    List<Message> replies = new ArrayList<>();
    Connection link = cluster.host(dispatcher()).connect(replies::add);
    WorkerTag tag = WorkerTag.ofPoller(SmallCluster.QUEUE, "", "proxy", 1);
    long requests = 0;
    for (int round = 0; round < 400; round++) {
      cluster.enqueue("more-" + round);
      for (int slot = 0; slot < 4; slot++) {
        link.send(poll(++requests, tag));
      }
      List<Message> earlier = List.copyOf(replies);
      replies.clear();
      cluster.world.runFor(150);
      // Two hang side by side. The others are reported a round later, so some are always open.
      for (Delivery job : deliveriesIn(earlier)) {
        if (!List.of(POISON, "job-4").contains(job.job().id())) {
          complete(link, job);
        }
      }
      assertThat(completedAtAttempt.size()).isGreaterThanOrEqualTo(round - 2);
    }

    assertThat(cluster.lookUp(POISON).getFirst().state()).isEqualTo(JobView.State.DEAD);
  }

  @Test
  void aSubscribedWorkerIsNotEmptiedForSuspectsThatPollersCanRun() {
    enqueueTwenty(List.of());
    WorkerTag tag = WorkerTag.ofPoller(SmallCluster.QUEUE, "", "host", 1);
    Connection poller = cluster.host(dispatcher()).connect(_ -> {});
    for (int loss = 0; loss < 2; loss++) {
      Connection doomed = cluster.host(dispatcher()).connect(_ -> {});
      doomed.send(
          new WorkerRequest.Subscribe(
              1, SmallCluster.QUEUE, List.of(), 64, LEASE_MILLIS, List.of()));
      cluster.world.runFor(500);
      doomed.close();
      cluster.world.runFor(LEASE_MILLIS + 1_000);
    }

    poller.send(poll(2, tag));
    cluster.world.runFor(100);
    List<Message> replies = new ArrayList<>();
    cluster
        .host(dispatcher())
        .connect(replies::add)
        .send(
            new WorkerRequest.Subscribe(
                1, SmallCluster.QUEUE, List.of(), 8, LEASE_MILLIS, List.of()));
    cluster.world.runFor(100);
    cluster.enqueue("fresh");
    cluster.world.runFor(100);

    assertThat(deliveriesIn(replies)).map(job -> job.job().id()).containsExactly("fresh");
  }

  private static WorkerRequest.Poll poll(long id, WorkerTag tag) {
    return new WorkerRequest.Poll(
        id, SmallCluster.QUEUE, List.of(), 1, 100, LEASE_MILLIS, false, 0, tag);
  }

  /** One life of a process, in which each round's jobs come in polls of one. */
  private void pollForEachSlot(WorkerTag tag) {
    List<Message> replies = new ArrayList<>();
    Connection link = cluster.host(dispatcher()).connect(replies::add);
    for (int round = 0; round < 5; round++) {
      for (int slot = 1; slot <= 8; slot++) {
        link.send(poll(100L * round + slot, tag));
      }
      cluster.world.runFor(200);
      if (!survives(link, replies)) {
        return;
      }
    }
    link.close();
  }

  /** Completes what has been delivered, unless that includes the poison. */
  private boolean survives(Connection link, List<Message> replies) {
    List<Delivery> jobs = deliveriesIn(replies);
    replies.clear();
    for (Delivery job : jobs) {
      if (job.job().id().equals(POISON)) {
        poisonAttempts.add(job.lease().attempt());
        link.close();
        return false;
      }
    }
    jobs.forEach(job -> complete(link, job));
    return true;
  }

  private static List<Delivery> deliveriesIn(List<Message> replies) {
    List<Delivery> jobs = new ArrayList<>();
    for (Message reply : replies) {
      jobs.addAll(reply instanceof WorkerReply.Deliveries got ? got.jobs() : List.of());
    }
    return jobs;
  }

  private void complete(Connection link, Delivery job) {
    completedAtAttempt.put(job.job().id(), job.lease().attempt());
    link.send(
        new WorkerRequest.Report(9_999, List.of(Outcome.of(job.lease(), Outcome.Action.COMPLETE))));
  }

  @Test
  void aJobThatCrashesAloneUsesItsAttemptsOneByOneAndHarmsNoMoreBatches() {
    enqueueTwenty(List.of(0L, 0L));
    IntStream.range(0, 60).forEach(_ -> work(false, false));

    assertThat(poisonAttempts).containsExactly(1, 1, 1, 2, 3);
    assertThat(completedAtAttempt.values()).hasSize(19).containsOnly(1);
  }

  @ParameterizedTest(name = "with its dispatcher: {0}")
  @ValueSource(booleans = {false, true})
  void slowSuspectsRunInGroupsUntilOneIsLostWhichChargesNone(boolean failover) {
    enqueueTwenty(List.of());
    for (int life = 0; life < 2; life++) {
      assertThat(runSlowly(1)).containsExactly(20);
      cluster.world.runFor(2 * LEASE_MILLIS);
    }

    assertThat(runSlowly(4)).containsExactly(1, 1, 1, 6);
    if (failover) {
      var host = cluster.host(dispatcher());
      host.crash();
      cluster.world.runFor(LEASE_MILLIS);
      host.start();
      cluster.awaitReady();
    }
    cluster.world.runFor(2 * LEASE_MILLIS);
    List<Integer> groups = runSlowly(30);

    assertThat(completedAtAttempt.values()).hasSize(20).containsOnly(1);
    assertThat(groups.stream().anyMatch(size -> size > 1)).isEqualTo(failover);
  }

  /** A worker whose jobs take 2 s, and that dies in its last round. Returns each round's jobs. */
  private List<Integer> runSlowly(int rounds) {
    List<Delivery> jobs = new ArrayList<>();
    Connection link =
        cluster
            .host(dispatcher())
            .connect(reply ->
                jobs.addAll(reply instanceof WorkerReply.Deliveries got ? got.jobs() : List.of()));
    link.send(
        new WorkerRequest.Subscribe(1, SmallCluster.QUEUE, List.of(), 64, LEASE_MILLIS, List.of()));
    List<Integer> counts = new ArrayList<>();
    for (int round = 0; round < rounds; round++) {
      jobs.forEach(job -> completedAtAttempt.put(job.job().id(), job.lease().attempt()));
      List<Outcome> done =
          jobs.stream().map(job -> Outcome.of(job.lease(), Outcome.Action.COMPLETE)).toList();
      jobs.clear();
      link.send(new WorkerRequest.Report(2 + round, done));
      cluster.world.runFor(2_000);
      counts.add(jobs.size());
    }
    link.close();
    return counts;
  }

  @Test
  void aPollThatCountsReceivesCountsEachOfThemAndHasNoLast() {
    enqueueTwenty(List.of(0L));
    IntStream.range(0, 30).forEach(_ -> work(true, true));

    assertThat(poisonAttempts)
        .hasSizeGreaterThan(2)
        .isEqualTo(IntStream.rangeClosed(1, poisonAttempts.size()).boxed().toList());
  }

  private void enqueueTwenty(List<Long> retryMillis) {
    var policy = Policy.EMPTY.withRetries(retryMillis);
    var change =
        new ControlRequest.ChangePolicy(
            1, new TypeName(SmallCluster.QUEUE, "a"), new PolicyChange(policy, List.of()));
    assertThat(IntStream.rangeClosed(1, 3).mapToObj(node -> cluster.ask(node, change)))
        .anyMatch(ControlReply.PolicyFound.class::isInstance);
    cluster.world.runFor(1_000);
    IntStream.range(0, 20).forEach(i -> cluster.enqueue("job-" + i));
  }

  /** A worker's life. It completes what it has every 100 ms, unless that includes the poison. */
  private void work(boolean polls, boolean visibilityTimeouts) {
    List<Message> replies = new ArrayList<>();
    Connection link = cluster.host(dispatcher()).connect(replies::add);
    link.send(
        polls
            ? new WorkerRequest.Poll(
                1, SmallCluster.QUEUE, List.of(), 8, 500, LEASE_MILLIS, visibilityTimeouts)
            : new WorkerRequest.Subscribe(
                1, SmallCluster.QUEUE, List.of(), 8, LEASE_MILLIS, List.of()));
    for (int round = 0; round < 10; round++) {
      cluster.world.runFor(100);
      boolean delivered =
          replies.stream()
              .anyMatch(
                  reply -> reply instanceof WorkerReply.Deliveries got && !got.jobs().isEmpty());
      if (!survives(link, replies)) {
        return;
      }
      round = delivered ? 0 : round;
    }
    link.close();
  }

  private int dispatcher() {
    return cluster.node(1).topology().dispatchersOf(SmallCluster.QUEUE, 1).getFirst();
  }
}
