package io.tidewater.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StallsTest {
  private final AtomicLong nanos = new AtomicLong();
  private final EmbeddedChannel reader = new EmbeddedChannel();
  private final Stalls stalls = new Stalls(nanos::get, reader.eventLoop());

  @BeforeEach
  void start() {
    reader.freezeTime();
  }

  @AfterEach
  void stop() {
    stalls.close();
  }

  @Test
  void aLongWaitInARunningProcessIsNoStall() {
    for (int i = 0; i < 100; i++) {
      nanos.addAndGet(Stalls.STALL_NANOS);
      assertThat(stalls.mayHaveHeldUp(0)).isFalse();
    }
  }

  @Test
  void whatIsReadBeforeTheReadersHaveCaughtUpStaysInDoubt() {
    long woke = nanos.addAndGet(Stalls.STALL_NANOS + 1);
    assertThat(stalls.mayHaveHeldUp(0)).isTrue();
    long soon = nanos.addAndGet(Stalls.STALL_NANOS);
    assertThat(stalls.mayHaveHeldUp(soon)).isTrue();

    long later = nanos.incrementAndGet();
    reader.advanceTimeBy(1, TimeUnit.SECONDS);
    reader.runPendingTasks();
    assertThat(stalls.mayHaveHeldUp(0)).isTrue();
    assertThat(stalls.mayHaveHeldUp(woke)).isTrue();
    assertThat(stalls.mayHaveHeldUp(soon)).isTrue();
    assertThat(stalls.mayHaveHeldUp(later)).isFalse();
  }
}
