package io.tidewater.server.storage;

import io.tidewater.platform.Index;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers most look-ups of an absent ID from memory. Only a shard that is being asked about has a
 * filter, which is built by a scan and built again as it wears out. Thread-safe.
 */
final class IdFilters {
  /** So many calls of {@link #maintain} without a look-up cost a shard its filter. */
  private static final int IDLE_ROUNDS_MAX = 150;

  private static final Duration ROUND_MAX = Duration.ofSeconds(1);

  /** Reads the hashes that a shard has in the index. */
  interface Scanner {
    void scan(int shard, LongConsumer hashes) throws IOException;
  }

  interface Write {
    void run() throws IOException;
  }

  private static final class Shard {
    volatile @Nullable IdFilter complete;
    volatile @Nullable IdFilter building;
    volatile boolean asked = true;
    int idleRounds;
  }

  private final Map<Integer, Shard> shards = new ConcurrentHashMap<>();
  private final long bytesMax;

  /**
   * Writes share it, and filters are swapped with it held alone. So each write is either visible to
   * a new filter's scan or added to that filter.
   */
  private final ReadWriteLock swapping = new ReentrantReadWriteLock();

  IdFilters(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  boolean mayContain(byte[] prefix) {
    ByteBuffer key = ByteBuffer.wrap(prefix);
    Shard shard = shards.computeIfAbsent(key.getInt(), _ -> new Shard());
    if (!shard.asked) {
      shard.asked = true;
    }
    IdFilter filter = shard.complete;
    return filter == null || filter.mayContain(key.getLong());
  }

  /** Enters the changes before the write makes them visible. */
  void around(List<Index.Change> changes, Write write) throws IOException {
    swapping.readLock().lock();
    try {
      for (Index.Change change : changes) {
        if (change instanceof Index.Put put && put.table() == Index.Table.IDS) {
          update(put.key(), IdFilter::add);
        } else if (change instanceof Index.Delete delete && delete.table() == Index.Table.IDS) {
          update(delete.key(), (filter, _) -> filter.countRemoval());
        }
      }
      write.run();
    } finally {
      swapping.readLock().unlock();
    }
  }

  private void update(byte[] key, java.util.function.ObjLongConsumer<IdFilter> action) {
    ByteBuffer bytes = ByteBuffer.wrap(key);
    Shard shard = shards.get(bytes.getInt());
    if (shard != null) {
      long hash = bytes.getLong();
      IdFilter complete = shard.complete;
      IdFilter building = shard.building;
      if (complete != null) {
        action.accept(complete, hash);
      }
      if (building != null) {
        action.accept(building, hash);
      }
    }
  }

  /** Builds the filters that are missing or worn out. It may take seconds. */
  synchronized void maintain(Scanner scanner) throws IOException {
    shards.values().removeIf(shard -> shard.idleRounds > IDLE_ROUNDS_MAX);
    Instant deadline = Instant.now().plus(ROUND_MAX);
    for (var entry : shards.entrySet()) {
      Shard shard = entry.getValue();
      shard.idleRounds = shard.asked ? 0 : shard.idleRounds + 1;
      shard.asked = false;
      long share = bytesMax / shards.size();
      IdFilter old = shard.complete;
      if ((old == null || old.isWornOut(share)) && Instant.now().isBefore(deadline)) {
        // A shard's first filter is of the least size. It counts the IDs for the next.
        IdFilter next = new IdFilter(old == null ? 0 : old.liveIds(), share);
        swap(shard, old, next);
        scanner.scan(entry.getKey(), next::add);
        swap(shard, next, null);
      }
    }
  }

  private void swap(Shard shard, @Nullable IdFilter complete, @Nullable IdFilter building) {
    swapping.writeLock().lock();
    try {
      shard.complete = complete;
      shard.building = building;
    } finally {
      swapping.writeLock().unlock();
    }
  }
}
