package io.tidewater.log.lead;

import org.agrona.collections.Long2LongHashMap;

/** Job numbers as bits. Neighbours share a word, and with it one cache miss. */
public final class SequenceSet {
  private final Long2LongHashMap words = new Long2LongHashMap(0);

  public boolean contains(long sequence) {
    return (words.get(sequence / Long.SIZE) & (1L << sequence)) != 0;
  }

  /** Returns whether it is new. */
  public boolean add(long sequence) {
    long word = words.get(sequence / Long.SIZE);
    words.put(sequence / Long.SIZE, word | (1L << sequence));
    return (word & (1L << sequence)) == 0;
  }

  public void remove(long sequence) {
    long word = words.get(sequence / Long.SIZE) & ~(1L << sequence);
    if (word == 0) {
      words.remove(sequence / Long.SIZE);
    } else {
      words.put(sequence / Long.SIZE, word);
    }
  }
}
