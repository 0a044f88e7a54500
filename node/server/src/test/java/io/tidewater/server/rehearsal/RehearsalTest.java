package io.tidewater.server.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RehearsalTest {
  /** A rehearsal whose jobs did not flow would warm nothing, and nobody would notice. */
  @Test
  void itsJobsRun() {
    assertThat(Rehearsal.run()).isGreaterThan(3_000);
  }
}
