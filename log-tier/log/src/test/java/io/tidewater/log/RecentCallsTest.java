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
import org.junit.jupiter.api.Test;

/** A shard knows the retries of producers that have no serials, as SQS SDKs are. */
class RecentCallsTest {
  private long gateways;

  @Test
  void aRetryOfAFinishedJobIsKnownAfterARestartAndASplit() {
    LogCluster cluster = new LogCluster(1, 64_000_000);
    cluster.setFormat(4);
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

  private void send(LogCluster cluster, int call) {
    long gateway = ++gateways;
    String id = "job" + call;
    cluster.ask(
        id,
        shard ->
            new ShardRequest.Enqueue(
                1,
                shard,
                gateway,
                1,
                new long[] {1},
                List.of(ShardUser.job(id, "x", 0)),
                List.of(Origin.ofCall(2L * call))));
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
