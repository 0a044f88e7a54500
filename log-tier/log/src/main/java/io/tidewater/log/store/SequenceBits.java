package io.tidewater.log.store;

import java.util.stream.LongStream;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** A set of jobs' numbers that may come to hold a whole backlog. */
public final class SequenceBits {
  private final Roaring64NavigableMap bits = new Roaring64NavigableMap();
  private long turn;

  public void add(long sequence) {
    bits.addLong(sequence);
  }

  public boolean remove(long sequence) {
    boolean had = contains(sequence);
    if (had) {
      bits.removeLong(sequence);
    }
    return had;
  }

  public boolean contains(long sequence) {
    return bits.contains(sequence);
  }

  public long size() {
    return bits.getLongCardinality();
  }

  public boolean isEmpty() {
    return bits.isEmpty();
  }

  void setTo(SequenceBits other) {
    bits.clear();
    bits.or(other.bits);
  }

  void retainAll(SequenceBits other) {
    bits.and(other.bits);
  }

  LongStream first(int count) {
    return LongStream.range(0, Math.min(count, size())).map(bits::select);
  }

  SequenceBits without(SequenceBits other) {
    SequenceBits rest = new SequenceBits();
    rest.setTo(this);
    rest.bits.andNot(other.bits);
    return rest;
  }

  /** Removes and returns the lowest, or so many of them. */
  public long[] take(int count) {
    long[] taken = bits.stream().limit(count).toArray();
    LongStream.of(taken).forEach(bits::removeLong);
    return taken;
  }

  /** Goes on from about where the last call left off, and round. */
  public long[] nextInTurn(int count) {
    long size = size();
    long from = turn;
    turn += Math.min(count, size);
    return LongStream.range(from, turn).map(rank -> bits.select(rank % size)).sorted().toArray();
  }
}
