package io.tidewater.server.security;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A batch with some items taken out, which can put results for those back in their places. */
final class Sieved<T> {
  private final List<T> all;
  private final BitSet keeps = new BitSet();

  Sieved(List<T> all, Predicate<T> keep) {
    this.all = all;
    for (int i = 0; i < all.size(); i++) {
      keeps.set(i, keep.test(all.get(i)));
    }
  }

  boolean isWhole() {
    return keeps.cardinality() == all.size();
  }

  IntStream positions() {
    return keeps.stream();
  }

  List<T> kept() {
    return isWhole() ? all : positions().mapToObj(all::get).toList();
  }

  /** One result for each item of the whole batch. */
  <R> List<R> merge(List<R> ofKept, Function<T, R> ofRemoved) {
    Iterator<R> next = ofKept.iterator();
    List<R> results = new ArrayList<>(all.size());
    for (int i = 0; i < all.size(); i++) {
      results.add(keeps.get(i) ? next.next() : ofRemoved.apply(all.get(i)));
    }
    return results;
  }
}
