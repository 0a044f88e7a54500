package io.tidewater.consensus.state;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries after {@link #base} through {@link #last}: about 32 bytes of memory for each, and the
 * data of those at the tail.
 */
public final class EntryLog {
  private static final int CAPACITY_MIN = 16;

  private final TreeMap<Long, Membership> memberships = new TreeMap<>();
  private Membership latestMembership = Membership.UNKNOWN;
  private long[] terms = new long[CAPACITY_MIN];
  private long[] walPositions = new long[CAPACITY_MIN];
  private long[] runningBytes = new long[CAPACITY_MIN];
  private Entry.Kind[] kinds = new Entry.Kind[CAPACITY_MIN];
  private byte[] @Nullable [] data = new byte[CAPACITY_MIN][];
  private long base;
  private long last;
  private long forgotten;

  /** The index before the first entry. Its term is known. */
  public long base() {
    return base;
  }

  public long last() {
    return last;
  }

  public Position end() {
    return positionAt(last);
  }

  public Position positionAt(long index) {
    return new Position(termAt(index), index);
  }

  public long termAt(long index) {
    return terms[slot(index)];
  }

  public boolean contains(Position position) {
    return position.index() >= base
        && position.index() <= last
        && termAt(position.index()) == position.term();
  }

  /** The last index up to the given one whose term is no greater, or else the base. */
  public long lastNotAfter(Position bound) {
    long index = Math.clamp(bound.index(), base, last);
    while (index > base && termAt(index) > bound.term()) {
      index--;
    }
    return index;
  }

  public Entry.Kind kindAt(long index) {
    return kinds[slot(index)];
  }

  /** Null if it must be read from disk. */
  public byte @Nullable [] dataAt(long index) {
    return data[slot(index)];
  }

  public int lengthAt(long index) {
    return (int) bytesBetween(index - 1, index) - Entry.HEADER_BYTES;
  }

  public long walPositionAt(long index) {
    return walPositions[slot(index)];
  }

  /** What the entries after one index and through another take in the write-ahead log. */
  public long bytesBetween(long after, long through) {
    long first = Math.max(after, base);
    return through <= first ? 0 : runningBytes[slot(through)] - runningBytes[slot(first)];
  }

  public Membership membership() {
    return latestMembership;
  }

  public long membershipIndex() {
    return memberships.isEmpty() ? 0 : memberships.lastKey();
  }

  public Membership membershipAt(long index) {
    Map.Entry<Long, Membership> found = memberships.floorEntry(index);
    return found == null ? Membership.UNKNOWN : found.getValue();
  }

  public void learnMembership(long index, Membership membership) {
    memberships.put(index, membership);
    latestMembership = membershipAt(last);
  }

  public void append(long term, Entry.Kind kind, int length, byte @Nullable [] bytes) {
    if (last - base + 1 == terms.length) {
      resize(terms.length * 2);
    }
    long before = runningBytes[slot(last)];
    int slot = slot(++last);
    terms[slot] = term;
    kinds[slot] = kind;
    data[slot] = bytes;
    walPositions[slot] = 0;
    runningBytes[slot] = before + Entry.HEADER_BYTES + length;
    if (kind == Entry.Kind.MEMBERSHIP) {
      learnMembership(last, Membership.decode(Objects.requireNonNull(bytes)));
    }
  }

  public void place(long index, long walPosition) {
    walPositions[slot(index)] = walPosition;
  }

  public void remember(long index, byte[] bytes) {
    data[slot(index)] = bytes;
    forgotten = Math.min(forgotten, index - 1);
  }

  /** Frees the data of the entries through an index, but for a tail of them of a given size. */
  public void forget(long through, long keptBytes) {
    while (forgotten < through && bytesBetween(forgotten, through) > keptBytes) {
      data[slot(++forgotten)] = null;
    }
  }

  public void truncateAfter(long index) {
    while (last > index) {
      data[slot(last)] = null;
      last--;
    }
    forgotten = Math.min(forgotten, last);
    memberships.tailMap(index, false).clear();
    latestMembership = membershipAt(last);
  }

  public void dropThrough(long index) {
    if (index <= base) {
      return;
    }
    forget(index, 0);
    base = index;
    Long inForce = memberships.floorKey(index);
    if (inForce != null) {
      memberships.headMap(inForce).clear();
    }
    if (terms.length > CAPACITY_MIN && last - base < terms.length / 4) {
      resize(terms.length / 2);
    }
  }

  /** Empties the log, which then ends at the given place. */
  public void restartAt(Position position) {
    truncateAfter(base);
    memberships.clear();
    latestMembership = Membership.UNKNOWN;
    base = position.index();
    last = base;
    forgotten = base;
    terms[slot(base)] = position.term();
  }

  private int slot(long index) {
    if (index < base || index > last) {
      throw new IllegalArgumentException("index " + index + " is outside " + base + ".." + last);
    }
    return (int) index & (terms.length - 1);
  }

  private void resize(int capacity) {
    long[] newTerms = new long[capacity];
    long[] newPositions = new long[capacity];
    long[] newBytes = new long[capacity];
    Entry.Kind[] newKinds = new Entry.Kind[capacity];
    byte[] @Nullable [] newData = new byte[capacity][];
    for (long index = base; index <= last; index++) {
      int from = slot(index);
      int to = (int) index & (capacity - 1);
      newTerms[to] = terms[from];
      newPositions[to] = walPositions[from];
      newBytes[to] = runningBytes[from];
      newKinds[to] = kinds[from];
      newData[to] = data[from];
    }
    terms = newTerms;
    walPositions = newPositions;
    runningBytes = newBytes;
    kinds = newKinds;
    data = newData;
  }
}
