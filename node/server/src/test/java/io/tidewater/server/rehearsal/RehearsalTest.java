package io.tidewater.server.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  /** A rehearsal whose jobs did not flow would warm nothing, and nobody would notice. */
  @Test
  void itsJobsRun() {
    assertThat(Rehearsal.run(() -> true)).isGreaterThan(3_000);
  }

  @Test
  void itEndsWhenItIsToldTo() {
    AtomicInteger batches = new AtomicInteger();
    assertThat(Rehearsal.run(() -> batches.incrementAndGet() <= 10)).isLessThan(1_000);
  }
}
