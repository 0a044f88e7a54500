package io.tidewater.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NetLimitsTest {
  @ParameterizedTest(name = "{0} MiB and {1} descriptors")
  @CsvSource({"2048, 1048576, 16384", "2048, 20000, 13404", "2048, 4096, 2048", "512, 20000, 4096"})
  void clientsFitInBothTheMemoryAndTheLimitOnOpenFiles(long mib, long descriptors, int clients) {
    assertThat(NetLimits.connectionsFor(mib << 20, descriptors)).isEqualTo(clients);
  }
}
