package io.tidewater.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NetLimitsTest {
  @ParameterizedTest(name = "{0} MiB and {1} descriptors")
  @CsvSource({"2048, 1048576, 16384", "2048, 20000, 6250", "2048, 4096, 1280", "512, 20000, 4096"})
  void clientsFitInBothTheMemoryAndTheLimitOnOpenFiles(long mib, long descriptors, int clients) {
    assertThat(NetLimits.connectionsFor(0, mib << 20, descriptors)).isEqualTo(clients);
    int most = NetLimits.connectionsFor(Integer.MAX_VALUE, mib << 20, descriptors);
    assertThat(2L * most + NetLimits.peerConnectionsFor(descriptors))
        .as("both ports together")
        .isLessThanOrEqualTo(descriptors * 3 / 4);
  }
}
