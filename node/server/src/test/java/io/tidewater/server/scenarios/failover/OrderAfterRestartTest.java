package io.tidewater.server.scenarios.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OrderAfterRestartTest {
  private static final int STARTS = 128;

  @Test
  @ExpectedToFail(value = "new-jobs-pass-backlog", withExceptions = AssertionError.class)
  void newJobsWaitBehindABacklogOnDiskAfterAllNodesRestart() {
    SmallCluster cluster = new SmallCluster(1);
    Traffic traffic = new Traffic(cluster.world, 100, List.of("1", "2", "3"), 1, 16);
    traffic.resendsAfterTimeouts = true;
    traffic.runMillis = 2_000;
    cluster.world.runFor(2_000);
    traffic.setRate(0);
    cluster.spillAll();
    cluster.world.runFor(10_000);
    cluster.hosts.forEach(Host::crash);
    long crashedAt = cluster.world.nowMillis();
    traffic.setRate(100);
    cluster.world.runFor(3_000);
    int before = traffic.startMillis.size();

    cluster.hosts.forEach(host -> host.drive().setLatencyMicros(5_000));
    cluster.hosts.forEach(Host::start);
    cluster.world.await("jobs start", () -> traffic.startMillis.size() >= before + STARTS, 20_000);

    long passed =
        IntStream.range(before, before + STARTS)
            .filter(start ->
                traffic.startMillis.get(start) - traffic.waitMillis.get(start) >= crashedAt)
            .count();
    assertThat(passed).as("new jobs in the first starts").isLessThan(STARTS / 20);
  }
}
