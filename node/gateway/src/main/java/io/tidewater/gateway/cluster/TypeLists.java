package io.tidewater.gateway.cluster;

import io.tidewater.gateway.http.HttpError;
import io.tidewater.protocol.TypeSet;
import io.tidewater.protocol.TypeSets;
import java.util.List;

/** The lists of types that waiting polls name, within a budget. Thread-safe. */
public final class TypeLists {
  /** A connection's own allowance covers a list this short. */
  private static final int UNCOUNTED_NAMES = 8;

  private final long bytesMax;
  private final TypeSets sets = new TypeSets();

  TypeLists(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** Returns a compact copy, which the caller releases once. */
  synchronized List<String> keep(List<String> types) {
    if (types.size() <= UNCOUNTED_NAMES) {
      return types;
    }
    if (sets.usedBytes() + sets.bytesToAdd(types) > bytesMax) {
      throw new HttpError(
          503,
          "busy",
          "waiting polls name too many different types for this node's memory; ask again");
    }
    return sets.add(types);
  }

  synchronized void release(List<String> kept) {
    if (kept instanceof TypeSet set) {
      sets.release(set);
    }
  }
}
