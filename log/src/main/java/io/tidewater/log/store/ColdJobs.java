package io.tidewater.log.store;

import io.tidewater.protocol.TypeName;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What memory holds of a shard's spilled jobs. */
final class ColdJobs {
  final TreeMap<Long, SpillFile> filesByFirst = new TreeMap<>();

  /** Files that differ from their rows. */
  final Set<SpillFile> dirty = new LinkedHashSet<>();

  /** Statuses that the index does not have yet. */
  final Map<Long, JobRef> unflushed = new LinkedHashMap<>();

  // A checkpoint's background task reads these two, so they change only between checkpoints.
  final Map<Integer, Rows.Lane> lanesByNumber = new LinkedHashMap<>();
  final Map<TypeName, Rows.Lane> lanesByName = new HashMap<>();

  private long fileBytes;
  private Tally total = Tally.ZERO;

  /** The file that has this job, unless the job has finished or is not cold. */
  @Nullable SpillFile fileOf(long sequence) {
    Map.Entry<Long, SpillFile> entry = filesByFirst.floorEntry(sequence);
    SpillFile file = entry == null ? null : entry.getValue();
    return file != null && sequence <= file.last && file.live.contains(file.bit(sequence))
        ? file
        : null;
  }

  /** The files that may hold this sequence number or later ones. */
  Collection<SpillFile> filesFrom(long sequence) {
    return filesByFirst
        .tailMap(Objects.requireNonNullElse(filesByFirst.floorKey(sequence), sequence))
        .values();
  }

  void add(SpillFile file) {
    filesByFirst.put(file.first, file);
    fileBytes += file.bytes;
  }

  void remove(SpillFile file) {
    filesByFirst.remove(file.first);
    dirty.remove(file);
    fileBytes -= file.bytes;
  }

  void putLane(Rows.Lane lane) {
    if (lane.tally().isEmpty()) {
      lanesByNumber.remove(lane.number());
      lanesByName.remove(lane.name());
    } else {
      lanesByNumber.put(lane.number(), lane);
      lanesByName.put(lane.name(), lane);
    }
  }

  void recount() {
    total = lanesByNumber.values().stream().map(Rows.Lane::tally).reduce(Tally.ZERO, Tally::plus);
  }

  /** As of the last checkpoint. */
  Tally total() {
    return total;
  }

  long fileBytes() {
    return fileBytes;
  }

  /** The job as it stands now, given what the index said during a read; null if it is not cold. */
  @Nullable JobRef current(Rows.Stored stored) {
    Rows.Slot slot = stored.slot();
    if (fileOf(slot.sequence()) == null) {
      return null;
    }
    JobRef newer = unflushed.isEmpty() ? null : unflushed.get(slot.sequence());
    if (newer != null) {
      return newer;
    }
    TypeName name = Objects.requireNonNull(lanesByNumber.get(slot.lane())).name();
    return new JobRef(
        slot.sequence(),
        slot.hash(),
        name,
        slot.length(),
        slot.enqueuedAtMillis(),
        stored.status(),
        stored.file(),
        slot.offset());
  }
}
