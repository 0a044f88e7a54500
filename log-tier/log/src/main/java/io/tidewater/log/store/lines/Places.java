package io.tidewater.log.store.lines;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The places of several tables, in order. Reading them blocks. */
public final class Places {
  private final PriorityQueue<LineTable.Cursor> cursors =
      new PriorityQueue<>(Comparator.comparing(each -> Objects.requireNonNull(each.place())));

  public Places(List<LineTable> tables, Place from) throws IOException {
    for (LineTable table : tables) {
      keep(table.from(from));
    }
  }

  /** One line's numbers from a place on. There are fewer than {@code count} only at its end. */
  public static long[] ofLine(List<LineTable> tables, Place from, int count) throws IOException {
    LongArrayList found = new LongArrayList();
    for (int i = 0; i < tables.size() && found.size() < count; i++) {
      LineTable.Cursor cursor = tables.get(i).from(from);
      for (Place place = cursor.place();
          place != null && place.line().equals(from.line()) && found.size() < count;
          place = cursor.place()) {
        found.addLong(place.sequence());
        cursor.advance();
      }
    }
    return found.toLongArray();
  }

  /** Null after the last. */
  public @Nullable Place peek() {
    return cursors.isEmpty() ? null : cursors.element().place();
  }

  public void advance() throws IOException {
    LineTable.Cursor first = cursors.remove();
    first.advance();
    keep(first);
  }

  /** Passes over the rest of the present line, however long it is. */
  public void skip(Line line) throws IOException {
    for (Place next = peek(); next != null && next.line().equals(line); next = peek()) {
      keep(cursors.remove().seek(Place.after(line)));
    }
  }

  private void keep(LineTable.Cursor cursor) {
    if (cursor.place() != null) {
      cursors.add(cursor);
    }
  }
}
