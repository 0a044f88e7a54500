package io.tidewater.log.store.tables;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.entry.Allowance;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.Changes.Mark;
import io.tidewater.log.store.entry.EntryBuilder;
import io.tidewater.log.store.entry.Fence;
import io.tidewater.log.store.entry.LogEntry;
import io.tidewater.log.store.entry.Mirrored;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.resend.RecentBulkCalls;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.SlowStart;
import io.tidewater.protocol.batch.BatchHandle;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The contract that every table keeps. A new one fails here until it has samples. */
class ShardTablesTest {
  /** A stretch of a log. Each table has a row that changes, and one that goes if any can. */
  private static final List<Note> LOG =
      List.of(
          new Mark(7, 1, 0, new long[] {1, 2}),
          new Changes.OutcomeBlock(3, false, new long[] {1}),
          new Changes.Holders("gone", List.of(new Changes.Holder(1, 1))),
          Fence.first("q", Epoch.NONE, 5),
          new Note.BulkCall(9, 1, 1, 10, 100),
          new Note.Cancelled(1, 11),
          new Note.Reach(4, 0, 0, 50),
          new Allowance("gone", 100, new Hashes(0, 9), 0, 10, null),
          new Note.Used("gone", 5),
          new Note.BackupHold(1, 0, 9, 5, 0),
          new Note.EndsHeld(1, 5, 9),
          new Note.Recovered(1, 1, 5, 5),
          owed(1),
          new Note.FollowedUp(new long[] {1, 2}),
          new Note.UnrecordedEnds(3, 5),
          new Note.Standby(1, 5, 4),
          Mirrored.NOTHING.withStaged(List.of(4L)),
          new Note.TimePassed(5),
          new Note.Numbered(5),
          new Note.Imported(5),
          new Note.TurnsShared(1),
          new Mark(7, 2, 0, new long[] {3}),
          new Changes.OutcomeBlock(3, false, new long[] {4}),
          new Changes.Holders("gone", List.of()),
          new Changes.Holders("q", List.of(new Changes.Holder(2, 1))),
          Fence.first("q", Epoch.NONE, 6).adding(List.of(new SlowStart(1, 6, 9, 0))),
          new Note.BulkCall(9, 2, 2, 5, 90),
          new Note.Cancelled(2, 12),
          new Note.CancelsDropped(2),
          new Note.Reach(4, 0, 20, 50),
          Allowance.none("gone"),
          new Allowance("q", 100, new Hashes(0, 9), 0, 20, null),
          new Note.Used("gone", 0),
          new Note.Used("q", 6),
          Note.BackupHold.none(1),
          new Note.BackupHold(2, 5, 9, 6, 0),
          Note.EndsHeld.none(1),
          new Note.EndsHeld(2, 5, 9),
          Note.EndsOwed.none(1),
          owed(2),
          new Note.FollowedUp(new long[] {3, 4}),
          new Note.UnrecordedEnds(3, 6),
          Note.Standby.none(1),
          new Note.Standby(2, 6, 5),
          Mirrored.NOTHING.openedAt(6),
          new Note.TimePassed(6),
          new Note.Numbered(6),
          new Note.Imported(6),
          new Note.TurnsShared(2));

  private final ShardTables notes = after(List.of());

  private static Note owed(long number) {
    return new Note.EndsOwed(
        number, List.of(new Note.EndsOwed.Parts(new BatchHandle("q", 1, 2, 3), new long[] {0, 2})));
  }

  private static ShardTables after(List<? extends Note> log) {
    var tables = new ShardTables(new StillClock(), 256);
    // Through an entry's bytes, which have a component of their own for some kinds.
    for (Note note : log) {
      byte[] entry = new EntryBuilder().finish(Changes.ofNotes(List.of(note)));
      LogEntry.of(entry).changes().allNotes().forEach(read -> tables.apply(read, 0));
    }
    return tables;
  }

  private static void assertLevel(ShardTables tables) {
    assertThat(tables.rows()).usingRecursiveComparison().isEqualTo(after(LOG).rows());
  }

  @Test
  void everyTableHasSamplesAndGivesBackOnlyItsOwnKind() {
    assertThat(after(LOG).list())
        .allSatisfy(
            each -> assertThat(each.table().rows()).isNotEmpty().allMatch(each.kind()::isInstance));
  }

  @Test
  void aCheckpointThatIsAheadOfItsPlaceInTheLogEndsLevel() {
    for (int written = 0; written <= LOG.size(); written++) {
      for (int place = 0; place <= written; place++) {
        List<Note> recovery = after(LOG.subList(0, written)).rows();
        recovery.addAll(LOG.subList(place, LOG.size()));
        assertLevel(after(recovery));
      }
    }
  }

  @Test
  void aReplicaThatMissedAnyEndOfTheLogCatchesUp() {
    for (int applied = 0; applied <= LOG.size(); applied++) {
      ShardTables behind = after(LOG.subList(0, applied));
      behind.tombstones().forEach(row -> behind.apply(row, 0));
      after(LOG).rows().forEach(row -> behind.apply(row, 0));
      assertLevel(behind);
    }
  }

  @Test
  void theChildOfASplitGetsAllButWhatIsAboutItsParentAlone() {
    List<Note> expected = after(LOG).rows();
    expected.removeIf(row ->
        row instanceof Changes.Holders
            || row instanceof Allowance
            || row instanceof Note.EndsOwed
            || row instanceof Note.Imported);

    assertThat(after(after(LOG).rowsForChildOfSplit()).rows())
        .usingRecursiveComparison()
        .isEqualTo(expected);
  }

  @Test
  void aFloodOfBulkCallsTakesTheRoomOfNeitherSendersNorRetriedCalls() {
    notes.apply(new Note.BulkCall(-1, 2, 0, 0, 7), 0);
    for (long call = 1; call <= 16_000; call++) {
      notes.apply(new Note.BulkCall(call, 0, 1, 1, 7), 0);
    }
    assertThat(notes.marks().size()).isZero();
    assertThat(notes.bulkCall(-1).latestTry()).isEqualTo(2);
    assertThat(notes.rows()).hasSize(RecentBulkCalls.CALLS_MAX + 1);
  }

  @Test
  void theMarksOfFormatFourAreReadAndStoredAsNotes() {
    notes.apply(new Mark(Long.MIN_VALUE + 3, 0, 1_000, new long[] {77}), 0);
    notes.apply(new Mark(Long.MIN_VALUE + 17, 5L << 20, 0, new long[] {(5L << 20) + 9}), 0);
    notes.apply(new Mark(42, 4, (3L << 24) + 100, new long[0]), 0);
    holdsThem(notes);

    assertThat(notes.rows()).contains(new Note.Cancelled(5, 9));
    holdsThem(notes.copyWithoutFences());
  }

  private static void holdsThem(ShardTables read) {
    assertThat(read.formatFour().hasSqsCall(77)).isTrue();
    assertThat(read.cancelled()).containsExactly(new Note.Cancelled(5, 9));
    assertThat(read.droppedBelowRound()).isEqualTo(5);
    assertThat(read.bulkCall(42)).isEqualTo(new Note.BulkCall(42, 4, 3, 100, Long.MAX_VALUE));
  }
}
