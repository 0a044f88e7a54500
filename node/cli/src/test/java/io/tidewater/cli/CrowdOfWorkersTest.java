package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.Tidewater;
import io.tidewater.transport.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(180)
class CrowdOfWorkersTest {
  /** Each of the three nodes has room for 300 workers. */
  @Test
  @ExpectedToFail(value = "large-workers-take-every-seat", withExceptions = AssertionError.class)
  void largeWorkersShareTheNodesConnections(@TempDir Path folder) throws Exception {
    var settings =
        new LocalCluster.Settings(folder)
            .quotaBytes(300 << 20)
            .serverFlags(List.of("--max-connections", "400"));
    try (LocalCluster cluster = LocalCluster.start(settings);
        Transport transport = new Transport(1)) {
      List<Tidewater> clients =
          Stream.generate(() -> Tidewater.builder(cluster.addresses()).transport(transport).build())
              .limit(750)
              .toList();
      try {
        allReady(clients.subList(0, 300)).join();
        // They spread out as they learn that the queue is wide.
        Thread.sleep(3_000);
        assertThat(allReady(clients.subList(300, 750))).succeedsWithin(Duration.ofSeconds(10));
      } finally {
        clients.forEach(Tidewater::abort);
      }
    }
  }

  private static CompletableFuture<?> allReady(List<Tidewater> clients) {
    return CompletableFuture.allOf(
        clients.stream()
            .map(each -> each.worker().slots(128).onAny(_ -> {}).start().ready())
            .toArray(CompletableFuture<?>[]::new));
  }
}
