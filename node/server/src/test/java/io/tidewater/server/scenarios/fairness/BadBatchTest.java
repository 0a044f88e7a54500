package io.tidewater.server.scenarios.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Standing;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Thousands of jobs that can never succeed, which look just like a downstream that is down. */
class BadBatchTest {
  private final SmallCluster cluster = new SmallCluster(1);

  @ParameterizedTest(name = "tenant {0}")
  @NullSource
  @ValueSource(strings = "acme")
  void aGoodJobBehindThemIsSoonTried(@Nullable String tenant) {
    cluster.enqueueAtOnce(IntStream.range(0, 1_200).mapToObj(i -> job("bad" + i, tenant)).toList());
    assertThat(workFor(15_000)).hasSizeLessThan(200);

    cluster.enqueue(job("good", tenant));
    assertThat(workFor(2_500)).contains("good");
  }

  private static NewJob job(String id, @Nullable String tenant) {
    return new NewJob(id, SmallCluster.QUEUE, "t", 0, 0, Map.of(), new byte[8])
        .with(Standing.of(tenant, Priority.NORMAL));
  }

  private List<String> workFor(long millis) {
    List<String> started = new ArrayList<>();
    for (long end = cluster.world.nowMillis() + millis; cluster.world.nowMillis() < end; ) {
      for (Delivery next : cluster.deliveries(List.of(), 4, 60_000)) {
        started.add(next.job().id());
        Action action = next.job().id().equals("good") ? Action.COMPLETE : Action.FAIL;
        cluster.tellDispatcher(new Outcome(next.lease(), action, "", 3_600_000));
      }
    }
    return started;
  }
}
