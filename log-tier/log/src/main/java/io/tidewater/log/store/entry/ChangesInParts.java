package io.tidewater.log.store.entry;

import io.tidewater.protocol.wire.Codec;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides changes among entries. What grows with a shard's recent requests goes ahead, as it may be
 * applied any number of times. The rest, and so the range that opens a shard, is in the last part.
 */
public final class ChangesInParts {
  private static final Codec<Changes.Mark> MARK = Codec.of(Changes.Mark.class);
  private static final Codec<Changes.OutcomeBlock> BLOCK = Codec.of(Changes.OutcomeBlock.class);
  private static final Codec<Note> NOTE = Codec.of(Note.class);

  private final int partBytes;
  private final List<Changes> parts = new ArrayList<>();
  private final List<Changes.Mark> marks = new ArrayList<>();
  private final List<Changes.OutcomeBlock> outcomes = new ArrayList<>();
  private final List<Note> notes = new ArrayList<>();
  private int bytes;

  private ChangesInParts(int partBytes) {
    this.partBytes = partBytes;
  }

  /** A part is full at {@code partBytes}. There is at least one. */
  public static List<Changes> of(Changes whole, int partBytes) {
    return new ChangesInParts(partBytes).divide(whole);
  }

  private List<Changes> divide(Changes whole) {
    whole.forEachResendRecord(mark -> add(marks, mark, MARK), block -> add(outcomes, block, BLOCK));
    List<Note> last = new ArrayList<>();
    for (Note note : whole.notesOrNone()) {
      if (note instanceof Note.BulkCall || note instanceof Note.Cancelled) {
        add(notes, note, NOTE);
      } else {
        last.add(note);
      }
    }
    if (parts.isEmpty()) {
      return List.of(whole);
    }
    parts.add(
        new Changes(
                whole.statuses(),
                whole.finished(),
                marks,
                whole.holders(),
                whole.range(),
                whole.nextSequence(),
                null,
                whole.fences(),
                null)
            .with(outcomes)
            .withNotes(notes)
            .withNotes(last));
    return parts;
  }

  private <T> void add(List<T> to, T item, Codec<T> codec) {
    if (bytes >= partBytes) {
      parts.add(
          new Changes(List.of(), new long[0], List.copyOf(marks), List.of(), null, 0)
              .with(List.copyOf(outcomes))
              .withNotes(List.copyOf(notes)));
      marks.clear();
      outcomes.clear();
      notes.clear();
      bytes = 0;
    }
    to.add(item);
    bytes += codec.encode(item).length;
  }
}
