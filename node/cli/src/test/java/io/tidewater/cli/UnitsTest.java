package io.tidewater.cli;

import static org.assertj.core.api.Assertions.*;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
  @ParameterizedTest
  @CsvSource({
    "64MB,67108864",
    "64m,67108864",
    "64 MiB,67108864",
    "1.5GB,1610612736",
    "512,512",
    "2kb,2048",
    "7B,7"
  })
  void readsSizes(String text, long bytes) {
    assertThat(Units.bytes(text)).isEqualTo(bytes);
  }

  @ParameterizedTest
  @CsvSource({
    "500ms,500",
    "30s,30000",
    "1h30m,5400000",
    "1 hour 5 min,3900000",
    "1.5d,129600000",
    "PT2M,120000",
    "0,0"
  })
  void readsDurations(String text, long millis) {
    assertThat(Units.duration(text)).hasMillis(millis);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "30",
        "-5s",
        "1,5h",
        "1h30",
        "5 months",
        "6M",
        "p",
        "pt",
        "99999999999999999999d"
      })
  void refusesWhatItWouldHaveToGuess(String text) {
    assertThatThrownBy(() -> Units.duration(text)).hasMessageContaining("'" + text + "'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-1MB", "1,5GB", "MB", "10XB", "99999999999TB"})
  void refusesWhatIsNoSize(String text) {
    assertThatThrownBy(() -> Units.bytes(text)).hasMessageContaining("'" + text + "'");
  }

  @ParameterizedTest
  @CsvSource({"0,0ms", "1500,1500ms", "30000,30s", "5400000,1h30m", "86400000,1d"})
  void showsDurations(long millis, String text) {
    assertThat(Units.showMillis(millis)).isEqualTo(text);
  }
}
