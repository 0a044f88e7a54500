package io.tidewater.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.tidewater.transport.Transport;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ClustersTest {
  @Test
  void pipelinedEnqueuesShareOneClientWhateverTheLoad() {
    try (Transport transport = new Transport(4);
        Clusters clusters = new Clusters(unused(), transport, unused(), () -> false, () -> 0)) {
      EventLoop first = clusters.gatheringLoopOf(null);
      for (int inUse = 1; inUse <= 4; inUse++) {
        transport.useFirst(inUse);
        assertThat((Object) clusters.gatheringLoopOf(null)).isSameAs(first);
      }
    }
  }

  private static <T> Supplier<T> unused() {
    return () -> {
      throw new AssertionError();
    };
  }
}
