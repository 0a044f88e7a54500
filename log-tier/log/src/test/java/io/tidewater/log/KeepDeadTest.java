package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import io.tidewater.world.Host;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More dead letters than one read takes. The reference model has the rules for a few. */
class KeepDeadTest {
  private final LogCluster cluster = new LogCluster(1, 64_000_000, List.of(1, 2, 3));

  @ParameterizedTest(name = "IDs are remembered for {0} ms")
  @ValueSource(longs = {0, 600_000})
  void oldLettersGoAndYoungOnesStayUntilTheirTimeThroughARestart(long rememberMillis) {
    Policy policy = Policy.EMPTY.withExpiry(1L).withRemember(rememberMillis).withKeepDead(60_000L);
    cluster.setPolicies(Map.of(new TypeName("q", "*"), policy));
    cluster.enqueueBacklog("old-", 2_500);
    cluster.world.runFor(30_000);
    cluster.enqueueBacklog("young-", 1_500);
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(10_000);
    assertDead(4_000);

    cluster.world.runFor(30_000);
    assertDead(1_500);
    assertThat(agedOut()).isEqualTo(2_500);
    cluster.world.runFor(40_000);
    assertDead(0);
    assertThat(agedOut()).isEqualTo(4_000);
    assertThat(cluster.enqueue("old-7"))
        .isEqualTo(
            rememberMillis > 0 ? EnqueueResult.Status.DUPLICATE : EnqueueResult.Status.SAVED);
  }

  private long agedOut() {
    return cluster.hosts.stream()
        .flatMap(host -> host.program().log.typeStats().stream())
        .mapToLong(NodeStats.LogType::agedOut)
        .sum();
  }

  private void assertDead(long letters) {
    assertThat(cluster.hosts)
        .map(host -> host.program().log.replicas().getFirst().dead())
        .containsOnly(letters);
  }
}
