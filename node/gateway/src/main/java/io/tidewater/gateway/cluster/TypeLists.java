package io.tidewater.gateway.cluster;

import io.tidewater.gateway.http.HttpError;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The lists of types that waiting polls name. Equal ones are kept once, within a budget.
 * Thread-safe.
 */
public final class TypeLists {
  private static final int BYTES_PER_NAME = 48;

  /** A connection's own allowance covers a list this small. */
  private static final int UNCOUNTED_BYTES = 2_048;

  /** A list, and how many polls have it. */
  final class Shared {
    private final List<String> types;
    private final long bytes;
    private int polls;

    private Shared(List<String> types, long bytes) {
      this.types = types;
      this.bytes = bytes;
    }

    /** Sorted and immutable, so that the client need not copy it. */
    List<String> types() {
      return types;
    }

    void release() {
      synchronized (TypeLists.this) {
        if (polls > 0 && --polls == 0) {
          shared.remove(types);
          usedBytes -= bytes;
        }
      }
    }
  }

  private final long bytesMax;
  private final Map<List<String>, Shared> shared = new HashMap<>();
  private long usedBytes;

  TypeLists(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** The caller releases it once. */
  Shared share(List<String> types) {
    List<String> sorted = List.copyOf(types.stream().sorted().toList());
    long bytes = sorted.stream().mapToLong(type -> BYTES_PER_NAME + 2L * type.length()).sum();
    return bytes <= UNCOUNTED_BYTES ? new Shared(sorted, 0) : count(sorted, bytes);
  }

  private synchronized Shared count(List<String> sorted, long bytes) {
    Shared list = shared.get(sorted);
    if (list == null) {
      if (usedBytes + bytes > bytesMax) {
        throw new HttpError(
            503,
            "busy",
            "waiting polls name too many different lists of types for this node's memory; ask again,"
                + " or give workers equal lists, which are kept once");
      }
      list = new Shared(sorted, bytes);
      shared.put(sorted, list);
      usedBytes += bytes;
    }
    list.polls++;
    return list;
  }
}
