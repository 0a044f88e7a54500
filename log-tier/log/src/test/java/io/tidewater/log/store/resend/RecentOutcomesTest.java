package io.tidewater.log.store.resend;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.EntryBuilder;
import io.tidewater.log.store.entry.LogEntry;
import io.tidewater.log.store.tables.ShardTables;
import io.tidewater.log.store.tables.StillClock;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome.Action;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentOutcomesTest {
  private static LeaseToken lease(long id) {
    return new LeaseToken(new JobKey(1, 1), 1, 1, id);
  }

  @Test
  void aCopyKnowsEachEndingOrAdmitsThatItMayHaveForgotten() {
    Random random = new Random(1);
    RecentOutcomes outcomes = new RecentOutcomes(5_000);
    Map<Long, Action> ended = new HashMap<>();
    for (long id = 1; id < 200_000; id += 1 + random.nextInt(20)) {
      Action action =
          List.of(Action.FAIL, Action.FAIL_PERMANENTLY, Action.RELEASE).get(random.nextInt(3));
      ended.put(id, action);
      outcomes.apply(RecentOutcomes.recordOf(lease(id).leaseId(), action), 0);
    }

    var copy = new RecentOutcomes(5_000);
    outcomes.rows().forEach(block -> copy.apply(block, 0));

    assertThat(outcomes.rows().stream().mapToInt(block -> block.words().length).sum())
        .isLessThanOrEqualTo(5_000);
    for (long id = 1; id < 200_000; id++) {
      boolean old = id < 2 << 16;
      assertThat(copy.mayHaveForgotten(lease(id))).isEqualTo(old);
      assertThat(copy.of(lease(id))).isEqualTo(old ? null : ended.get(id));
    }
  }

  @Test
  void anEndingOutlastsItsResendsAndThenGoes() {
    RecentOutcomes outcomes = new RecentOutcomes(5_000);
    outcomes.apply(RecentOutcomes.recordOf(lease(7).leaseId(), Action.RELEASE), 0);
    outcomes.forgetOld(100_000);
    assertThat(outcomes.of(lease(7))).isEqualTo(Action.RELEASE);
    outcomes.forgetOld(200_000);
    assertThat(outcomes.rows()).isEmpty();
  }

  @ParameterizedTest(name = "newest format: {0}")
  @ValueSource(booleans = {false, true})
  void anEntryGivesBackItsMarksAndOutcomesInEitherFormat(boolean newest) {
    var sender = new Changes.Mark(9, 1, 0, new long[] {1});
    var failed = RecentOutcomes.recordOf(lease(7).leaseId(), Action.FAIL);
    var asMark = new Changes.Mark(failed.number(), -1, failed.hasGaps() ? 1 : 0, failed.words());
    Changes changes =
        newest
            ? new Changes(List.of(), new long[0], List.of(sender), List.of(), null, 0)
                .withNotes(List.of(failed))
            : new Changes(List.of(), new long[0], List.of(sender, asMark), List.of(), null, 0);

    Changes stored = LogEntry.of(new EntryBuilder().finish(changes)).changes();

    var tables = new ShardTables(new StillClock(), 5_000);
    stored.allNotes().forEach(note -> tables.apply(note, 0));
    assertThat(stored.outcomes() != null).isEqualTo(newest);
    assertThat(tables.marks().all()).singleElement().usingRecursiveComparison().isEqualTo(sender);
    assertThat(tables.outcomes().of(lease(7))).isEqualTo(Action.FAIL);
  }
}
