package io.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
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
import io.tidewater.world.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One job of twenty kills whichever worker is given it. */
class WorkerCrashTest {
  private static final long LEASE_MILLIS = 3_000;
  private static final String POISON = "job-3";

  private final SmallCluster cluster = new SmallCluster(1);
  private final Map<String, Integer> completedAtAttempt = new TreeMap<>();
  private final List<Integer> poisonAttempts = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void onlyTheJobThatCrashesAloneBecomesADeadLetter(boolean polls, boolean failovers) {
    enqueueTwenty(List.of());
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
    assertThat(poisonAttempts).hasSize(failovers ? 2 : 3).containsOnly(1);
    assertThat(cluster.enqueue(POISON).name()).as("a dead job's ID is free").isEqualTo("SAVED");
  }

  /** Such a worker polls whenever a slot is free, so its jobs of many polls run together. */
  @Test
  void aNamedPollerLosesOnlyTheJobThatCrashesIt() {
    enqueueTwenty(List.of());
    IntStream.range(0, 60).forEach(this::pollForEachSlot);

    assertThat(completedAtAttempt).hasSize(19).doesNotContainKey(POISON);
    assertThat(completedAtAttempt.values()).containsOnly(1);
    assertThat(poisonAttempts).hasSizeBetween(2, 3).containsOnly(1);
  }

  /** One life of a process, in which each round's jobs come in polls of one. */
  private void pollForEachSlot(int life) {
    List<Message> replies = new ArrayList<>();
    Connection link = cluster.host(dispatcher()).connect(replies::add);
    WorkerTag tag = WorkerTag.ofPoller(SmallCluster.QUEUE, "process " + life, "host", 1);
    for (int round = 0; round < 5; round++) {
      for (int slot = 1; slot <= 8; slot++) {
        link.send(
            new WorkerRequest.Poll(
                100L * round + slot,
                SmallCluster.QUEUE,
                List.of(),
                1,
                100,
                LEASE_MILLIS,
                false,
                0,
                tag));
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
    List<Delivery> jobs = new ArrayList<>();
    for (Message reply : replies) {
      jobs.addAll(reply instanceof WorkerReply.Deliveries got ? got.jobs() : List.of());
    }
    replies.clear();
    for (Delivery job : jobs) {
      if (job.job().id().equals(POISON)) {
        poisonAttempts.add(job.lease().attempt());
        link.close();
        return false;
      }
    }
    for (Delivery job : jobs) {
      completedAtAttempt.put(job.job().id(), job.lease().attempt());
      link.send(
          new WorkerRequest.Report(
              9_999, List.of(Outcome.of(job.lease(), Outcome.Action.COMPLETE))));
    }
    return true;
  }

  @Test
  void aJobThatCrashesAloneUsesItsAttemptsOneByOneAndHarmsNoMoreBatches() {
    enqueueTwenty(List.of(0L, 0L));
    IntStream.range(0, 60).forEach(_ -> work(false, false));

    assertThat(poisonAttempts).containsExactly(1, 1, 1, 2, 3);
    assertThat(completedAtAttempt.values()).hasSize(19).containsOnly(1);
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
