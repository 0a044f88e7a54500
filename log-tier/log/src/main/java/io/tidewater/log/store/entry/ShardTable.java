package io.tidewater.log.store.entry;

import java.util.List;

/**
 * One small kind of a shard's state, whose rows are {@link Note}s. Checkpoints, catch-ups and
 * splits copy a table by applying its {@link #rows} to another, which may have some of them
 * already.
 */
public interface ShardTable<R extends Note> {
  /** A blind write: to apply a stretch of the log again ends in the same state. */
  void apply(R row, long nowMillis);

  /** What makes an empty table like this one. */
  List<? extends Note> rows();

  /**
   * What removes every row, for a table whose rows would otherwise stay for ever in a replica that
   * missed their removal.
   */
  default List<R> tombstones() {
    return List.of();
  }

  /** For a table whose rows leave by age. {@code nowMillis} is on the steady clock. */
  default void forgetOld(long nowMillis) {}
}
