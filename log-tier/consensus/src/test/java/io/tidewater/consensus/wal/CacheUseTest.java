package io.tidewater.consensus.wal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CacheUseTest {
  private final CacheUse use = new CacheUse();
  private long nowMillis;
  private long readBytes;

  private boolean bypassesAfterASecondOf(int writtenMegabytes, int readMegabytes) {
    boolean bypasses = false;
    for (int millis = 0; millis < 1_000; millis++) {
      readBytes += readMegabytes * 1_000L;
      bypasses = use.bypasses(writtenMegabytes * 1_000, false, readBytes, ++nowMillis);
    }
    return bypasses;
  }

  @Test
  void onlyAFastLogThatIsHardlyReadPassesTheCacheBy() {
    assertThat(bypassesAfterASecondOf(300, 0)).isFalse();
    assertThat(bypassesAfterASecondOf(800, 10)).isTrue();
    assertThat(bypassesAfterASecondOf(300, 0)).isTrue();
    assertThat(bypassesAfterASecondOf(800, 400)).isFalse();
  }

  @Test
  void aLargeWriteThatGrowsItsFilePassesTheCacheByWhileNewPagesAreSlow() {
    use.grew(4 << 20, 1_000_000);
    assertThat(use.bypasses(1 << 20, true, 0, 0)).isFalse();

    use.grew(4 << 20, 14_000_000);
    assertThat(use.bypasses(1 << 20, true, 0, 0)).isTrue();
    assertThat(use.bypasses(1 << 20, false, 0, 0)).isFalse();
    assertThat(use.bypasses(8 << 10, true, 0, 0)).isFalse();

    assertThat(use.bypasses(1 << 20, true, 0, 500)).isTrue();
    assertThat(use.bypasses(1 << 20, true, 0, 1_000)).isTrue();
    assertThat(use.bypasses(1 << 20, true, 0, 1_500)).as("it tries again").isFalse();
  }
}
