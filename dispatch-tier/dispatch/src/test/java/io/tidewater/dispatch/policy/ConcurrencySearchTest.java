package io.tidewater.dispatch.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class ConcurrencySearchTest {
  private static final int SLOTS = 16;
  private static final double SECOND = 1e9;

  private record Call(long startedAt, double heldTime) {}

  private record Fleet(int size, int free, boolean isExact, boolean isBatchOpen) implements Slots {
    @Override
    public boolean isGathering(long now) {
      return false;
    }
  }

  @Test
  void aGradualRecoveryIsNotTakenForOverload() {
    for (int second = 4; second < 30; second++) {
      assertThat(findsOverloadInRecoveryFrom(second)).as("from second %d", second).isFalse();
    }
  }

  @Test
  void aPlainQueueIsNotTakenForOverload() {
    assertThat(findsOverloadInRecoveryFrom(Integer.MAX_VALUE)).isFalse();
  }

  /** The downstream serves its calls in line, and gets ten times as fast within six seconds. */
  private static boolean findsOverloadInRecoveryFrom(int second) {
    var search = new ConcurrencySearch(new Fleet(SLOTS, 0, true, false));
    var calls = new ArrayDeque<Call>();
    for (long now = 0; now < 40 * SECOND && !search.hasFoundOverload(); ) {
      while (calls.size() < SLOTS && search.admits(now)) {
        calls.add(new Call(now, search.heldTime(now)));
        search.started(now);
      }
      search.review(true, calls.size(), now);
      now += (long) (SECOND / 8 / Math.pow(10, Math.clamp((now / SECOND - second) / 6, 0, 1)));
      Call call = calls.remove();
      search.finished(call.startedAt(), call.heldTime(), true, now);
      search.ended(call.startedAt(), now);
    }
    return search.hasFoundOverload();
  }
}
