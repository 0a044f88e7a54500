package io.tidewater.log.store.tables;

import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.entry.ShardTable;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;

/** A table of one number, which is 0 while it has no row. */
final class NumberTable<R extends Note> implements ShardTable<R> {
  private final ToLongFunction<R> numberOf;
  private final LongFunction<R> rowOf;
  private final LongBinaryOperator merge;
  private long number;

  NumberTable(ToLongFunction<R> numberOf, LongFunction<R> rowOf, LongBinaryOperator merge) {
    this.numberOf = numberOf;
    this.rowOf = rowOf;
    this.merge = merge;
  }

  @Override
  public void apply(R row, long nowMillis) {
    number = merge.applyAsLong(number, numberOf.applyAsLong(row));
  }

  long get() {
    return number;
  }

  @Override
  public List<R> rows() {
    return number == 0 ? List.of() : List.of(rowOf.apply(number));
  }
}
