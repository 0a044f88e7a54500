package io.tidewater.log.store.cold;

import static io.tidewater.platform.Invariant.check;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.entry.Tally;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** What memory holds of a shard's spilled jobs. */
public final class ColdJobs {
  /**
   * 300 for the job, its status, its name and its entry in the map, but for their characters. The
   * rest is for the six changes of the index that its checkpoint gathers.
   */
  private static final long BYTES_PER_UNFLUSHED = 800;

  private final NavigableMap<Long, SpillFile> filesByFirst = new TreeMap<>();

  /** Files that differ from their rows. */
  private final Set<SpillFile> dirty = new LinkedHashSet<>();

  /** Statuses that the index does not have yet. Only this class changes it. */
  private final Map<Long, JobRef> unflushed = new LinkedHashMap<>();

  private final ColdLanes lanes;
  private final StatusHistory history;

  // The same as filesByFirst, for the search that each cold job needs several times.
  private final List<SpillFile> ordered = new ArrayList<>();
  private long[] firsts = new long[8];

  private long fileBytes;
  private long fileSum;
  private long unfinishedCount;
  private long deadCount;
  private long salvagedCount;
  private long copiedLiveBytes;
  private long owedBytes;
  private long unflushedErrorBytes;
  private long unflushedNameBytes;

  /** Since the last checkpoint began. */
  private long finishedWithStatus;

  public ColdJobs(ColdLanes lanes, long historyBytesMax) {
    this.lanes = lanes;
    history = new StatusHistory(historyBytesMax);
  }

  public NavigableMap<Long, SpillFile> filesByFirst() {
    return filesByFirst;
  }

  public Set<SpillFile> dirty() {
    return dirty;
  }

  public Map<Long, JobRef> unflushed() {
    return unflushed;
  }

  public ColdLanes lanes() {
    return lanes;
  }

  /** The file that has this job, unless the job has finished or is not cold. */
  public @Nullable SpillFile fileOf(long sequence) {
    int found = Arrays.binarySearch(firsts, 0, ordered.size(), sequence);
    SpillFile file = found == -1 ? null : ordered.get(found < 0 ? -found - 2 : found);
    return file != null && sequence <= file.last() && file.live().contains(file.bit(sequence))
        ? file
        : null;
  }

  public boolean isInLine(long sequence) {
    SpillFile file = fileOf(sequence);
    return file != null && file.inLine().contains(file.bit(sequence));
  }

  public boolean isBlocked(long sequence) {
    SpillFile file = fileOf(sequence);
    return file != null && file.blocked().contains(file.bit(sequence));
  }

  public boolean hasBlocked() {
    return ordered.stream().anyMatch(file -> !file.blocked().isEmpty());
  }

  /** The files that may hold this sequence number or later ones. */
  public Collection<SpillFile> filesFrom(long sequence) {
    return filesByFirst
        .tailMap(Objects.requireNonNullElse(filesByFirst.floorKey(sequence), sequence))
        .values();
  }

  /** How many jobs of a range exist. */
  public long countBetween(long first, long last) {
    return countBetween(SpillFile::live, first, last);
  }

  public long countBetween(Function<SpillFile, RoaringBitmap> jobs, long first, long last) {
    long count = 0;
    for (SpillFile file : filesFrom(first)) {
      if (file.first() > last) {
        break;
      }
      count +=
          file.first() >= first && file.last() <= last
              ? jobs.apply(file).getLongCardinality()
              : jobs.apply(file)
                  .rangeCardinality(
                      Math.max(0, first - file.first()),
                      Math.min(last, file.last()) + 1 - file.first());
    }
    return count;
  }

  /** The jobs of a range, counted from its start. */
  public RoaringBitmap bitmap(long from, long to) {
    return bitmap(SpillFile::live, from, to);
  }

  public RoaringBitmap bitmap(Function<SpillFile, RoaringBitmap> jobs, long from, long to) {
    RoaringBitmap all = new RoaringBitmap();
    for (SpillFile file : filesFrom(from)) {
      if (file.first() >= to) {
        break;
      }
      if (file.last() >= from) {
        all.or(
            RoaringBitmap.addOffset(
                jobs.apply(file)
                    .selectRange(
                        Math.max(0, from - file.first()),
                        Math.min(to, file.last() + 1) - file.first()),
                file.first() - from));
      }
    }
    return all;
  }

  public void add(SpillFile file) {
    Map.Entry<Long, SpillFile> before = filesByFirst.floorEntry(file.last());
    check(
        before == null || before.getValue().last() < file.first(),
        "a job is in one spill",
        file.id());
    int at = ~Arrays.binarySearch(firsts, 0, ordered.size(), file.first());
    if (firsts.length == ordered.size()) {
      firsts = Arrays.copyOf(firsts, 2 * firsts.length);
    }
    System.arraycopy(firsts, at, firsts, at + 1, ordered.size() - at);
    firsts[at] = file.first();
    ordered.add(at, file);
    filesByFirst.put(file.first(), file);
    file.beginHistory();
    fileSum += file.id();
    countJobs(file, 1);
    fileBytes += file.sizeBytes();
    owedBytes += file.owedBytes();
    copiedLiveBytes += file.kept() == null ? file.liveBytes() : 0;
  }

  public void remove(SpillFile file) {
    check(has(file), "a spill is dropped once", file.id());
    int at = Arrays.binarySearch(firsts, 0, ordered.size(), file.first());
    ordered.remove(at);
    System.arraycopy(firsts, at + 1, firsts, at, ordered.size() - at);
    filesByFirst.remove(file.first());
    dirty.remove(file);
    fileSum -= file.id();
    countJobs(file, -1);
    fileBytes -= file.sizeBytes();
    owedBytes -= file.owedBytes();
    copiedLiveBytes -= file.kept() == null ? file.liveBytes() : 0;
  }

  /** Returns the job, if memory described it. */
  public @Nullable JobRef finish(SpillFile file, long sequence) {
    markDirty(file);
    if (!file.withStatus().contains(file.bit(sequence))) {
      unfinishedCount--;
      file.finish(sequence);
      return null;
    }
    countJob(file, sequence, -1);
    file.finish(sequence);
    finishedWithStatus++;
    return removeUnflushed(sequence);
  }

  public void setStatus(SpillFile file, long sequence, Status status, long logIndex) {
    countJob(file, sequence, -1);
    file.setStatus(sequence, status, logIndex);
    countJob(file, sequence, 1);
    history.add(sequence, logIndex);
    markDirty(file);
  }

  /** For a job that is {@linkplain SpillFile#isPlainButBlocked plain but blocked}. */
  public void unblock(SpillFile file, long sequence, long logIndex) {
    file.unblock(sequence, logIndex);
    history.add(sequence, logIndex);
    markDirty(file);
  }

  /** The file's jobs whose status was set after a log index, and possibly others. */
  public RoaringBitmap changedSince(long logIndex, SpillFile file) {
    if (file.statusIndex() <= logIndex) {
      return new RoaringBitmap();
    }
    RoaringBitmap jobs = RoaringBitmap.andNot(file.asPlain(), file.blocked());
    jobs.or(file.withStatus());
    jobs.and(file.live());
    if (file.historyIndex() <= logIndex) {
      history.keepChangedSince(logIndex, jobs, file.first());
    }
    return jobs;
  }

  private void countJob(SpillFile file, long sequence, int sign) {
    if (file.dead().contains(file.bit(sequence))) {
      deadCount += sign;
      salvagedCount += file.salvaged().contains(file.bit(sequence)) ? sign : 0;
    } else if (!file.remembered().contains(file.bit(sequence))) {
      unfinishedCount += sign;
    }
  }

  private void countJobs(SpillFile file, int sign) {
    long dead = file.dead().getLongCardinality();
    deadCount += sign * dead;
    salvagedCount += sign * file.salvaged().getLongCardinality();
    unfinishedCount +=
        sign * (file.live().getLongCardinality() - dead - file.remembered().getLongCardinality());
  }

  /** As of now, unlike {@link #total}. */
  public long unfinishedCount() {
    return unfinishedCount;
  }

  public long deadCount() {
    return deadCount;
  }

  public long salvagedCount() {
    return salvagedCount;
  }

  public boolean has(SpillFile file) {
    return file.equals(filesByFirst.get(file.first()));
  }

  public void shrink(SpillFile file, long sizeBytes) {
    if (has(file)) {
      fileBytes -= file.sizeBytes() - sizeBytes;
      file.shrinkTo(sizeBytes);
    }
  }

  /** Returns the one that it replaces. */
  public @Nullable JobRef putUnflushed(JobRef job) {
    countUnflushed(job, 1);
    return uncount(unflushed.put(job.sequence(), job));
  }

  public @Nullable JobRef removeUnflushed(long sequence) {
    return uncount(unflushed.remove(sequence));
  }

  private @Nullable JobRef uncount(@Nullable JobRef job) {
    if (job != null) {
      countUnflushed(job, -1);
    }
    return job;
  }

  private void countUnflushed(JobRef job, long sign) {
    unflushedErrorBytes += sign * Status.errorBytesOf(job.status());
    unflushedNameBytes += sign * job.name().sizeBytes();
  }

  public long unflushedMemoryBytes() {
    return unflushed.size() * BYTES_PER_UNFLUSHED + 2 * unflushedErrorBytes + unflushedNameBytes;
  }

  /** How many statuses the index has yet to write or delete. */
  public long changedStatuses() {
    return unflushed.size() + finishedWithStatus;
  }

  public long unflushedErrorBytes() {
    return unflushedErrorBytes;
  }

  /** As of the last checkpoint. */
  public Tally total() {
    return lanes.total();
  }

  /** Of the jobs that lie in the shard's own files, and not in kept segments. */
  public long copiedLiveBytes() {
    return copiedLiveBytes;
  }

  public long owedBytes() {
    return owedBytes;
  }

  /** The index now has the file as this copy of it is. */
  public void swept(SpillFile file, SpillFile copy, long nowMillis) {
    copiedLiveBytes += file.kept() == null ? copy.liveBytes() - file.liveBytes() : 0;
    owedBytes += copy.owedBytes() - file.owedBytes();
    file.swept(copy, nowMillis);
  }

  /** The next checkpoint must write its row. */
  public void markDirty(SpillFile file) {
    dirty.add(file);
  }

  /** Copies of the dirty files, by their originals, which are then clean. */
  public Map<SpillFile, SpillFile> takeDirty() {
    Map<SpillFile, SpillFile> copies = new LinkedHashMap<>();
    dirty.forEach(file -> copies.put(file, file.copy()));
    dirty.clear();
    finishedWithStatus = 0;
    return copies;
  }

  public long fileSum() {
    return fileSum;
  }

  public long fileBytes() {
    return fileBytes;
  }

  public List<JobRef> current(List<Rows.Stored> rows, ColdLanes.Names names) {
    List<JobRef> jobs = new ArrayList<>(rows.size());
    for (Rows.Stored row : rows) {
      JobRef job = current(row, names.of(row.slot().lane()));
      if (job != null) {
        jobs.add(job);
      }
    }
    return jobs;
  }

  /** The job as it stands now, given what the index said during a read; null if it is not cold. */
  public @Nullable JobRef current(Rows.Stored stored, @Nullable TypeName name) {
    Rows.Slot slot = stored.slot();
    SpillFile file = fileOf(slot.sequence());
    if (file == null) {
      return null;
    }
    JobRef newer = unflushed.isEmpty() ? null : unflushed.get(slot.sequence());
    if (newer != null) {
      return newer;
    }

    return new JobRef(
        slot.sequence(),
        slot.hash(),
        Objects.requireNonNull(name),
        slot.length(),
        slot.enqueuedAtMillis(),
        stored.status() == null && file.blocked().contains(file.bit(slot.sequence()))
            ? Status.justBlocked(slot.enqueuedAtMillis())
            : stored.status(),
        stored.file(),
        slot.offset(),
        slot.tenantIfAny(),
        file.inLine().contains(file.bit(slot.sequence())) ? true : null);
  }
}
