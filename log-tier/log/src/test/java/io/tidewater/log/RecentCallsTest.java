package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.resend.RecentCalls;
import io.tidewater.log.store.resend.SenderMarks;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A shard knows the retries of producers that have no serials, as SQS SDKs are. */
class RecentCallsTest {
  private long gateways;

  @Test
  void aRetryOfAFinishedJobIsKnownAfterARestartAndASplit() {
    LogCluster cluster = new LogCluster(1, 64_000_000);
    IntStream.range(0, 20).forEach(call -> send(cluster, call));
    IntStream.range(0, 20).forEach(call -> cluster.complete("job" + call));
    cluster.world.runFor(5_000);
    cluster.hosts.forEach(host -> host.powerLoss());
    cluster.hosts.forEach(host -> host.start());
    cluster.lead(2);
    cluster.startSplit();
    cluster.world.runFor(5_000);

    IntStream.range(0, 21).forEach(call -> send(cluster, call));

    assertThat(IntStream.range(0, 21).filter(call -> !cluster.lookUp("job" + call).isEmpty()))
        .containsExactly(20);
  }

  @Test
  @ExpectedToFail(value = "sqs-retry-makes-second-message", withExceptions = AssertionError.class)
  void aRetryOfAFinishedJobIsKnownAfterMoreCallsThanTheRingHolds() {
    LogCluster cluster = new LogCluster(1, 64_000_000);
    send(cluster, 0);
    cluster.complete("job0");
    // Nodes as small as these keep 4,096.
    IntStream.range(0, 50).forEach(batch -> send(cluster, 1 + 100 * batch, 100));

    send(cluster, 0);

    assertThat(cluster.lookUp("job0")).as("a second message").isEmpty();
  }

  private void send(LogCluster cluster, int call) {
    send(cluster, call, 1);
  }

  /** All go to the shard of the first. */
  private void send(LogCluster cluster, int firstCall, int count) {
    long gateway = ++gateways;
    List<Integer> calls = IntStream.range(firstCall, firstCall + count).boxed().toList();
    cluster.ask(
        "job" + firstCall,
        shard ->
            new ShardRequest.Enqueue(
                1,
                shard,
                gateway,
                1,
                LongStream.rangeClosed(1, count).toArray(),
                calls.stream().map(call -> ShardUser.job("job" + call, "x", 0)).toList(),
                calls.stream().map(call -> Origin.ofCall(2L * call)).toList()));
  }

  @Test
  void theLatestCallsAreKeptWithinABoundThoughTheLogIsReplayed() {
    SenderMarks marks = new SenderMarks();
    RecentCalls calls = new RecentCalls(marks, 1_600);
    List<Long> numbers = new SplittableRandom(1).longs(10_000, 0, Long.MAX_VALUE).boxed().toList();
    List<Changes.Mark> log = new ArrayList<>();
    for (long number : numbers) {
      log.add(calls.adding(number, 1));
      marks.apply(log.getLast(), 0);
    }
    log.subList(0, 5_000).forEach(mark -> marks.apply(mark, 0));

    assertThat(numbers.subList(8_500, 10_000)).allMatch(calls::has);
    assertThat(numbers.subList(0, 8_400)).noneMatch(calls::has);
  }
}
