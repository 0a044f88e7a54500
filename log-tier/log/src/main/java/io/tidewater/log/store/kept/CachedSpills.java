package io.tidewater.log.store.kept;

import io.tidewater.log.store.cold.ColdJobs;
import io.tidewater.log.store.files.ReadGate;
import io.tidewater.log.store.files.RecordReader;
import io.tidewater.log.store.files.RecordReader.Extent;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.platform.Background.Pool;
import io.tidewater.protocol.Clock;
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

  private final ColdJobs cold;
  private final ReadGate gate;
  private final RecordReader reader;
  private final Clock clock;
  private final int fileBytesMax;

  /** In the order in which they were read. */
  private final Map<SpillFile, Spill> spills = new LinkedHashMap<>();

  private long untakenBytes;
  private long capacityBytes;
  private long probeAtMillis = Long.MIN_VALUE;
  private int probes;

  CachedSpills(ColdJobs cold, ReadGate gate, RecordReader reader, Clock clock, int fileBytesMax) {
    this.cold = cold;
    this.gate = gate;
    this.reader = reader;
    this.clock = clock;
    this.fileBytesMax = fileBytesMax;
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
    return untakenBytes <= Math.max(fileBytesMax, capacityBytes / UNTAKEN_PARTS);
  }

  /** To be called during a drain. It checks the oldest spill and the others by turns. */
  void probeIfDue() {
    if (spills.isEmpty() || clock.monotonicMillis() < probeAtMillis) {
      return;
    }
    List<SpillFile> files = new ArrayList<>();
    for (SpillFile file : List.copyOf(spills.keySet())) {
      if (cold.has(file)) {
        files.add(file);
      } else {
        forget(file);
      }
    }
    if (!files.isEmpty()) {
      probe(files.get(probes++ % 2 == 0 ? 0 : Math.floorMod(probes / 2, files.size())));
    }
  }

  private void probe(SpillFile file) {
    Spill spill = Objects.requireNonNull(spills.get(file));
    probeAtMillis = Long.MAX_VALUE;
    gate.run(
        Pool.PROMPT_READ,
        () -> reader.areCached(spill.sample),
        cached -> {
          probeAtMillis = clock.monotonicMillis() + (cached ? PROBE_EVERY_MILLIS : 0);
          if (!cached) {
            forget(file);
          }
          long heldBytes = spills.keySet().stream().mapToLong(SpillFile::bytes).sum();
          capacityBytes = cached ? Math.max(capacityBytes, heldBytes) : heldBytes;
        });
  }

  private void forget(SpillFile file) {
    Spill spill = spills.remove(file);
    untakenBytes -= spill == null ? 0 : spill.untakenBytes;
  }
}
