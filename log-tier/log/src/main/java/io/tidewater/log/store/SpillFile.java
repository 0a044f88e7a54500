package io.tidewater.log.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The few bits of memory for each job of one spill file, which covers a range of sequence numbers.
 */
final class SpillFile {
  /** Bitmaps count from a file's first job, in ints. */
  static final long SPAN_MAX = 1L << 30;

  final long id;
  final long first;
  final long last;
  final long bytes;

  /** Set if no file was written, and the jobs lie where the log put them. */
  final Rows.@Nullable Kept kept;

  final RoaringBitmap live;
  final RoaringBitmap withStatus;
  final RoaringBitmap dead;
  final RoaringBitmap remembered;

  final RoaringBitmap expiring;

  /** It is not stored, so it starts as every job that waits or runs with a status. */
  final RoaringBitmap maybeLeased;

  /** Finished jobs that the index, and {@link #liveBytes}, still count. */
  final RoaringBitmap unswept = new RoaringBitmap();

  long liveBytes;

  /** What is left of {@link #bytes}, as far as {@link Trimmer} has found. */
  long sizeBytes;

  long liveBytesAtTrim;

  /** The blocks that {@link Trimmer} knows to be freed. A background task may hold on to it. */
  RoaringBitmap holes = new RoaringBitmap();

  /** No status here was set by a later log entry, so catch-up can pass over the file. */
  long statusIndex;

  long sweptAtMillis;

  /** How many of its jobs {@link SharedScan} has fetched singly since it last read them all. */
  int singleReads;

  SpillFile(Rows.File row, long nowMillis) {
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
    remembered = Bitmaps.fromBytes(row.remembered());
    expiring = row.expiring() == null ? new RoaringBitmap() : Bitmaps.fromBytes(row.expiring());
    maybeLeased = RoaringBitmap.andNot(withStatus, RoaringBitmap.or(dead, remembered));
    sweptAtMillis = nowMillis;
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
    remembered = original.remembered.clone();
    expiring = original.expiring.clone();
    maybeLeased = original.maybeLeased.clone();
    unswept.or(original.unswept);
  }

  static SpillFile empty(long id, long first, long last, long bytes, long nowMillis) {
    return empty(id, first, last, bytes, null, nowMillis);
  }

  static SpillFile empty(
      long id, long first, long last, long bytes, Rows.@Nullable Kept kept, long nowMillis) {
    byte[] none = Bitmaps.toBytes(new RoaringBitmap());
    return new SpillFile(
        new Rows.File(id, first, last, bytes, bytes, 0, none, none, none, none, null, kept),
        nowMillis);
  }

  /** For a background task to keep. */
  SpillFile copy() {
    return new SpillFile(this);
  }

  /** Of a spill file, or with a negative number of a kept segment. */
  static String name(int shard, long id) {
    return id < 0 ? KeptSegments.nameOf(-id) : Storage.SPILL_FOLDER + "/" + shard + "-" + id;
  }

  Rows.File toRow() {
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
        expiring.isEmpty() ? null : Bitmaps.toBytes(expiring),
        kept);
  }

  /** Looking costs a read of its slots, so it waits until an eighth of its jobs have gone. */
  boolean awaitsTrim() {
    return liveBytes < liveBytesAtTrim / 8 * 7;
  }

  int bit(long sequence) {
    return (int) (sequence - first);
  }

  void add(long sequence) {
    live.add(bit(sequence));
  }

  void finish(long sequence) {
    int bit = bit(sequence);
    if (unswept.isEmpty()) {
      // Runs suit a file that waits. With scattered holes they are larger than bits, and slower.
      live.removeRunCompression();
    }
    live.remove(bit);
    dead.remove(bit);
    remembered.remove(bit);
    expiring.remove(bit);
    maybeLeased.remove(bit);
    unswept.add(bit);
  }

  void setStatus(long sequence, Status status, long index) {
    Status.State state = status.state();
    int bit = bit(sequence);
    withStatus.add(bit);
    set(dead, bit, state == Status.State.DEAD);
    set(remembered, bit, state == Status.State.REMEMBERED);
    set(expiring, bit, status.hasOwnDeadline());
    set(maybeLeased, bit, state == Status.State.LEASED);
    statusIndex = Math.max(statusIndex, index);
  }

  /** Takes over the jobs of a file that this one replaces. */
  void absorb(SpillFile old) {
    long shift = old.first - first;
    live.or(RoaringBitmap.addOffset(old.live, shift));
    withStatus.or(RoaringBitmap.addOffset(old.withStatus, shift));
    dead.or(RoaringBitmap.addOffset(old.dead, shift));
    remembered.or(RoaringBitmap.addOffset(old.remembered, shift));
    expiring.or(RoaringBitmap.addOffset(old.expiring, shift));
    maybeLeased.or(RoaringBitmap.addOffset(old.maybeLeased, shift));
    unswept.or(RoaringBitmap.addOffset(old.unswept, shift));
    statusIndex = Math.max(statusIndex, old.statusIndex);
  }

  long[] sequencesOf(RoaringBitmap bits) {
    int[] members = bits.toArray();
    long[] sequences = new long[members.length];
    Arrays.setAll(sequences, i -> first + members[i]);
    return sequences;
  }

  private static void set(RoaringBitmap bitmap, int bit, boolean value) {
    if (value) {
      bitmap.add(bit);
    } else {
      bitmap.remove(bit);
    }
  }
}
