package io.tidewater.dispatch.catalog;

import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.protocol.TypeSet;
import io.tidewater.protocol.TypeSets;
import org.jspecify.annotations.Nullable;

/**
 * Pays for pools and their lists of types. A pool with a claim for every type that it lists knows
 * the most about them, so pools are made that way until they fill a third of the workers' memory.
 * Later ones are sparse.
 */
final class PoolLists {
  /** A sparse pool's claims would take as much. */
  private static final int SHORT_LIST = 2;

  private final Memory memory;
  private final TypeSets sets = new TypeSets();
  private long fullListBytes;

  PoolLists(Memory memory) {
    this.memory = memory;
  }

  long sparseListBytes() {
    return sets.usedBytes();
  }

  long bytesToAdd(Pool.Key key) {
    return fitsInFull(key) ? key.bytes() : Pool.BYTES + sets.bytesToAdd(key.types());
  }

  /** Returns the key that the pool is to have; null if memory is short. */
  Pool.@Nullable Key tryAdd(Pool.Key key) {
    long bytes = bytesToAdd(key);
    if (!memory.tryRecord(Use.WORKERS, bytes)) {
      return null;
    }
    if (fitsInFull(key)) {
      fullListBytes += isShort(key) ? 0 : bytes;
      return key;
    }
    long before = sets.usedBytes();
    TypeSet types = sets.add(key.types());
    memory.free(Use.WORKERS, bytes - Pool.BYTES - (sets.usedBytes() - before));
    return new Pool.Key(types, key.digest(), key.polled());
  }

  void remove(Pool.Key key) {
    if (key.types() instanceof TypeSet types) {
      long before = sets.usedBytes();
      sets.release(types);
      memory.free(Use.WORKERS, Pool.BYTES + before - sets.usedBytes());
    } else {
      fullListBytes -= isShort(key) ? 0 : key.bytes();
      memory.free(Use.WORKERS, key.bytes());
    }
  }

  private boolean fitsInFull(Pool.Key key) {
    // A key may come from a sparse pool that has just been forgotten.
    return !(key.types() instanceof TypeSet)
        && (isShort(key)
            || fullListBytes + key.bytes() <= memory.recordBudgetBytes(Use.WORKERS) / 3);
  }

  private static boolean isShort(Pool.Key key) {
    return key.types().size() <= SHORT_LIST;
  }
}
