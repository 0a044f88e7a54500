package io.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.NewJob;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A type hangs on Java workers, and then the dispatcher that had seen it do so is replaced. */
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
    // Long enough for the room for tries to narrow to nothing.
    cluster.world.runFor(40_000);

    traffic.waitMillis.clear();
    cluster.world.runFor(3_000);
    assertThat(traffic.hung).isLessThan(workers * slots);
    assertThat(traffic.waitMillis).hasSizeGreaterThan(25).allMatch(millis -> millis < 1_000);
  }
}
