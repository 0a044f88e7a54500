package io.tidewater.server.net;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What is kept for each of a connection's requests, by its number. Most connections have one or two
 * open, and a hash table would cost those three cache misses at each use.
 */
final class OpenRequests<V> {
  private long firstId;
  private @Nullable V first;
  private long secondId;
  private @Nullable V second;
  private int size;
  private int othersSize;
  private @Nullable Long2ObjectHashMap<V> others;

  int size() {
    return size;
  }

  boolean contains(long id) {
    return (first != null && firstId == id)
        || (second != null && secondId == id)
        || (othersSize > 0 && others().containsKey(id));
  }

  /** Only for a number that is not open. */
  void add(long id, V value) {
    size++;
    if (first == null) {
      firstId = id;
      first = value;
    } else if (second == null) {
      secondId = id;
      second = value;
    } else {
      others().put(id, value);
      othersSize++;
    }
  }

  @Nullable V remove(long id) {
    V value = null;
    if (first != null && firstId == id) {
      value = first;
      first = null;
    } else if (second != null && secondId == id) {
      value = second;
      second = null;
    } else if (othersSize > 0) {
      value = others().remove(id);
      othersSize = others().size();
    }
    size -= value == null ? 0 : 1;
    return value;
  }

  /** A copy. */
  List<V> values() {
    List<V> values = new ArrayList<>(othersSize > 0 ? others().values() : List.of());
    Stream.of(first, second).filter(Objects::nonNull).forEach(values::add);
    return values;
  }

  private Long2ObjectHashMap<V> others() {
    others = others == null ? new Long2ObjectHashMap<>() : others;
    return others;
  }
}
