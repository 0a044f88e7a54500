package io.tidewater.server.scenarios.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeptBacklogTest {
  private static final int JOBS = 2_000;
  private static final int RARE_EVERY = 50;

  private final SmallCluster cluster = new SmallCluster(1);

  @ParameterizedTest(name = "after a failover: {0}")
  @ValueSource(booleans = {false, true})
  void aRareTypeDrainsAtOnceAndThenAllTheOthers(boolean failsOver) {
    for (int i = 0; i < JOBS; i++) {
      cluster.enqueue("job" + i, i % RARE_EVERY == 0 ? "rare" : "type" + i % 20, 24 << 10);
    }
    cluster.world.runFor(3_000);
    assertThat(cluster.hosts)
        .allMatch(
            host -> host.drive().list("spill").stream().anyMatch(name -> name.startsWith("log-")));
    if (failsOver) {
      cluster.host(1).powerLoss();
      cluster.world.runFor(5_000);
    }

    assertThat(millisToLease(List.of("rare"), JOBS / RARE_EVERY)).isLessThan(500);
    assertThat(millisToLease(List.of(), JOBS - JOBS / RARE_EVERY)).isLessThan(5_000);
  }

  private long millisToLease(List<String> types, int count) {
    long startNanos = cluster.world.nowNanos();
    Set<JobKey> leased = new HashSet<>();
    while (leased.size() < count) {
      assertThat(cluster.lease(types, 100, 600_000))
          .isNotEmpty()
          .allMatch(lease -> leased.add(lease.key()));
    }
    return (cluster.world.nowNanos() - startNanos) / 1_000_000;
  }
}
