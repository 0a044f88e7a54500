package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a weight is worth where about as many types are backlogged as there are slots. */
class WeightTest {
  private static final String HEAVY = "heavy";

  private final Rig rig = new Rig(1, 64_000_000, 1, 3);
  private final List<String> started = new ArrayList<>();
  private int jobMillis = 100;
  private boolean heavyHangs;

  @ParameterizedTest(name = "{0} slots, {1} other types, weight {2}, polling: {3}")
  @CsvSource({
    "16, 20, 20, false",
    "16, 20, 20, true",
    "16, 15, 1000, false",
    "16, 20, 5, false",
    "16, 20, 1, false",
    "64, 100, 100, false",
    "4, 3, 20, false",
    "4, 3, 20, true"
  })
  void aTypeGetsItsShareAndNoOtherStarves(int slots, int others, int weight, boolean polls) {
    workOnBacklogs(slots, others, weight, polls);
    rig.runMillis(20_000);

    assertHeavyHasItsShare(others, weight);
    started.clear();
    rig.runMillis(2_500);
    assertThat(started.stream().distinct()).hasSize(others + 1);
  }

  @Test
  void aHeavyTypeThatHangsHoldsNoMoreThanItsShare() {
    workOnBacklogs(16, 60, 20, false);
    heavyHangs = true;
    rig.runMillis(20_000);

    assertThat(Collections.frequency(started, HEAVY)).isBetween(1, 4);
  }

  @Test
  @ExpectedToFail(value = "long-jobs-miss-their-weight", withExceptions = AssertionError.class)
  void aTypeGetsItsShareOfASmallPoolWithLongJobs() {
    jobMillis = 5_000;
    workOnBacklogs(4, 3, 20, false);
    rig.runMillis(300_000);

    assertHeavyHasItsShare(3, 20);
  }

  private void assertHeavyHasItsShare(int others, int weight) {
    double share = (double) Collections.frequency(started, HEAVY) / started.size();
    assertThat(share).isCloseTo((double) weight / (weight + others), withinPercentage(15));
  }

  private void workOnBacklogs(int slots, int others, int weight, boolean polls) {
    rig.runMillis(10);
    rig.setPolicy(HEAVY, Policies.weight(weight));
    for (int i = 0; i < slots * 700; i++) {
      rig.shards.get(i % 3).enqueue(i % 2 == 0 ? HEAVY : "t" + i / 2 % others, 100, 0);
    }
    rig.runMillis(1_000);
    for (int i = 0; i < (polls ? slots : 1); i++) {
      addWorker(polls ? 1 : slots, polls);
    }
    rig.runMillis(10_000);
    started.clear();
  }

  private void addWorker(int slots, boolean polls) {
    new FakeWorker(
        rig,
        List.of(),
        slots,
        polls,
        (job, done) -> {
          started.add(job.type);
          if (!heavyHangs || !job.type.equals(HEAVY)) {
            rig.after(jobMillis * Nanos.MILLI, () -> done.accept(Outcome.Action.COMPLETE));
          }
        });
  }
}
