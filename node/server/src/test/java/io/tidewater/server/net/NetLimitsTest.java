package io.tidewater.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NetLimitsTest {
  @ParameterizedTest(name = "{0} MiB and {1} descriptors")
  @CsvSource({"2048, 1048576, 16384", "2048, 20000, 10938", "2048, 4096, 2240", "512, 20000, 4096"})
  void clientsFitInBothTheMemoryAndTheLimitOnOpenFiles(long mib, long descriptors, int clients) {
    assertThat(NetLimits.connectionsFor(0, mib << 20, descriptors)).isEqualTo(clients);
    var random = new SplittableRandom(descriptors);
    for (int nativeEighths = 0; nativeEighths <= 8; nativeEighths++) {
      int[] open = new int[2];
      var ports = new PortShares(descriptors);
      ports.countNativeBy(() -> open[0]);
      ports.countHttpBy(() -> open[1]);
      for (int dial = 0; dial < descriptors; dial++) {
        int port = random.nextInt(8) < nativeEighths ? 0 : 1;
        open[port] += open[port] < (port == 0 ? ports.nativeMax() : ports.httpMax()) ? 1 : 0;
      }
      assertThat(
              (long) ports.nativeMax()
                  + ports.httpMax()
                  + NetLimits.peerConnectionsFor(descriptors))
          .as("both ports together")
          .isLessThanOrEqualTo(descriptors * 3 / 4);
      assertThat(Math.min(ports.nativeMax(), ports.httpMax()))
          .isGreaterThan((int) descriptors / 16);
    }
  }
}
