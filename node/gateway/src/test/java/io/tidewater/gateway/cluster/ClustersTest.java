package io.tidewater.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.tidewater.transport.Transport;
import org.junit.jupiter.api.Test;

class ClustersTest {
  @Test
  void pipelinedEnqueuesShareOneClientWhateverTheLoad() {
    try (Transport transport = new Transport(4);
        Clusters clusters =
            new Clusters(
                ClustersTest::unused, transport, ClustersTest::unused, () -> false, () -> 0)) {
      EventLoop first = clusters.gatheringLoopOf(null);
      for (int inUse = 1; inUse <= 4; inUse++) {
        transport.useFirst(inUse);
        assertThat((Object) clusters.gatheringLoopOf(null)).isSameAs(first);
      }
    }
  }

  @SuppressWarnings("TypeParameterUnusedInFormals") // It never returns.
  private static <T> T unused() {
    throw new AssertionError();
  }
}
