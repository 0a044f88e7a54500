package io.tidewater.platform;

import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's ordered key-value store on disk, with bounded memory. Keys compare as unsigned bytes.
 * Thread-safe and blocking, like {@link Disk}. Any call may throw {@link DamagedIndexException}.
 */
public interface Index {
  /** A visitor's answer to {@link #hop} that asks for the next row. */
  @SuppressWarnings("MutablePublicArray") // It is empty.
  byte[] NEXT = {};

  record Row(byte[] key, byte[] value) {}

  /** One step of a write. */
  sealed interface Change {}

  record Put(byte[] key, byte[] value) implements Change {}

  /**
   * A value of any size, for {@link #read} alone. Its key must be free, and not be deleted by the
   * same write.
   */
  record PutBlob(byte[] key, byte[] value) implements Change {}

  record Delete(byte[] key) implements Change {}

  record DeleteRange(byte[] from, byte[] toExclusive) implements Change {}

  /**
   * Answers each row with the later key to go on from, with {@link #NEXT}, or with null to stop.
   */
  interface Hopper {
    byte @Nullable [] visit(Row row);
  }

  /** Applies the changes in order, atomically and durably. */
  void write(List<Change> changes) throws IOException;

  byte @Nullable [] get(byte[] key) throws IOException;

  /** Part of a blob, at a cost that does not grow with the rest; null if there is no such blob. */
  byte @Nullable [] read(byte[] key, int from, int to) throws IOException;

  /** Visits rows of a range in order, as of one moment. */
  void hop(byte[] from, byte[] toExclusive, Hopper visitor) throws IOException;

  /** Visits every row of a range, while the visitor returns true. */
  default void scan(byte[] from, byte[] toExclusive, Predicate<Row> visitor) throws IOException {
    hop(from, toExclusive, row -> visitor.test(row) ? NEXT : null);
  }

  /** Frees the room of a range's deleted rows now, however long that takes. */
  default void compact(byte[] from, byte[] to) throws IOException {}

  /**
   * The free room that {@link #shed} needs, or 0 if it is not due. It is due only where room is too
   * short for the index to drop old rows in its own time.
   */
  default long bytesToShed() throws IOException {
    return 0;
  }

  /** Frees the room of the rows that recent writes have replaced or deleted. */
  default void shed() throws IOException {}

  /** Frees the table in which format 1 kept IDs, if there is one. */
  default void dropFormatOneIds() throws IOException {}

  /** All that the index occupies on disk. */
  long diskBytes() throws IOException;
}
