package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import io.tidewater.world.Host;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ExpiryMemoryTest {
  private static final long MEMORY_BYTES = 4_000_000;

  private final LogCluster cluster = new LogCluster(1, 96_000_000);
  private long peakBytes;

  @Test
  void aBacklogExpiresNoFasterThanCheckpointsWriteIt() {
    cluster.enqueueBacklog("a", 20_000);
    cluster.memoryBytes = MEMORY_BYTES;
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.forEach(Host::start);
    cluster.lead(1);
    cluster.hosts.forEach(host -> host.drive().setMaintenanceQueueMillis(500));
    LogTier leader = cluster.host(1).program().log;
    cluster.world.checkAlways(
        () -> peakBytes = Math.max(peakBytes, leader.usage().hotMemoryBytes()));

    cluster.setPolicies(Map.of(new TypeName("q", "type"), Policy.EMPTY.withExpiry(1_000L)));
    cluster.world.await("all have expired", () -> cluster.unfinishedOn(1) == 0, 120_000);

    assertThat(peakBytes).isLessThan(MEMORY_BYTES);
  }
}
