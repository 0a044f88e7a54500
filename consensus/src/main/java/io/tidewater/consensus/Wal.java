package io.tidewater.consensus;

import io.tidewater.platform.Background.Pool;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Platform;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's write-ahead log. One write is under way at a time, and the next takes whatever all the
 * stores gathered meanwhile. Each segment opens with every store's standing, so that only entries
 * can pin an older one.
 */
final class Wal {
  private static final Logger LOG = LoggerFactory.getLogger(Wal.class);
  private static final int BATCH_BYTES_MAX = 4 << 20;
  private static final long BACKLOG_BYTES_MAX = 64 << 20;
  private static final long FULL_DISK_RETRY_MILLIS = 100;
  private static final long FULL_DISK_CHECK_MILLIS = 1000;

  final Ring ring;
  final long lineage;
  final NavigableMap<Integer, Store> stores;
  private final Platform platform;
  private final RunningTime time;
  private final BatchWriter writer;
  private final List<Integer> removals = new ArrayList<>();
  private @Nullable Segment segment;
  private long durableEnd;
  private long nextPosition;
  private boolean segmentUsedUp;
  private boolean mayHaveWork = true;
  private boolean writing;
  private int lastServedFirst = -1;
  private long backlogBytes;
  private long writeStartedMillis;
  private long lastWriteMillis;
  private long retryAtMillis;
  private long spaceCheckAtMillis;

  /** Recovers the log. Blocking. */
  Wal(Platform platform, RunningTime time, long bytesMax) throws IOException {
    this.platform = platform;
    this.time = time;
    ring = new Ring(platform.disk(), bytesMax);
    DiskFile bootFile = platform.disk().openBootFile();
    Recovery recovery = new Recovery(platform.disk(), BootProof.read(bootFile));
    ring.adopt(recovery.segments(), recovery.unusedFiles());
    stores = recovery.stores();
    lineage = recovery.provenLineage().orElseGet(() -> platform.random().nextLong() | 1);
    long life = platform.random().nextLong();
    writer = new BatchWriter(platform.disk(), bootFile, ring.segmentBytes, lineage, life);
    segment = ring.newest();
    durableEnd = recovery.end();
    nextPosition = durableEnd;
    release();
  }

  /** The largest entry that fits in a batch beside the standings that open a segment. */
  int entryBytesMax() {
    return Math.min(ring.segmentBytes, BATCH_BYTES_MAX) / 4 * 3;
  }

  void remove(int group) {
    if (stores.remove(group) != null) {
      removals.add(group);
      changed();
      release();
    }
  }

  /** A store has something new to write. */
  void changed() {
    mayHaveWork = true;
  }

  void appended(int bytes) {
    backlogBytes += WalRecord.HEADER_BYTES + bytes;
    mayHaveWork = true;
  }

  /** How many times over its usual bound the data that waits for the disk is. */
  long backlogFactor() {
    return backlogBytes / Math.min(BACKLOG_BYTES_MAX, ring.capacityBytes() / 16);
  }

  boolean isWriting() {
    return writing;
  }

  /** How long the last write took, or the present one has taken if that is longer. */
  long lagMillis() {
    return Math.max(lastWriteMillis, writing ? time.millis() - writeStartedMillis : 0);
  }

  /** Frees the segments that no store needs any longer. */
  void release() {
    long oldest = durableEnd;
    for (Store store : stores.values()) {
      oldest = Math.min(oldest, store.oldestPosition());
    }
    ring.releaseBefore(oldest);
    mayHaveWork = true;
  }

  /** False if so much is uncommitted that copying it forward would free nothing. */
  boolean isWorthMoving() {
    long uncommittedBytes = 0;
    for (Store store : stores.values()) {
      uncommittedBytes += store.log.bytesBetween(store.commit, store.durable);
    }
    return uncommittedBytes <= Math.max(ring.pinnedBytes() - ring.segmentBytes * 3L / 2, 1 << 12);
  }

  void tick() {
    if (ring.isDiskFull() && time.millis() >= spaceCheckAtMillis) {
      spaceCheckAtMillis = time.millis() + FULL_DISK_CHECK_MILLIS;
      platform.background().run(Pool.MAINTENANCE, platform.disk()::usableBytes, this::spaceFound);
    }
  }

  void flush() {
    if (writing || !mayHaveWork || time.millis() < retryAtMillis) {
      return;
    }
    mayHaveWork = false;
    if (removals.isEmpty() && stores.values().stream().noneMatch(Store::hasUnwritten)) {
      return;
    }
    Batch batch = segmentUsedUp && mayAdvance() ? gatherInNewSegment() : gather();
    if (batch.records.isEmpty() && batch.overflowed() && mayAdvance()) {
      batch = gatherInNewSegment();
    }
    if (!batch.records.isEmpty()) {
      write(batch);
    }
  }

  /** The last free segment is kept for standings and moves, without which none is ever freed. */
  private boolean mayAdvance() {
    int free = ring.freeSegments();
    return free > 1 || (free == 1 && (!removals.isEmpty() || anyStoreNeedsTheReserve()));
  }

  private boolean anyStoreNeedsTheReserve() {
    for (Store store : stores.values()) {
      if (store.hasUnwrittenStanding()
          || store.moveBefore != 0
          || (store.written < store.log.last()
              && store.log.kindAt(store.written + 1) != Entry.Kind.PROPOSAL)) {
        return true;
      }
    }
    return false;
  }

  private Batch gatherInNewSegment() {
    Segment started = ring.advance(platform.random().nextLong());
    segment = started;
    nextPosition = Segment.startOf(started.sequence());
    for (Store store : stores.values()) {
      store.log.dropThrough(store.lastLyingBefore(ring.start(), 0, store.checkpointed));
    }
    return gather();
  }

  private Batch gather() {
    int offset = Segment.offsetOf(nextPosition);
    int leftBytes = segment == null ? 0 : Math.max(0, ring.segmentBytes - offset);
    Batch batch = new Batch(nextPosition, Math.min(leftBytes, BATCH_BYTES_MAX));
    if (batch.addRemovals(removals)) {
      for (Store store : stores.values()) {
        if (offset == 0 || store.hasUnwrittenStanding()) {
          batch.addStanding(store);
        }
      }
      // Groups take turns at going first, so that a busy one cannot keep another off the disk.
      Integer first = stores.higherKey(lastServedFirst);
      lastServedFirst = first == null ? -1 : first;
      stores.tailMap(lastServedFirst, true).values().forEach(store -> addEntries(batch, store));
      stores.headMap(lastServedFirst, false).values().forEach(store -> addEntries(batch, store));
    }
    segmentUsedUp = batch.overflowed() && leftBytes < BATCH_BYTES_MAX;
    return batch;
  }

  private void addEntries(Batch batch, Store store) {
    if (store.moveBefore != 0) {
      batch.addMoves(store);
    }
    batch.addEntries(store, ring.freeSegments() > 0);
  }

  private void write(Batch batch) {
    Segment target = Objects.requireNonNull(segment);
    List<SegmentFile> discarded = ring.takeDiscarded();
    long previousEnd = durableEnd;
    int removalCount = removals.size();
    writing = true;
    writeStartedMillis = time.millis();
    platform
        .background()
        .run(
            Pool.WAL,
            () -> writer.write(batch, target, previousEnd, discarded),
            end -> {
              removals.subList(0, removalCount).clear();
              durableEnd = end;
              nextPosition = end;
              batch.succeeded();
              finished();
            },
            failure -> {
              makeDo(failure, target);
              batch.failed();
              finished();
            });
  }

  private void finished() {
    writing = false;
    lastWriteMillis = time.millis() - writeStartedMillis;
    backlogBytes = 0;
    for (Store store : stores.values()) {
      backlogBytes += store.log.bytesBetween(store.durable, store.log.last());
    }
    release();
  }

  private void makeDo(IOException failure, Segment target) {
    if (!(failure instanceof DiskFullException)) {
      throw new UncheckedIOException(failure);
    }
    if (!ring.isDiskFull()) {
      LOG.warn("The disk is full, so the write-ahead log stays at {} bytes", ring.diskBytes());
    }
    ring.setDiskFull(true);
    spaceCheckAtMillis = time.millis() + FULL_DISK_CHECK_MILLIS;
    if (ring.isWhole(target.file())) {
      retryAtMillis = time.millis() + FULL_DISK_RETRY_MILLIS;
    } else {
      segment = null;
    }
  }

  private void spaceFound(long usableBytes) {
    if (usableBytes >= 4L * ring.segmentBytes) {
      ring.setDiskFull(false);
      mayHaveWork = true;
    }
  }
}
