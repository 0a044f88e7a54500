package io.tidewater.log.store.hot;

import static io.tidewater.log.store.hot.HotPage.ADDED_INDEX;
import static io.tidewater.log.store.hot.HotPage.ENQUEUED_AT;
import static io.tidewater.log.store.hot.HotPage.HASH;
import static io.tidewater.log.store.hot.HotPage.LANE;
import static io.tidewater.log.store.hot.HotPage.LENGTH;
import static io.tidewater.log.store.hot.HotPage.SEQUENCE;
import static io.tidewater.log.store.hot.HotPage.WAL_POSITION;

import io.tidewater.consensus.wal.WalSegments;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.log.store.entry.Status;
import io.tidewater.platform.Census;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.TypeName;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that have not been spilled, in order of sequence number. A job with no status is no
 * object, so a backlog gives the garbage collector nothing to copy or trace.
 */
public final class HotJobs {
  private static final int STATUSES_SAMPLED = 1_024;
  private static final int BYTES_PER_STATUS = 200;

  /** For the front of its line, which any replica may come to need. */
  private static final int BYTES_PER_KEYED_JOB = 300;

  private static final int FEW_JOBS = 60_000;

  /** One job, copied out. */
  public record HotJob(JobRef ref, byte[] id, long addedIndex, long walPosition, long statusIndex) {
    static HotJob of(HotPage page, int row, TypeName name, int length, @Nullable Changed changed) {
      return new HotJob(
          page.ref(row, name, length, changed == null ? null : changed.status()),
          page.id(row),
          page.get(row, ADDED_INDEX),
          page.get(row, WAL_POSITION),
          changed == null ? 0 : changed.index());
    }
  }

  public record Changed(Status status, long index) {}

  private interface RowVisitor {
    boolean goesOn(HotPage page, int row);
  }

  /**
   * What a spill's file does not say about its jobs.
   *
   * @param changed those with a newer status than it has
   * @param withStatus those that still have the status that it has, if they were asked for
   */
  public record Spilled(LongArrayList finished, List<HotJob> changed, List<JobRef> withStatus) {}

  private final HotLanes lanes = new HotLanes();

  private final int rowsPerPage;
  private final List<HotPage> pages = new ArrayList<>();

  /** Of each page, so that a search touches none of them. */
  private final LongArrayList firsts = new LongArrayList();

  private final Long2ObjectHashMap<Changed> statuses = new Long2ObjectHashMap<>();
  private @Nullable HashChains byHash;
  private long lastOwnHash = Long.MAX_VALUE;
  private long errorBytes;
  private long salvagedCount;
  private long keyedCount;
  private long extraBytes;

  public HotJobs(int rowsPerPage) {
    this.rowsPerPage = rowsPerPage;
  }

  public HotLanes lanes() {
    return lanes;
  }

  public void add(
      long sequence,
      JobRecords.Description job,
      long hash,
      int length,
      long index,
      long walPosition) {
    JobRecords.Head head = job.head();
    if (pages.isEmpty() || pages.getLast().isFull()) {
      pages.add(new HotPage(sequence, rowsPerPage));
      firsts.addLong(sequence);
    }
    HotPage page = pages.getLast();
    extraBytes -= page.extraBytes();
    int row = page.append(sequence, head.id(), job.tenant());
    extraBytes += page.extraBytes();
    int lane = lanes.numberOf(head.queue(), head.type(), job.priority());

    page.set(row, HASH, hash);
    page.set(row, WAL_POSITION, walPosition);
    page.set(row, ADDED_INDEX, index);
    page.set(row, ENQUEUED_AT, head.enqueuedAtMillis());
    page.set(row, LANE, lane);
    page.set(row, LENGTH, length);
    if (OrderedId.isOne(head.id())) {
      page.markKeyed(row);
    }
    count(page, row, null, 1);
    Status delayed = Status.ifDelayed(head.enqueuedAtMillis(), head.dueAtMillis());
    if (delayed != null) {
      setStatus(sequence, delayed, 0);
    }
    if (byHash != null) {
      byHash.add(idKeyAt(page, row), sequence);
    }
  }

  /** The job must be here. */
  public void setStatus(long sequence, Status status, long index) {
    HotPage page = pages.get(pageOf(sequence));
    int row = page.rowOf(sequence);
    Changed before = statuses.get(sequence);
    count(page, row, before, -1);
    Changed after = new Changed(status, Math.max(index, before == null ? 0 : before.index()));
    statuses.put(sequence, after);
    page.markStatus(row);
    count(page, row, after, 1);
  }

  /** Returns whether the job is here, and had that position in the log. */
  public boolean move(long sequence, long from, long to) {
    int at = pageOf(sequence);
    int row = at < 0 ? -1 : pages.get(at).rowOf(sequence);
    if (row < 0 || pages.get(at).get(row, WAL_POSITION) != from) {
      return false;
    }
    pages.get(at).set(row, WAL_POSITION, to);
    return true;
  }

  /** Returns whether the job was here. */
  public boolean remove(long sequence) {
    int at = pageOf(sequence);
    int row = at < 0 ? -1 : pages.get(at).rowOf(sequence);
    if (row < 0) {
      return false;
    }
    HotPage page = pages.get(at);
    if (byHash != null) {
      byHash.remove(idKeyAt(page, row), sequence);
    }
    clear(page, row);
    if (page.live() == 0 && page.isFull()) {
      extraBytes -= pages.remove(at).extraBytes();
      firsts.removeAt(at);
    }
    return true;
  }

  /** Removes the jobs that have become cold. */
  public Spilled remove(Spill spill, boolean listsStatuses) {
    Spilled spilled = new Spilled(new LongArrayList(), new ArrayList<>(), new ArrayList<>());
    for (Spill.Part part : spill.parts()) {
      removeRows(part.page(), part.lengths(), spill, spilled, listsStatuses);
    }
    dropEmptyPages(spill.lastSequence());
    return spilled;
  }

  @SuppressWarnings("ReferenceEquality") // Each change is a new object.
  private void removeRows(
      HotPage page, int[] lengths, Spill spill, Spilled spilled, boolean listsStatuses) {
    for (int row = 0; row < lengths.length; row++) {
      if (lengths[row] == 0) {
        continue;
      }
      long sequence = page.get(row, SEQUENCE);
      if (page.get(row, LENGTH) == 0) {
        spilled.finished().addLong(sequence);
        continue;
      }
      if (page.hasStatus(row) && statuses.get(sequence) != spill.statusOf(sequence)) {
        spilled.changed().add(get(sequence));
      } else if (page.hasStatus(row) && listsStatuses) {
        spilled.withStatus().add(ref(page, row));
      }
      if (byHash != null) {
        byHash.removeLater(idKeyAt(page, row), sequence);
      }
      clear(page, row);
    }
  }

  private void dropEmptyPages(long throughSequence) {
    pages
        .subList(0, pageOf(throughSequence) + 1)
        .removeIf(page -> page.live() == 0 && page.isFull());
    firsts.clear();
    pages.forEach(page -> firsts.addLong(page.first()));
    extraBytes = pages.stream().mapToLong(HotPage::extraBytes).sum();
    // Once spilling has caught up with a burst, a new index is quick to make and far smaller.
    if (byHash != null && byHash.peakSize() > 4 * FEW_JOBS && lanes.total().jobs() <= FEW_JOBS) {
      indexIds(true);
    }
  }

  private void clear(HotPage page, int row) {
    count(page, row, page.hasStatus(row) ? statuses.remove(page.get(row, SEQUENCE)) : null, -1);
    page.remove(row);
  }

  private void count(HotPage page, int row, @Nullable Changed changed, int sign) {
    Status status = changed == null ? null : changed.status();
    lanes.count((int) page.get(row, LANE), status, (int) page.get(row, LENGTH), sign);
    countIfStray(page, row, status, sign);
    keyedCount += page.isKeyed(row) ? sign : 0;
    errorBytes += (long) sign * Status.errorBytesOf(status);
    salvagedCount += status != null && status.isSalvaged() ? sign : 0;
  }

  private void countIfStray(HotPage page, int row, @Nullable Status status, int sign) {
    if (page.get(row, HASH) > lastOwnHash) {
      salvagedCount -= status != null && status.isSalvaged() ? sign : 0;
      lanes.countStray((int) page.get(row, LANE), status, (int) page.get(row, LENGTH), sign);
    }
  }

  /** Jobs with higher hashes are strays. */
  public void ownThrough(long hash) {
    if (hash != lastOwnHash) {
      countStrays(-1);
      lastOwnHash = hash;
      countStrays(1);
    }
  }

  private void countStrays(int sign) {
    forEachRow((page, row) -> countIfStray(page, row, statusOf(page.get(row, SEQUENCE)), sign));
  }

  public boolean contains(long sequence) {
    int at = pageOf(sequence);
    return at >= 0 && pages.get(at).rowOf(sequence) >= 0;
  }

  public @Nullable JobRef ref(long sequence) {
    int at = pageOf(sequence);
    int row = at < 0 ? -1 : pages.get(at).rowOf(sequence);
    return row < 0 ? null : ref(pages.get(at), row);
  }

  private JobRef ref(HotPage page, int row) {
    Changed changed = page.hasStatus(row) ? statuses.get(page.get(row, SEQUENCE)) : null;
    return page.ref(
        row,
        nameAt(page, row),
        (int) page.get(row, LENGTH),
        changed == null ? null : changed.status());
  }

  private TypeName nameAt(HotPage page, int row) {
    return lanes.nameOf((int) page.get(row, LANE));
  }

  public @Nullable Status statusOf(long sequence) {
    Changed changed = statuses.get(sequence);
    return changed == null ? null : changed.status();
  }

  /** The due time that a job's own record gives it is no change. */
  public boolean hasChangedSince(long logIndex, long sequence) {
    Changed changed = statuses.get(sequence);
    return changed != null && changed.index() > logIndex;
  }

  /** The job must be here. */
  public HotJob get(long sequence) {
    HotPage page = pages.get(pageOf(sequence));
    int row = page.rowOf(sequence);
    return HotJob.of(
        page, row, nameAt(page, row), (int) page.get(row, LENGTH), statuses.get(sequence));
  }

  /** The oldest jobs, for as long as they are aged and within the limits. */
  public Spill choose(Spill.Aged aged, Spill.Limits limits) {
    boolean[] any = {false};
    visitRowsFrom(
        0,
        (page, row) -> {
          any[0] = aged.includes(page, row);
          return false;
        });
    if (!any[0]) {
      return Spill.NONE;
    }
    Spill spill = new Spill(lanes.copyNames());
    for (HotPage page : pages) {
      if (!spill.addFrom(page, aged, limits, statuses)) {
        break;
      }
    }
    return spill;
  }

  public @Nullable HotJob firstFrom(long from) {
    List<HotJob> found = new ArrayList<>(1);
    forEachFrom(from, sequence -> !found.add(get(sequence)));
    return found.isEmpty() ? null : found.getFirst();
  }

  /** Visits the numbers from one on, in order, while the visitor returns true. */
  public void forEachFrom(long from, LongPredicate visitor) {
    visitRowsFrom(from, (page, row) -> visitor.test(page.get(row, SEQUENCE)));
  }

  /** The oldest segment of the log that has a hot job, or {@link Long#MAX_VALUE}. */
  public long firstSegment() {
    long[] first = {Long.MAX_VALUE};
    visitRowsFrom(
        0,
        (page, row) -> {
          long position = page.get(row, WAL_POSITION);
          first[0] = position < 0 ? first[0] : WalSegments.segmentOf(position);
          return position < 0;
        });
    return first[0];
  }

  /** Adds the jobs of each of a run of the log's segments to its cell in the two arrays. */
  public void countBySegment(long firstSegment, long[] bytes, long[] jobs) {
    for (HotPage page : pages) {
      if (!page.countBySegment(firstSegment, bytes, jobs)) {
        break;
      }
    }
  }

  private void visitRowsFrom(long from, RowVisitor visitor) {
    for (HotPage page : pages.subList(Math.max(0, pageOf(from)), pages.size())) {
      for (int row = 0; row < page.rows(); row++) {
        if (page.get(row, SEQUENCE) >= from
            && page.get(row, LENGTH) != 0
            && !visitor.goesOn(page, row)) {
          return;
        }
      }
    }
  }

  public void forEach(Consumer<JobRef> visitor) {
    forEachRow((page, row) -> visitor.accept(ref(page, row)));
  }

  /** Visits the jobs from a number on, in order, while the visitor returns true. */
  public void forEachWhile(long from, Predicate<JobRef> visitor) {
    visitRowsFrom(from, (page, row) -> visitor.test(ref(page, row)));
  }

  /** A new leader does this twice while enqueues wait, so it looks nothing up. */
  private void forEachRow(ObjIntConsumer<HotPage> visitor) {
    visitRowsFrom(
        0,
        (page, row) -> {
          visitor.accept(page, row);
          return true;
        });
  }

  /** Only a leader looks jobs up by ID, so only a leader pays for the index. */
  public void indexIds(boolean indexed) {
    HashChains chains =
        indexed ? new HashChains(pages.stream().mapToInt(page -> page.live()).sum()) : null;
    if (chains != null) {
      forEachRow((page, row) -> chains.add(idKeyAt(page, row), page.get(row, SEQUENCE)));
    }
    byHash = chains;
  }

  private long idKeyAt(HotPage page, int row) {
    return ScopedId.keyOf(lanes.queueOf((int) page.get(row, LANE)), ownHashAt(page, row));
  }

  private static long ownHashAt(HotPage page, int row) {
    long hash = page.get(row, HASH);
    return page.isKeyed(row) ? ScopedId.ownHashOf(page.id(row), hash) : hash;
  }

  /** The caller may keep and change the set. */
  public Set<String> queues() {
    Set<String> queues = new LinkedHashSet<>();
    lanes.forEach((name, _) -> queues.add(name.queue()));
    return queues;
  }

  public List<JobRef> withId(ScopedId id) {
    long[] sequences =
        byHash == null ? HashChains.NONE : byHash.get(ScopedId.keyOf(id.queue(), id.ownHash()));
    if (sequences.length == 0) {
      return List.of();
    }
    byte[] idBytes = id.id().getBytes(StandardCharsets.UTF_8);
    return Arrays.stream(sequences)
        .filter(this::contains)
        .mapToObj(this::get)
        .filter(
            job -> Arrays.equals(job.id(), idBytes) && job.ref().name().queue().equals(id.queue()))
        .map(HotJob::ref)
        .toList();
  }

  /** See {@link ScopedId#ofHash}. */
  public List<String> idsWithHashOf(ScopedId probe) {
    return Arrays.stream(
            byHash == null
                ? HashChains.NONE
                : byHash.get(ScopedId.keyOf(probe.queue(), probe.hash())))
        .filter(this::contains)
        .mapToObj(sequence -> new String(get(sequence).id(), StandardCharsets.UTF_8))
        .toList();
  }

  /** Visits the type of each job that waits with a status, and is due. */
  public void forEachDue(long nowMillis, Consumer<TypeName> visitor) {
    statuses.forEachLong(
        (sequence, changed) -> visitIfDue(sequence, changed.status(), nowMillis, visitor));
  }

  /** The same in bounded time: where many jobs have a status, a few stand for several each. */
  public void estimateDue(long nowMillis, ObjLongConsumer<TypeName> visitor) {
    int weight = Math.ceilDiv(statuses.size(), STATUSES_SAMPLED);
    var each = statuses.entrySet().iterator();
    for (int left = statuses.size(); left > 0; left -= weight) {
      Status status = each.next().getValue().status();
      int jobs = Math.min(weight, left);
      visitIfDue(each.getLongKey(), status, nowMillis, name -> visitor.accept(name, jobs));
    }
  }

  private void visitIfDue(
      long sequence, Status status, long nowMillis, Consumer<TypeName> visitor) {
    if (status.kind() == Status.Kind.WAITING && status.atMillis() <= nowMillis) {
      HotPage page = pages.get(pageOf(sequence));
      int row = page.rowOf(sequence);
      if (page.get(row, HASH) <= lastOwnHash) {
        visitor.accept(nameAt(page, row));
      }
    }
  }

  /** Without strays. */
  public void forEachBlocked(Consumer<JobRef> visitor) {
    if (lanes.total().blocked() > 0) {
      pages.forEach(page -> visitBlocked(page, visitor));
    }
  }

  /** The same, at the census's pace. */
  public void walkBlocked(Census census, Consumer<JobRef> visitor) {
    if (lanes.total().blocked() > 0) {
      census.walk(pages, page -> visitBlocked(page, visitor));
    }
  }

  private void visitBlocked(HotPage page, Consumer<JobRef> visitor) {
    for (int row = 0; row < page.rows(); row++) {
      if (page.isKeyed(row) && page.get(row, LENGTH) != 0 && page.get(row, HASH) <= lastOwnHash) {
        JobRef job = ref(page, row);
        if (job.isBlocked()) {
          visitor.accept(job);
        }
      }
    }
  }

  public long salvagedCount() {
    return salvagedCount;
  }

  public long keyedCount() {
    return keyedCount;
  }

  public long errorBytes() {
    return errorBytes;
  }

  public long memoryBytes() {
    long rows =
        pages.isEmpty() || (pages.size() == 1 && pages.getFirst().live() == 0)
            ? 0
            : (pages.size() - 1L) * rowsPerPage + pages.getLast().rows();
    return (rows == 0 ? 0 : rows * HotPage.BYTES_PER_ROW + extraBytes)
        + (long) statuses.size() * BYTES_PER_STATUS
        + keyedCount * BYTES_PER_KEYED_JOB
        + errorBytes
        + lanes.memoryBytes();
  }

  /** The last page that starts at or before the number, or -1. */
  private int pageOf(long sequence) {
    if (pages.isEmpty() || sequence < firsts.getLong(0)) {
      return -1;
    }
    int high = pages.size() - 1;
    // It is this one unless later pages have gone, or have gaps.
    long pagesBack = Math.ceilDiv(firsts.getLong(high) - sequence, rowsPerPage);
    int low = Math.clamp(high - pagesBack, 0, high);
    for (int probe = low + 1; low < high; probe = (low + high + 1) >> 1) {
      if (firsts.getLong(probe) <= sequence) {
        low = probe;
      } else {
        high = probe - 1;
      }
    }
    return low;
  }
}
