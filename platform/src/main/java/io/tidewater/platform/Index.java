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
  /** The length of the prefixes that {@link #findIds} takes. */
  int ID_PREFIX_BYTES = 12;

  /** {@code IDS} is tuned for prefix look-ups that miss; {@code ROWS} for ranges. */
  enum Table {
    IDS,
    ROWS
  }

  record Row(byte[] key, byte[] value) {}

  /** One step of a write. */
  sealed interface Change {}

  record Put(Table table, byte[] key, byte[] value) implements Change {}

  record Delete(Table table, byte[] key) implements Change {}

  record DeleteRange(Table table, byte[] from, byte[] toExclusive) implements Change {}

  /** Applies the changes in order, atomically and durably. */
  void write(List<Change> changes) throws IOException;

  /** A value in {@code ROWS}. */
  byte @Nullable [] get(byte[] key) throws IOException;

  /** Visits a range of {@code ROWS} in order, as of one moment, while the visitor returns true. */
  void scan(byte[] from, byte[] toExclusive, Predicate<Row> visitor) throws IOException;

  /**
   * False only if no finished write has put a row with this prefix, a shard and a hash, in {@code
   * IDS}. Alone among these methods it never blocks, so a state machine may call it.
   */
  default boolean mayHaveId(byte[] prefix) {
    return true;
  }

  /** The rows of {@code IDS} that start with any of the prefixes. */
  List<Row> findIds(List<byte[]> prefixes) throws IOException;

  /** All that the index occupies on disk. */
  long diskBytes() throws IOException;
}
