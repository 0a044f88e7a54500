package io.tidewater.consensus.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Clock;
import org.junit.jupiter.api.Test;

final class StrainTest implements Clock {
  private long nowNanos;
  private long waitedNanos;
  private final Strain strain = new Strain(this, () -> waitedNanos);

  @Override
  public long wallMillis() {
    return 0;
  }

  @Override
  public long monotonicNanos() {
    return nowNanos;
  }

  private void writeAHundredTimes(long diskMillis, long coreMillis) {
    for (int i = 0; i < 100; i++) {
      long askedAtNanos = nowNanos;
      waitedNanos += coreMillis * 1_000_000;
      nowNanos += (diskMillis + coreMillis) * 1_000_000;
      strain.wrote(askedAtNanos);
    }
  }

  @Test
  void aWriterThatWaitsForACoreDoesNotPassForASlowDisk() {
    writeAHundredTimes(1, 1);
    writeAHundredTimes(2, 30);
    assertThat(strain.isStrained()).isFalse();
    assertThat(strain.slowWrites()).isZero();
  }

  @Test
  void aSlowDiskIsFoundOnAStarvedMachineToo() {
    writeAHundredTimes(15, 30);
    assertThat(strain.isStrained()).isTrue();
  }
}
