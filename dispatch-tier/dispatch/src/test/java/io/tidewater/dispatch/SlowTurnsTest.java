package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Outcome;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Backlogged types that outnumber the slots take turns, also where a job takes seconds. */
class SlowTurnsTest {
  private static final int TYPES = 100;
  private static final int SLOTS = 40;
  private static final int JOB_MILLIS = 3_000;
  private static final int ROUND_MILLIS = TYPES * JOB_MILLIS / SLOTS;

  private final Rig rig = new Rig(1, 64_000_000, 1, 3);
  private final Set<String> started = new HashSet<>();

  @Test
  void everyTypeStartsAJobWithinThreeRounds() {
    for (int i = 0; i < TYPES * 100; i++) {
      rig.shards.get(i % 3).enqueue("t" + i % TYPES, 100, 0);
    }
    new FakeWorker(
        rig,
        List.of(),
        SLOTS,
        false,
        (job, done) -> {
          started.add(job.type);
          long millis = JOB_MILLIS + rig.random.nextLong(-500, 500);
          rig.after(millis * Nanos.MILLI, () -> done.accept(Outcome.Action.COMPLETE));
        });
    rig.runMillis(60_000);
    started.clear();
    rig.runMillis(3 * ROUND_MILLIS);

    assertThat(started).hasSize(TYPES);
  }
}
