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
      bypasses = use.bypasses(writtenMegabytes * 1_000, readBytes, ++nowMillis);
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
}
