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
 * The kept spills that the page cache holds, as far as a sample of each one's jobs shows, and how
 * much may be read ahead of the drain. That allowance grows with each spill that is read, and is
 * halved when the cache drops one whose jobs had yet to be taken.
 */
final class CachedSpills {
  private static final int SAMPLES = 16;
  private static final long PROBE_EVERY_MILLIS = 50;

  private static final class Spill {
    final List<Extent> sample;
    final long readBytes;
    long untakenBytes;

    Spill(List<Extent> sample, long readBytes) {
      this.sample = sample;
      this.readBytes = readBytes;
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
  private long allowanceBytes;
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
    // An allowance that goes unused has not been tested against the cache.
    allowanceBytes = Math.min(allowanceBytes + liveBytes / 2, 2 * untakenBytes);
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
    return untakenBytes <= fileBytesMax + allowanceBytes;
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
            allowanceBytes /= spill.untakenBytes > spill.readBytes / 8 ? 2 : 1;
            forget(file);
          }
        });
  }

  private void forget(SpillFile file) {
    Spill spill = spills.remove(file);
    untakenBytes -= spill == null ? 0 : spill.untakenBytes;
  }
}
