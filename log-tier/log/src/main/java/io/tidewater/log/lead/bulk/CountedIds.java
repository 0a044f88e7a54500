package io.tidewater.log.lead.bulk;

import io.tidewater.log.store.entry.ScopedId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The IDs that a dry redrive has counted, and will meet again. Its cursor carries them. */
final class CountedIds {
  private static final int CARRIED_MAX = 1_024;

  record Entry(long hash, long lastSequence) {}

  private final Map<Long, Entry> byHash = new LinkedHashMap<>();

  void add(Entry entry) {
    byHash.put(entry.hash(), entry);
  }

  void add(ScopedId id, long lastSequence) {
    add(new Entry(hashOf(id), lastSequence));
  }

  boolean contains(ScopedId id) {
    return byHash.containsKey(hashOf(id));
  }

  /** Null if none has a record from this number on. */
  @Nullable List<Entry> from(long sequence) {
    List<Entry> left = allFrom(sequence).limit(CARRIED_MAX).toList();
    return left.isEmpty() ? null : left;
  }

  /** Whether {@link #from} leaves some out. */
  boolean overflowsFrom(long sequence) {
    return allFrom(sequence).count() > CARRIED_MAX;
  }

  private Stream<Entry> allFrom(long sequence) {
    return byHash.values().stream().filter(entry -> entry.lastSequence() >= sequence);
  }

  private static long hashOf(ScopedId id) {
    return 31 * id.ownHash() + id.queue().hashCode();
  }
}
