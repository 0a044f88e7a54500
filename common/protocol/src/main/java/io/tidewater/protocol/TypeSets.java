package io.tidewater.protocol;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Makes {@link TypeSet}s, and keeps each name that they share once. For one thread at a time, but
 * any thread may read a set, also after its release.
 */
public final class TypeSets {
  /** A table only grows, so after this many a new one is begun, and the old goes with its sets. */
  private static final int NAMES_MAX = 65_536;

  private static final int BYTES_PER_NAME = 112;

  static final class Names {
    final Map<String, Integer> numbers = new ConcurrentHashMap<>();
    private volatile String[] byNumber = new String[64];
    private long bytes;
    private int sets;

    String nameOf(int number) {
      return byNumber[number];
    }

    private int numberOf(String name) {
      Integer known = numbers.get(name);
      if (known != null) {
        return known;
      }
      int number = numbers.size();
      String[] table = number < byNumber.length ? byNumber : Arrays.copyOf(byNumber, 2 * number);
      table[number] = name;
      byNumber = table;
      numbers.put(name, number);
      bytes += bytesOf(name);
      return number;
    }
  }

  private Names names = new Names();
  private long usedBytes;

  /** What the sets that are not yet released take, with their names. */
  public long usedBytes() {
    return usedBytes;
  }

  /** The most by which {@link #add} would now raise {@link #usedBytes}. */
  public long bytesToAdd(List<String> types) {
    Names table = tableFor(types);
    long bytes = 0;
    int count = table.numbers.size();
    for (String type : types) {
      if (!table.numbers.containsKey(type)) {
        bytes += bytesOf(type);
        count++;
      }
    }
    return bytes + bytesOfBits(count);
  }

  /** The caller releases it once. */
  public TypeSet add(List<String> types) {
    names = tableFor(types);
    long bytesBefore = names.bytes;
    BitSet numbers = new BitSet();
    types.forEach(type -> numbers.set(names.numberOf(type)));
    TypeSet set = new TypeSet(names, BitSet.valueOf(numbers.toLongArray()));
    names.sets++;
    usedBytes += names.bytes - bytesBefore + set.bytes();
    return set;
  }

  public void release(TypeSet set) {
    usedBytes -= set.bytes();
    if (--set.names.sets == 0) {
      usedBytes -= set.names.bytes;
      names = set.names.equals(names) ? new Names() : names;
    }
  }

  private Names tableFor(List<String> types) {
    return names.numbers.size() < NAMES_MAX || names.numbers.keySet().containsAll(types)
        ? names
        : new Names();
  }

  static long bytesOfBits(int count) {
    return 96L + count / Byte.SIZE;
  }

  private static long bytesOf(String name) {
    return BYTES_PER_NAME + 2L * name.length();
  }
}
