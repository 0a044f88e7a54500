package io.tidewater.log.store;

import io.tidewater.log.store.RecordReader.Extent;
import io.tidewater.platform.Background.Pool;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The kept spills that the page cache holds, and how much it is able to hold. Both are found by
 * asking the system about a sample of each spill's jobs.
 */
final class CachedSpills {
  private static final int SAMPLES = 16;

  /** Jobs that wait to be taken may fill one part in so many of the cache. */
  private static final int UNTAKEN_PARTS = 4;

  private static final long PROBE_EVERY_MILLIS = 50;

  private static final class Spill {
    final List<Extent> sample;
    long untakenBytes;

    Spill(List<Extent> sample, long readBytes) {
      this.sample = sample;
      untakenBytes = readBytes;
    }
  }

  private final ShardStore store;

  /** In the order in which they were read. */
  private final Map<SpillFile, Spill> spills = new LinkedHashMap<>();

  private long untakenBytes;
  private long capacityBytes;
  private long probeAtMillis = Long.MIN_VALUE;
  private int probes;

  CachedSpills(ShardStore store) {
    this.store = store;
  }

  static List<Extent> sampleOf(List<Extent> extents) {
    int count = Math.min(SAMPLES, extents.size());
    return IntStream.range(0, count)
        .mapToObj(i -> extents.get(i * extents.size() / count))
        .toList();
  }

  boolean has(SpillFile file) {
    return spills.containsKey(file);
  }

  void add(SpillFile file, List<Extent> sample, long liveBytes) {
    forget(file);
    spills.put(file, new Spill(sample, liveBytes));
    untakenBytes += liveBytes;
  }

  void taken(SpillFile file, int bytes) {
    Spill spill = spills.get(file);
    if (spill != null) {
      long taken = Math.min(bytes, spill.untakenBytes);
      spill.untakenBytes -= taken;
      untakenBytes -= taken;
    }
  }

  /** Whether reading another spill is unlikely to push out jobs before they are taken. */
  boolean hasRoom() {
    return untakenBytes <= Math.max(store.storage.fileBytesMax(), capacityBytes / UNTAKEN_PARTS);
  }

  /**
   * To be called while jobs are being taken. It checks the oldest spill and the others by turns.
   */
  void probeIfDue() {
    if (store.nowMillis() < probeAtMillis) {
      return;
    }
    List.copyOf(spills.keySet()).stream()
        .filter(file -> !store.cold.has(file))
        .forEach(this::forget);
    if (spills.isEmpty()) {
      return;
    }
    List<SpillFile> files = new ArrayList<>(spills.keySet());
    SpillFile file = files.get(probes++ % 2 == 0 ? 0 : Math.floorMod(probes / 2, files.size()));
    List<Extent> sample = Objects.requireNonNull(spills.get(file)).sample;
    probeAtMillis = Long.MAX_VALUE;
    store.gate.run(
        Pool.READ,
        () -> store.reader.areCached(sample),
        cached -> {
          probeAtMillis = store.nowMillis() + (cached ? PROBE_EVERY_MILLIS : 0);
          if (!cached) {
            forget(file);
          }
          long heldBytes = spills.keySet().stream().mapToLong(each -> each.bytes).sum();
          capacityBytes = cached ? Math.max(capacityBytes, heldBytes) : heldBytes;
        });
  }

  private void forget(SpillFile file) {
    Spill spill = spills.remove(file);
    untakenBytes -= spill == null ? 0 : spill.untakenBytes;
  }
}
