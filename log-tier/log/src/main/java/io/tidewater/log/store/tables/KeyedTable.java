package io.tidewater.log.store.tables;

import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.entry.ShardTable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** A table with the latest row for each key. A tombstone removes that. */
final class KeyedTable<K extends Comparable<K>, R extends Note> implements ShardTable<R> {
  private final Map<K, R> byKey = new TreeMap<>();
  private final Function<R, K> keyOf;
  private final Predicate<R> isTombstone;
  private final Function<K, R> tombstoneOf;

  KeyedTable(Function<R, K> keyOf, Predicate<R> isTombstone, Function<K, R> tombstoneOf) {
    this.keyOf = keyOf;
    this.isTombstone = isTombstone;
    this.tombstoneOf = tombstoneOf;
  }

  @Override
  public void apply(R row, long nowMillis) {
    byKey.compute(keyOf.apply(row), (_, _) -> isTombstone.test(row) ? null : row);
  }

  /** A tombstone if there is none. */
  R get(K key) {
    R row = byKey.get(key);
    return row != null ? row : tombstoneOf.apply(key);
  }

  boolean isEmpty() {
    return byKey.isEmpty();
  }

  @Override
  public List<R> rows() {
    return List.copyOf(byKey.values());
  }

  @Override
  public List<R> tombstones() {
    return byKey.keySet().stream().map(tombstoneOf).toList();
  }
}
