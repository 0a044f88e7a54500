package io.tidewater.log.store;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.TypeName;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The jobs that have not been spilled, in order of sequence number. */
final class HotJobs {
  /** Roughly what one takes on the heap. */
  static final int BYTES_EACH = 400;

  static final class HotJob {
    final String id;
    final long addedIndex;
    final long walPosition;
    final Lane lane;
    JobRef ref;
    long statusIndex;

    /** Dead jobs share their ID with later ones. */
    @Nullable HotJob olderWithSameId;

    private HotJob(String id, long addedIndex, long walPosition, Lane lane, JobRef ref) {
      this.id = id;
      this.addedIndex = addedIndex;
      this.walPosition = walPosition;
      this.lane = lane;
      this.ref = ref;
    }
  }

  /** A type that has hot jobs, which share its name. */
  static final class Lane {
    final TypeName name;
    Tally tally = Tally.ZERO;

    Lane(TypeName name) {
      this.name = name;
    }
  }

  private final LinkedHashMap<Long, HotJob> bySequence = new LinkedHashMap<>();
  private final Map<String, HotJob> byId = new HashMap<>();
  private final Map<TypeName, Lane> lanes = new LinkedHashMap<>();
  private Tally total = Tally.ZERO;

  JobRef add(long sequence, JobRecords.Head head, int length, long index, long walPosition) {
    Lane lane = lanes.computeIfAbsent(new TypeName(head.queue(), head.type()), Lane::new);
    Status delay =
        head.dueAtMillis() > head.enqueuedAtMillis() ? Status.dueAt(head.dueAtMillis()) : null;
    JobRef ref =
        new JobRef(
            sequence,
            JobKey.hashOf(head.id()),
            lane.name,
            length,
            head.enqueuedAtMillis(),
            delay,
            0,
            0);
    HotJob job = new HotJob(head.id(), index, walPosition, lane, ref);
    job.olderWithSameId = byId.put(job.id, job);
    bySequence.put(sequence, job);
    count(job, 1);
    return ref;
  }

  void setStatus(HotJob job, Status status, long index) {
    count(job, -1);
    job.ref = job.ref.with(status);
    job.statusIndex = Math.max(job.statusIndex, index);
    count(job, 1);
  }

  @Nullable HotJob remove(long sequence) {
    HotJob job = bySequence.remove(sequence);
    if (job != null) {
      unlinkId(job);
      count(job, -1);
      if (job.lane.tally.isEmpty()) {
        lanes.remove(job.lane.name);
      }
    }
    return job;
  }

  @SuppressWarnings("ReferenceEquality")
  private void unlinkId(HotJob job) {
    HotJob newest = Objects.requireNonNull(byId.remove(job.id));
    if (newest == job) {
      newest = job.olderWithSameId;
    } else {
      HotJob newer = newest;
      while (newer.olderWithSameId != job) {
        newer = Objects.requireNonNull(newer.olderWithSameId);
      }
      newer.olderWithSameId = job.olderWithSameId;
    }
    if (newest != null) {
      byId.put(job.id, newest);
    }
  }

  private void count(HotJob job, int sign) {
    job.lane.tally = job.lane.tally.plus(job.ref.status(), job.ref.length(), sign);
    total = total.plus(job.ref.status(), job.ref.length(), sign);
  }

  @Nullable HotJob get(long sequence) {
    return bySequence.get(sequence);
  }

  @Nullable HotJob newestWithId(String id) {
    return byId.get(id);
  }

  Collection<HotJob> inOrder() {
    return bySequence.values();
  }

  int size() {
    return bySequence.size();
  }

  Tally total() {
    return total;
  }

  void forEachType(BiConsumer<TypeName, Tally> visitor) {
    lanes.forEach((name, lane) -> visitor.accept(name, lane.tally));
  }
}
