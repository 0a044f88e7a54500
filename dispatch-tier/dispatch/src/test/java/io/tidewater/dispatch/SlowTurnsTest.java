package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Outcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  /** A round of all types takes 16 s, and a rare one has a job every 28 s. */
  @Test
  @ExpectedToFail(value = "running-types-keep-the-slots", withExceptions = AssertionError.class)
  void rareTypesThatNeedLessThanTheirShareDoNotWaitForARound() {
    long[] freeAt = {0};
    new FakeWorker(
        rig,
        List.of(),
        12,
        false,
        (_, done) -> {
          long callMillis = rig.now < 100 * Nanos.SECOND ? 5 : 280;
          freeAt[0] = Math.max(freeAt[0], rig.now) + callMillis * Nanos.MILLI;
          rig.after(freeAt[0] - rig.now, () -> done.accept(Outcome.Action.COMPLETE));
        });
    List<FakeJob> rare = new ArrayList<>();
    rig.every(
        100 * Nanos.MILLI,
        () -> {
          FakeShard shard = rig.shards.get(rig.random.nextInt(3));
          shard.enqueue("t" + rig.random.nextInt(50), 100, 0);
          if (rig.random.nextInt(35) == 0) {
            rare.add(shard.enqueue("rare" + rig.random.nextInt(8), 100, 0));
          }
        });
    rig.runMillis(200_000);
    rare.clear();
    rig.runMillis(600_000);

    long[] waits =
        rare.stream()
            .mapToLong(job -> (job.starts > 0 ? job.firstStartAt : rig.now) - job.firstDueAt)
            .sorted()
            .toArray();
    assertThat(waits[waits.length * 9 / 10] / Nanos.MILLI).isLessThan(10_000);
  }
}
