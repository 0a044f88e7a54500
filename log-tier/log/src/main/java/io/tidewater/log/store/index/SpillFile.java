package io.tidewater.log.store.index;

import static io.tidewater.platform.Invariant.check;

import io.tidewater.log.store.entry.Status;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The few bits of memory for each job of one spill file, which covers a range of sequence numbers.
 */
public final class SpillFile {
  /** Bitmaps count from a file's first job, in ints. */
  public static final long SPAN_MAX = 1L << 30;

  public static final int HEADER_BYTES = 24;

  private final long id;
  private final long first;
  private final long last;
  private final long bytes;

  /** Set if no file was written, and the jobs lie where the log put them. */
  private final Rows.@Nullable Kept kept;

  private final RoaringBitmap live;
  private final RoaringBitmap withStatus;
  private final RoaringBitmap dead;
  private final RoaringBitmap salvaged;
  private final RoaringBitmap remembered;

  private final RoaringBitmap expiring;

  /** Those with an order key that {@linkplain Status#keepsPlace keep their places}. */
  private final RoaringBitmap inLine;

  /** One that is not also {@link #withStatus} is {@linkplain Status#justBlocked just blocked}. */
  private final RoaringBitmap blocked;

  /**
   * Those that were just blocked when spilled, and lie among their lanes' plain jobs all the same.
   * Their turns need no status. It is only added to, before any copy shares it.
   */
  private final RoaringBitmap asPlain;

  /** Those whose records are not in it. It never changes, so copies share it. */
  private final RoaringBitmap owed;

  /** It is not stored, so it starts as every job that waits or runs with a status. */
  private final RoaringBitmap maybeLeased;

  /**
   * The jobs that the index and {@link #liveBytes} count, if some of them have finished. Listing
   * the finished ones as they come would cost an insertion for each. It is replaced, never changed.
   */
  private @Nullable RoaringBitmap counted;

  private long liveBytes;

  /** Like {@link #liveBytes}, for the {@link #owed} jobs, which that leaves out. */
  private long owedBytes;

  /** What is left of {@link #bytes}, as far as {@code Trimmer} has found. */
  private long sizeBytes;

  private long liveBytesAtTrim;

  /** The blocks that {@code Trimmer} knows to be freed. A background task may hold on to it. */
  private RoaringBitmap holes = new RoaringBitmap();

  /** No status here was set by a later log entry, so catch-up can pass over the file. */
  private long statusIndex;

  /** The shard's history lacks the statuses that the file came with, up to this log entry. */
  private long historyIndex;

  private long sweptAtMillis;

  /** How many of its jobs {@code SharedScan} has fetched singly since it last read them all. */
  private int singleReads;

  /** See {@code UnreadableSpills}. */
  private boolean unreadable;

  public SpillFile(Rows.File row, long nowMillis) {
    id = row.id();
    first = row.first();
    last = row.last();
    bytes = row.bytes();
    kept = row.kept();
    sizeBytes = kept == null ? bytes : 0;
    liveBytesAtTrim = sizeBytes;
    liveBytes = row.liveBytes();
    statusIndex = row.statusIndex();
    live = Bitmaps.fromBytes(row.live());
    withStatus = Bitmaps.fromBytes(row.withStatus());
    withStatus.and(live);
    dead = Bitmaps.fromBytes(row.dead());
    salvaged = orEmpty(row.salvaged());
    remembered = Bitmaps.fromBytes(row.remembered());
    expiring = orEmpty(row.expiring());
    inLine = orEmpty(row.inLine());
    blocked = orEmpty(row.blocked());
    asPlain = orEmpty(row.asPlain());
    owed = orEmpty(row.owed() == null ? null : row.owed().jobs());
    owedBytes = row.owed() == null ? 0 : row.owed().liveBytes();
    maybeLeased = RoaringBitmap.andNot(withStatus, RoaringBitmap.or(dead, remembered, blocked));
    maybeLeased.or(ending());
    sweptAtMillis = nowMillis;
  }

  private static RoaringBitmap orEmpty(byte @Nullable [] stored) {
    return stored == null ? new RoaringBitmap() : Bitmaps.fromBytes(stored);
  }

  private static byte @Nullable [] unlessEmpty(RoaringBitmap jobs) {
    return jobs.isEmpty() ? null : Bitmaps.toBytes(jobs);
  }

  private SpillFile(SpillFile original) {
    id = original.id;
    first = original.first;
    last = original.last;
    bytes = original.bytes;
    kept = original.kept;
    liveBytes = original.liveBytes;
    statusIndex = original.statusIndex;
    live = original.live.clone();
    withStatus = original.withStatus.clone();
    dead = original.dead.clone();
    salvaged = original.salvaged.clone();
    remembered = original.remembered.clone();
    expiring = original.expiring.clone();
    inLine = original.inLine.clone();
    blocked = original.blocked.clone();
    asPlain = original.asPlain;
    owed = original.owed;
    owedBytes = original.owedBytes;
    maybeLeased = original.maybeLeased.clone();
    counted = original.counted;
  }

  public long id() {
    return id;
  }

  public long first() {
    return first;
  }

  public long last() {
    return last;
  }

  public long bytes() {
    return bytes;
  }

  public Rows.@Nullable Kept kept() {
    return kept;
  }

  public RoaringBitmap live() {
    return live;
  }

  /** No other record that is filed as remembered or dead has a deadline. */
  public RoaringBitmap ending() {
    return RoaringBitmap.or(
        RoaringBitmap.and(remembered, expiring), RoaringBitmap.and(dead, expiring));
  }

  public RoaringBitmap withStatus() {
    return withStatus;
  }

  public RoaringBitmap dead() {
    return dead;
  }

  public RoaringBitmap salvaged() {
    return salvaged;
  }

  public RoaringBitmap remembered() {
    return remembered;
  }

  public RoaringBitmap expiring() {
    return expiring;
  }

  public RoaringBitmap inLine() {
    return inLine;
  }

  public RoaringBitmap blocked() {
    return blocked;
  }

  public RoaringBitmap asPlain() {
    return asPlain;
  }

  public RoaringBitmap owed() {
    return owed;
  }

  public long owedBytes() {
    return owedBytes;
  }

  public RoaringBitmap maybeLeased() {
    return maybeLeased;
  }

  /** The jobs that the index still has, which include those that finished since the last sweep. */
  public RoaringBitmap counted() {
    return counted != null ? counted : live;
  }

  public RoaringBitmap unswept() {
    return RoaringBitmap.andNot(counted(), live);
  }

  public long liveBytes() {
    return liveBytes;
  }

  public long sizeBytes() {
    return sizeBytes;
  }

  public RoaringBitmap holes() {
    return holes;
  }

  public long statusIndex() {
    return statusIndex;
  }

  public long historyIndex() {
    return historyIndex;
  }

  public void beginHistory() {
    historyIndex = statusIndex;
  }

  /** Whether it must not be compacted, as a block with a job's only copy cannot be read. */
  public boolean isUnreadable() {
    return unreadable;
  }

  public void setUnreadable(boolean isUnreadable) {
    unreadable = isUnreadable;
  }

  public long sweptAtMillis() {
    return sweptAtMillis;
  }

  public int singleReads() {
    return singleReads;
  }

  /** Lies where this one does, and has no jobs yet. */
  public SpillFile emptied(long nowMillis) {
    return empty(id, first, last, bytes, kept, owedRow(), nowMillis);
  }

  public static SpillFile empty(
      long id,
      long first,
      long last,
      long bytes,
      Rows.@Nullable Kept kept,
      Rows.@Nullable Owed owed,
      long nowMillis) {
    byte[] none = Bitmaps.toBytes(new RoaringBitmap());
    return new SpillFile(
        new Rows.File(
            id, first, last, bytes, bytes, 0, none, none, none, none, null, kept, null, null, null,
            null, owed),
        nowMillis);
  }

  /** For a background task to keep. */
  public SpillFile copy() {
    return new SpillFile(this);
  }

  public Rows.File toRow() {
    return new Rows.File(
        id,
        first,
        last,
        bytes,
        liveBytes,
        statusIndex,
        Bitmaps.toBytes(live),
        Bitmaps.toBytes(withStatus),
        Bitmaps.toBytes(dead),
        Bitmaps.toBytes(remembered),
        unlessEmpty(expiring),
        kept,
        dead.isEmpty() ? null : Bitmaps.toBytes(salvaged),
        unlessEmpty(inLine),
        unlessEmpty(blocked),
        unlessEmpty(RoaringBitmap.and(asPlain, live)),
        owedRow());
  }

  private Rows.@Nullable Owed owedRow() {
    return owedBytes == 0 ? null : new Rows.Owed(Bitmaps.toBytes(owed), owedBytes);
  }

  /** Looking costs a read of its slots, so it waits until an eighth of its jobs have gone. */
  public boolean awaitsTrim() {
    return liveBytes < liveBytesAtTrim / 8 * 7;
  }

  public void beginTrim() {
    liveBytesAtTrim = liveBytes;
  }

  public void setHoles(RoaringBitmap blocks) {
    holes = blocks;
  }

  public void shrinkTo(long bytesLeft) {
    sizeBytes = bytesLeft;
  }

  /** On a copy, for a finished job that a checkpoint takes out of the index. */
  public void uncount(long sequence, int length) {
    if (owed.contains(bit(sequence))) {
      owedBytes -= length;
    } else {
      liveBytes -= length;
    }
    check(liveBytes >= 0 && owedBytes >= 0, "a job's bytes are uncounted once", this);
  }

  /** Follows the checkpoint that did so, whose copy this file may keep parts of. */
  public void swept(SpillFile copy, long nowMillis) {
    counted = copy.live.getCardinality() == live.getCardinality() ? null : copy.live;
    withStatus.and(copy.live);
    liveBytes = copy.liveBytes;
    owedBytes = copy.owedBytes;
    // A lease that is extended again and again is no sign that the file will empty.
    if (copy.counted != null) {
      markActive(nowMillis);
    }
  }

  public void markActive(long nowMillis) {
    sweptAtMillis = nowMillis;
  }

  public void countSingleRead() {
    singleReads++;
  }

  public void forgetSingleReads() {
    singleReads = 0;
  }

  public int bit(long sequence) {
    return (int) (sequence - first);
  }

  public void add(long sequence) {
    live.add(bit(sequence));
  }

  public void addJustBlocked(long sequence, long index) {
    blocked.add(bit(sequence));
    statusIndex = Math.max(statusIndex, index);
  }

  /** Whether its slot belongs among the plain ones. */
  public boolean isPlain(long sequence) {
    int bit = bit(sequence);
    return !withStatus.contains(bit) && (!blocked.contains(bit) || asPlain.contains(bit));
  }

  /** Whether its bit is all that keeps it from being a plain job. */
  public boolean isPlainButBlocked(long sequence) {
    return blocked.contains(bit(sequence)) && isPlain(sequence);
  }

  /** For such a job. */
  public void unblock(long sequence, long index) {
    blocked.removeRunCompression();
    blocked.remove(bit(sequence));
    statusIndex = Math.max(statusIndex, index);
  }

  public void finish(long sequence) {
    int bit = bit(sequence);
    if (counted == null) {
      // Runs suit a file that waits. With scattered holes they are larger than bits, and slower.
      live.removeRunCompression();
      inLine.removeRunCompression();
      counted = live.clone();
    }
    check(live.checkedRemove(bit), "a job finishes once", this);
    if (!inLine.isEmpty()) {
      inLine.remove(bit);
      blocked.remove(bit);
    }
    if (withStatus.contains(bit)) {
      blocked.remove(bit);
      dead.remove(bit);
      salvaged.remove(bit);
      remembered.remove(bit);
      expiring.remove(bit);
      maybeLeased.remove(bit);
    }
  }

  public void setStatus(long sequence, Status status, long index) {
    Status.Kind kind = status.kind();
    int bit = bit(sequence);
    withStatus.add(bit);
    set(dead, bit, kind == Status.Kind.DEAD);
    set(salvaged, bit, status.isSalvaged());
    set(remembered, bit, status.isNoJob());
    set(expiring, bit, status.hasOwnDeadline());
    blocked.removeRunCompression();
    set(blocked, bit, status.isBlocked());
    if (!status.keepsPlace()) {
      inLine.remove(bit);
    }
    set(maybeLeased, bit, kind == Status.Kind.LEASED || kind == Status.Kind.ENDING);
    statusIndex = Math.max(statusIndex, index);
  }

  /** Takes over the jobs of a file that this one replaces. */
  public void absorb(SpillFile old) {
    long shift = old.first - first;
    if (counted != null || old.counted != null) {
      counted = RoaringBitmap.or(counted(), RoaringBitmap.addOffset(old.counted(), shift));
    }
    live.or(RoaringBitmap.addOffset(old.live, shift));
    withStatus.or(RoaringBitmap.addOffset(old.withStatus, shift));
    dead.or(RoaringBitmap.addOffset(old.dead, shift));
    salvaged.or(RoaringBitmap.addOffset(old.salvaged, shift));
    remembered.or(RoaringBitmap.addOffset(old.remembered, shift));
    expiring.or(RoaringBitmap.addOffset(old.expiring, shift));
    inLine.or(RoaringBitmap.addOffset(old.inLine, shift));
    blocked.or(RoaringBitmap.addOffset(old.blocked, shift));
    asPlain.or(RoaringBitmap.addOffset(old.asPlain, shift));
    maybeLeased.or(RoaringBitmap.addOffset(old.maybeLeased, shift));
    statusIndex = Math.max(statusIndex, old.statusIndex);
  }

  public long[] sequencesOf(RoaringBitmap bits) {
    int[] members = bits.toArray();
    long[] sequences = new long[members.length];
    Arrays.setAll(sequences, i -> first + members[i]);
    return sequences;
  }

  @Override
  public String toString() {
    return "spill " + id + " of jobs " + first + " to " + last;
  }

  private static void set(RoaringBitmap bitmap, int bit, boolean value) {
    if (value) {
      bitmap.add(bit);
    } else {
      bitmap.remove(bit);
    }
  }
}
