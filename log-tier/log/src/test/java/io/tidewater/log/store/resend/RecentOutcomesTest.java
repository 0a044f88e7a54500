package io.tidewater.log.store.resend;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome.Action;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecentOutcomesTest {
  private static LeaseToken lease(long id) {
    return new LeaseToken(new JobKey(1, 1), 1, 1, id);
  }

  @Test
  void aCopyKnowsEachEndingOrAdmitsThatItMayHaveForgotten() {
    Random random = new Random(1);
    SenderMarks marks = new SenderMarks(5_000);
    Map<Long, Action> ended = new HashMap<>();
    for (long id = 1; id < 200_000; id += 1 + random.nextInt(20)) {
      Action action =
          List.of(Action.FAIL, Action.FAIL_PERMANENTLY, Action.RELEASE).get(random.nextInt(3));
      ended.put(id, action);
      marks.apply(RecentOutcomes.markOf(lease(id), action), 0);
    }

    RecentOutcomes copy = marks.copy(0).endings();

    assertThat(marks.all().stream().mapToInt(mark -> mark.serials().length).sum())
        .isLessThanOrEqualTo(5_000);
    for (long id = 1; id < 200_000; id++) {
      boolean old = id < 2 << 16;
      assertThat(copy.mayHaveForgotten(lease(id))).isEqualTo(old);
      assertThat(copy.of(lease(id))).isEqualTo(old ? null : ended.get(id));
    }
  }

  @Test
  void anEndingOutlastsItsResendsAndThenGoes() {
    SenderMarks marks = new SenderMarks(5_000);
    marks.apply(RecentOutcomes.markOf(lease(7), Action.RELEASE), 0);
    marks.forgetOld(100_000);
    assertThat(marks.endings().of(lease(7))).isEqualTo(Action.RELEASE);
    marks.forgetOld(200_000);
    assertThat(marks.all()).isEmpty();
  }
}
