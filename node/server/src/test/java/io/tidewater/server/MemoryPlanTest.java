package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryPlanTest {
  @ParameterizedTest
  @CsvSource({"384, 384", "400, 400", "512, 480", "2048, 1024", "65536, 4096"})
  void theDefaultStaysWithinTheLimit(long limitMib, long totalMib) {
    assertThat(MemoryPlan.within(limitMib << 20, 0, 0, 1).totalBytes()).isEqualTo(totalMib << 20);
  }

  @ParameterizedTest
  @CsvSource({"256, 0, 0, 384", "1024, 2048, 0, 2048", "512, 0, 256, 1217"})
  void aLimitThatIsTooSmallIsNamed(long limitMib, long totalMib, long dispatchMib, long neededMib) {
    assertThatThrownBy(
            () -> MemoryPlan.within(limitMib << 20, totalMib << 20, dispatchMib << 20, 1))
        .hasMessageContainingAll("needs " + neededMib + " MiB", "allows only " + limitMib + " MiB");
  }
}
