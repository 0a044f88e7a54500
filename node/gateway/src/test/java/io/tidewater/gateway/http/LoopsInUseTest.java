package io.tidewater.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.transport.Transport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LoopsInUseTest {
  private static final long REVIEW_NANOS = LoopsInUse.REVIEW_NANOS;

  @AutoClose private final Transport transport = new Transport(8);
  private final long[] cpuNanos = new long[8];
  private final LoopsInUse loops = new LoopsInUse(transport, loop -> cpuNanos[loop]);
  private long now = System.nanoTime();

  @Test
  void itSettlesOnAsFewAsHaveRoomAndSpreadsAtOnce() {
    assertThat(countAfter(100, 1.8)).isEqualTo(3);
    assertThat(countAfter(100, 2.4)).as("somewhat more load moves nobody").isEqualTo(3);
    assertThat(countAfter(5, 0)).as("nor does a short lull").isEqualTo(3);
    assertThat(countAfter(100, 0)).isEqualTo(1);
    assertThat(countAfter(1, 1)).isEqualTo(8);
  }

  @Test
  void aLoopThatIsHeldUpCountsAsFull() {
    assertThat(countAfter(100, 0)).isEqualTo(1);
    now += REVIEW_NANOS;
    assertThat(countAfter(1, 0)).isEqualTo(8);
  }

  private int countAfter(int reviews, double cores) {
    for (int i = 0; i < reviews; i++) {
      for (int loop = 0; loop < loops.count(); loop++) {
        cpuNanos[loop] += (long) (REVIEW_NANOS * cores / loops.count());
      }
      now += REVIEW_NANOS;
      loops.review(now);
    }
    return loops.count();
  }
}
