package io.tidewater.simulator.history;

import static io.tidewater.simulator.history.Linearizability.FREE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.simulator.history.Linearizability.Operation;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LinearizabilityTest {
  private static Operation save(int job, long since, long to) {
    return new Operation("save", since, to, Set.of(FREE), job);
  }

  private static Operation finish(int job, long since, long to) {
    return new Operation("finish", since, to, Set.of(job), FREE);
  }

  private static Operation duplicateOf(int job, long since, long to) {
    return new Operation("duplicate", since, to, Set.of(job), null);
  }

  private static boolean holds(Operation... operations) {
    return Linearizability.holds(List.of(operations));
  }

  @Test
  void aSecondJobNeedsTheFirstToHaveFinished() {
    assertThat(holds(save(0, 0, 1), finish(0, 4, 9), save(1, 2, 5))).isTrue();
    assertThat(holds(save(0, 0, 1), finish(0, 6, 9), save(1, 2, 5))).isFalse();
  }

  @Test
  void aDuplicateNeedsAnUnfinishedOriginal() {
    assertThat(holds(save(0, 0, 1), finish(0, 2, 4), duplicateOf(0, 3, 6))).isTrue();
    assertThat(holds(save(0, 0, 1), finish(0, 2, 4), duplicateOf(0, 5, 6))).isFalse();
    assertThat(holds(save(0, 7, History.NEVER), duplicateOf(0, 5, 6))).isFalse();
  }

  @Test
  void anEnqueueWithNoAnswerMayOrMayNotHaveHappened() {
    assertThat(holds(save(0, 0, History.NEVER), save(1, 2, 3))).isTrue();
    assertThat(holds(save(0, 0, History.NEVER), duplicateOf(0, 2, 3))).isTrue();
    assertThat(holds(save(0, 0, History.NEVER), duplicateOf(0, 2, 3), save(1, 4, 5))).isFalse();
  }
}
