package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefaultQuotaTest {
  @ParameterizedTest(name = "on {0} MiB")
  @CsvSource({"64, 128", "100, 128", "1000, 800"})
  void itIsNeverLessThanMayBeSet(long fileSystemMebibytes, long quotaMebibytes) throws IOException {
    assertThat(ServerConfig.alone(Path.of("data"), 0).quotaBytesOn(fileSystemMebibytes << 20))
        .isEqualTo(quotaMebibytes << 20);
  }
}
