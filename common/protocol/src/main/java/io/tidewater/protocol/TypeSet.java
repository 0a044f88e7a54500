package io.tidewater.protocol;

import java.util.AbstractList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.Objects;
import java.util.Spliterator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A list of distinct type names that takes a bit for each, as {@link TypeSets} keeps the names.
 * Immutable. Iterate over it: {@link #get} takes linear time.
 */
public final class TypeSet extends AbstractList<String> {
  final TypeSets.Names names;
  private final BitSet numbers;
  private final int size;

  TypeSet(TypeSets.Names names, BitSet numbers) {
    this.names = names;
    this.numbers = numbers;
    size = numbers.cardinality();
  }

  long bytes() {
    return TypeSets.bytesOfBits(numbers.length());
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public boolean contains(@Nullable Object name) {
    Integer number = name == null ? null : names.numbers.get(name);
    return number != null && numbers.get(number);
  }

  @Override
  public String get(int index) {
    return stream().skip(Objects.checkIndex(index, size)).findFirst().orElseThrow();
  }

  @Override
  public Stream<String> stream() {
    return numbers.stream().mapToObj(names::nameOf);
  }

  @Override
  public Iterator<String> iterator() {
    return stream().iterator();
  }

  @Override
  public Spliterator<String> spliterator() {
    return stream().spliterator();
  }
}
