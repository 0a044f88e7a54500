package io.tidewater.log.store.resend;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.entry.Changes.Mark;
import io.tidewater.log.store.entry.Note;
import org.junit.jupiter.api.Test;

class NotesTest {
  private final Notes notes = new Notes();

  @Test
  void aFloodOfBulkCallsTakesTheRoomOfNeitherSendersNorRetriedCalls() {
    notes.apply(new Note.BulkCall(-1, 2, 0, 0, 7), 0);
    for (long call = 1; call <= 16_000; call++) {
      notes.apply(new Note.BulkCall(call, 0, 1, 1, 7), 0);
    }
    assertThat(notes.marks().size()).isZero();
    assertThat(notes.bulkCall(-1).latestTry()).isEqualTo(2);
    assertThat(notes.stored().notes()).hasSize(RecentBulkCalls.CALLS_MAX + 1);
  }

  @Test
  void theMarksOfFormatFourAreReadAndStoredAsNotes() {
    notes.apply(new Mark(Long.MIN_VALUE + 3, 0, 1_000, new long[] {77}), 0);
    notes.apply(new Mark(Long.MIN_VALUE + 17, 5L << 20, 0, new long[] {(5L << 20) + 9}), 0);
    notes.apply(new Mark(42, 4, (3L << 24) + 100, new long[0]), 0);
    holdsThem(notes);

    assertThat(notes.stored().notes()).contains(new Note.Cancelled(5, 9));
    holdsThem(notes.copy(0));
  }

  private static void holdsThem(Notes read) {
    assertThat(read.formatFour().hasSqsCall(77)).isTrue();
    assertThat(read.cancelled()).containsExactly(new Note.Cancelled(5, 9));
    assertThat(read.droppedBelowRound()).isEqualTo(5);
    assertThat(read.bulkCall(42)).isEqualTo(new Note.BulkCall(42, 4, 3, 100, Long.MAX_VALUE));
  }
}
