package io.tidewater.log.salvage;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ToLongFunction;

/**
 * Gives the records of many files in order of number. A file's list is in memory only from its
 * first record's turn to its last's. Blocking.
 */
final class InOrder<T> {
  /** Lists one file's records, in any order. */
  interface Lister<T> {
    List<T> list() throws IOException;
  }

  /** {@code left} is empty until the file's turn comes. */
  private record Run<T>(long next, Lister<T> lister, ArrayDeque<T> left) {}

  private final ToLongFunction<T> number;
  private final PriorityQueue<Run<T>> runs =
      new PriorityQueue<>(Comparator.comparingLong(Run::next));

  InOrder(ToLongFunction<T> number) {
    this.number = number;
  }

  void add(Lister<T> file) throws IOException {
    file.list().stream()
        .mapToLong(number)
        .min()
        .ifPresent(first -> runs.add(new Run<>(first, file, new ArrayDeque<>(0))));
  }

  boolean hasAnyThrough(long last) {
    return !runs.isEmpty() && runs.element().next() <= last;
  }

  T next() throws IOException {
    Run<T> run = runs.remove();
    ArrayDeque<T> left = run.left();
    if (left.isEmpty()) {
      run.lister().list().stream()
          .sorted(Comparator.comparingLong(number))
          .forEachOrdered(left::add);
    }
    T first = left.remove();
    if (!left.isEmpty()) {
      runs.add(new Run<>(number.applyAsLong(left.element()), run.lister(), left));
    }
    return first;
  }
}
