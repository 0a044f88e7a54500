package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.JobRequest;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that an earlier release founded has nowhere to log a slow rate's starts. */
@Timeout(180)
class UpgradedRateTest {
  @TempDir Path folder;

  private DatedNode startAfter(int minutes) throws IOException, InterruptedException {
    return DatedNode.start(
        folder.resolve("data"), Sample.WRITTEN_AT.plus(Duration.ofMinutes(minutes)));
  }

  private static List<Delivery> enqueueAndLease(DatedNode node) {
    node.client().enqueue(JobRequest.of("t", "").queue("daily"));
    return node.client().leases().lease("daily", List.of(), 1, 30_000, 3_600_000).jobs().join();
  }

  @Test
  void afterAnUpgradeASlowRateOutlastsARestart() throws Exception {
    new SampleCheck(Path.of("src/test/resources/formats/data-index-3.zip"), folder)
        .checkWhatIsSpilled();
    try (DatedNode node = startAfter(10)) {
      Policy daily = Policy.EMPTY.withRate(1 / 86_400.0);

      node.client().admin().changePolicy("daily", "t", PolicyChange.restoring(daily));
      enqueueAndLease(node).getFirst();
    }

    try (DatedNode node = startAfter(20)) {
      assertThat(enqueueAndLease(node)).isEmpty();
    }
  }
}
