package io.tidewater.log.store.hot;

import java.util.stream.LongStream;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Finds sequence numbers by ID hash. A hash nearly always has one, but dead jobs may share an ID.
 */
final class HashChains {
  static final long[] NONE = new long[0];

  private static final long ABSENT = -1;

  private final Long2LongHashMap first;
  private final Long2ObjectHashMap<LongArrayList> others = new Long2ObjectHashMap<>();

  /** Pairs of hash and number. */
  private final LongArrayList stale = new LongArrayList();

  private int peakSize;

  HashChains(int expectedHashes) {
    first = new Long2LongHashMap(expectedHashes * 8 / 5, Hashing.DEFAULT_LOAD_FACTOR, ABSENT);
  }

  /** The most hashes that it has held. Its tables never shrink. */
  int peakSize() {
    return peakSize;
  }

  /** A spill's removals would each miss the cache, so they are spread over the next additions. */
  void removeLater(long hash, long sequence) {
    stale.addLong(hash);
    stale.addLong(sequence);
  }

  void add(long hash, long sequence) {
    for (int turn = 0; turn < 2 && !stale.isEmpty(); turn++) {
      long staleSequence = stale.removeAt(stale.size() - 1);
      remove(stale.removeAt(stale.size() - 1), staleSequence);
    }
    peakSize = Math.max(peakSize, first.size());
    if (first.putIfAbsent(hash, sequence) != ABSENT) {
      others.computeIfAbsent(hash, (long _) -> new LongArrayList()).addLong(sequence);
    }
  }

  void remove(long hash, long sequence) {
    LongArrayList rest = others.isEmpty() ? null : others.get(hash);
    if (rest == null) {
      first.remove(hash);
      return;
    }
    if (!rest.fastUnorderedRemoveLong(sequence)) {
      first.put(hash, rest.removeAt(rest.size() - 1));
    }
    if (rest.isEmpty()) {
      others.remove(hash);
    }
  }

  /** It may include jobs that have been spilled. */
  long[] get(long hash) {
    long sequence = first.get(hash);
    if (sequence == ABSENT) {
      return NONE;
    }
    LongArrayList rest = others.get(hash);
    return LongStream.concat(
            LongStream.of(sequence), rest == null ? LongStream.empty() : rest.longStream())
        .toArray();
  }
}
