package io.tidewater.log.store.hot;

import io.tidewater.consensus.wal.WalSegments;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.hot.HotJobs.Changed;
import io.tidewater.log.store.hot.HotJobs.HotJob;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The oldest hot jobs, as they were when chosen for one spill file. It keeps only what can change
 * about each, so that choosing is brief, and any thread may read it.
 */
public final class Spill {
  public static final Spill NONE = new Spill(List.of());

  /** The jobs that are wanted: those added through a log index, and those below a number. */
  public record Aged(long throughIndex, long belowSequence) {
    public static final Aged ALL = new Aged(Long.MAX_VALUE, Long.MAX_VALUE);

    boolean includes(HotPage page, int row) {
      return page.get(row, HotPage.ADDED_INDEX) <= throughIndex
          || page.get(row, HotPage.SEQUENCE) < belowSequence;
    }
  }

  /**
   * Where a spill ends, though it takes at least one job.
   *
   * @param admitsSegment is asked about each segment of the log as the spill comes to it
   */
  public record Limits(
      long bytes, int jobs, int statuses, long errorBytes, LongPredicate admitsSegment) {}

  /** {@code lengths} has a zero for each row that is not in the spill. */
  record Part(HotPage page, int[] lengths) {}

  private final List<Part> parts = new ArrayList<>();
  private final Long2ObjectHashMap<Changed> statuses = new Long2ObjectHashMap<>();
  private final List<@Nullable TypeName> namesByLane;
  private final BitSet lanes = new BitSet();
  private int size;
  private long bytes;
  private long errorBytes;
  private long firstSequence;
  private long lastSequence;
  private long lastAddedIndex;
  private long lastSegment = -1;
  private Rows.@Nullable Kept kept;

  Spill(List<@Nullable TypeName> namesByLane) {
    this.namesByLane = namesByLane;
  }

  /** Returns whether it took all the page's jobs. */
  boolean addFrom(HotPage page, Aged aged, Limits limits, Long2ObjectHashMap<Changed> changed) {
    int[] lengths = new int[page.rows()];
    parts.add(new Part(page, lengths));
    for (int row = 0; row < lengths.length; row++) {
      int length = (int) page.get(row, HotPage.LENGTH);
      if (length == 0) {
        continue;
      }
      long sequence = page.get(row, HotPage.SEQUENCE);
      long segment = WalSegments.segmentOf(page.get(row, HotPage.WAL_POSITION));
      if (!aged.includes(page, row)
          || (size > 0 && !fits(sequence, length, limits))
          || (segment != lastSegment && !limits.admitsSegment().test(segment))) {
        return false;
      }
      firstSequence = size++ == 0 ? sequence : firstSequence;
      lastSequence = sequence;
      lastAddedIndex = page.get(row, HotPage.ADDED_INDEX);
      lastSegment = segment;
      lengths[row] = length;
      bytes += length;
      lanes.set((int) page.get(row, HotPage.LANE));
      if (page.hasStatus(row)) {
        Changed status = Objects.requireNonNull(changed.get(sequence));
        statuses.put(sequence, status);
        errorBytes += Status.errorBytesOf(status.status());
      }
    }
    return true;
  }

  private boolean fits(long sequence, int length, Limits limits) {
    return bytes + length <= limits.bytes()
        && size < limits.jobs()
        && statuses.size() < limits.statuses()
        && errorBytes < limits.errorBytes()
        && sequence - firstSequence < SpillFile.SPAN_MAX;
  }

  List<Part> parts() {
    return parts;
  }

  /** The job's status as it was chosen. */
  @Nullable Changed statusOf(long sequence) {
    return statuses.get(sequence);
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public int size() {
    return size;
  }

  public long firstSequence() {
    return firstSequence;
  }

  public long lastSequence() {
    return lastSequence;
  }

  public long lastAddedIndex() {
    return lastAddedIndex;
  }

  public long bytes() {
    return bytes;
  }

  public void keepIn(Rows.Kept segments) {
    kept = segments;
  }

  /** Null if the jobs are to be copied. */
  public Rows.@Nullable Kept kept() {
    return kept;
  }

  public long bytesToCopy() {
    return kept == null ? bytes : 0;
  }

  public void forEachType(Consumer<TypeName> visitor) {
    lanes.stream().forEach(lane -> visitor.accept(nameOf(lane)));
  }

  /** Copies out every job, in order, which is work for a background task. */
  public List<HotJob> jobs() {
    List<HotJob> jobs = new ArrayList<>(size);
    parts.forEach(part -> addJobs(part.page(), part.lengths(), jobs));
    return jobs;
  }

  private void addJobs(HotPage page, int[] lengths, List<HotJob> jobs) {
    for (int row = 0; row < lengths.length; row++) {
      if (lengths[row] != 0) {
        TypeName name = nameOf((int) page.get(row, HotPage.LANE));
        jobs.add(
            HotJob.of(page, row, name, lengths[row], statusOf(page.get(row, HotPage.SEQUENCE))));
      }
    }
  }

  private TypeName nameOf(int lane) {
    return Objects.requireNonNull(namesByLane.get(lane));
  }
}
