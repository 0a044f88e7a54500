package io.tidewater.consensus;

import io.tidewater.platform.Background.Pool;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Platform;
import io.tidewater.platform.RunningTime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's write-ahead log. One write reaches the disk at a time, and the next takes whatever all
 * the stores gathered meanwhile. Under heavy load that one is laid out early, and waits its turn.
 * Each segment opens with every store's standing, so that only entries can pin an older one.
 */
final class Wal {
  private static final Logger LOG = LoggerFactory.getLogger(Wal.class);
  private static final int BATCH_BYTES_MAX = 4 << 20;
  private static final long BACKLOG_BYTES_MAX = 64 << 20;
  private static final long SLOW_WRITE_MILLIS = 250;
  private static final long FULL_DISK_RETRY_MILLIS = 100;

  private static final long IDLE_MOVE_MILLIS = 250;

  final Ring ring;
  final long lineage;
  final NavigableMap<Integer, Store> stores;
  private final Platform platform;
  private final RunningTime time;
  private final BatchWriter writer;
  private final SpaceWatch space;
  private final CacheUse cacheUse = new CacheUse();
  private final List<Integer> removals = new ArrayList<>();
  private @Nullable Segment segment;
  private long durableEnd;
  private long writtenEnd;
  private long nextPosition;
  private boolean segmentUsedUp;
  private boolean mayHaveWork = true;
  private int writesUnderWay;
  private boolean oneAtATime;
  private boolean starved;
  private long moveBefore;
  private boolean appendedSinceMove;
  private long movedAtMillis;
  private int firstServed = -1;
  private long backlogBytes;
  private long busySinceMillis;
  private long lastWriteMillis;
  private long retryAtMillis;
  private long bytesUnderWay;

  /** Recovers the log. Blocking. */
  Wal(Platform platform, RunningTime time, long bytesMax) throws IOException {
    this.platform = platform;
    this.time = time;
    ring = new Ring(platform.disk(), bytesMax);
    space = new SpaceWatch(platform, time, ring, this::changed);
    DiskFile bootFile = platform.disk().openBootFile();
    Recovery recovery = new Recovery(platform.disk(), BootProof.read(bootFile));
    ring.adopt(recovery.segments(), recovery.unusedFiles());
    stores = recovery.stores();
    lineage = recovery.provenLineage().orElseGet(() -> platform.random().nextLong() | 1);
    long life = platform.random().nextLong();
    writer =
        new BatchWriter(
            platform.disk(), bootFile, ring.segmentBytes, lineage, life, recovery.end());
    segment = ring.newest();
    durableEnd = recovery.end();
    writtenEnd = durableEnd;
    nextPosition = durableEnd;
    release();
    if (recovery.foundDamage() && ring.freeSegments() <= 0) {
      dropTailsThatCannotMove();
    }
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
    appendedSinceMove = true;
    mayHaveWork = true;
  }

  /** How many times over its usual bound the data that waits for the disk is. */
  long backlogFactor() {
    return backlogBytes / Math.min(BACKLOG_BYTES_MAX, ring.capacityBytes() / 16);
  }

  /** It is writing, or has something to write and no room for it. */
  boolean isBusy() {
    return writesUnderWay > 0 || starved;
  }

  /** How long the last write took, or the present one has taken if that is longer. */
  long lagMillis() {
    return Math.max(lastWriteMillis, isBusy() ? time.millis() - busySinceMillis : 0);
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

  /** Copies forward the uncommitted entries before a position, unless that would free nothing. */
  void vacate(long position) {
    long uncommittedBytes = 0;
    for (Store store : stores.values()) {
      uncommittedBytes += store.log.bytesBetween(store.commit, store.durable);
    }
    long worthBytes = Math.max(ring.pinnedBytes() - ring.segmentBytes * 3L / 2, 0);
    // Tails that pack badly would otherwise chase each other round an idle ring at the disk's
    // speed.
    boolean due = appendedSinceMove || time.millis() >= movedAtMillis + IDLE_MOVE_MILLIS;
    if (due
        && uncommittedBytes <= worthBytes
        && any(store -> store.hasUncommittedBefore(position))) {
      LOG.debug("Uncommitted entries are copied forward");
      moveBefore = position;
      appendedSinceMove = false;
      movedAtMillis = time.millis();
    }
    mayHaveWork = true;
  }

  void tick() {
    space.tick(durableEnd);
  }

  void flush() {
    if (writesUnderWay == 0) {
      deleteExcessFile();
    }
    if (!mayHaveWork || time.millis() < retryAtMillis) {
      return;
    }
    if (writesUnderWay > 0) {
      if (!mayLayOutAhead()) {
        return;
      }
      stores.values().forEach(Store::laterWriteBegins);
    }
    mayHaveWork = false;
    if (removals.isEmpty()
        && moveBefore == 0
        && ring.freeSegments() > 0
        && !any(Store::hasUnwritten)) {
      starved = false;
      return;
    }
    Batch batch = segmentUsedUp && mayAdvance() ? gatherInNewSegment() : gather();
    if (batch.records.isEmpty() && batch.overflowed() && mayAdvance()) {
      batch = gatherInNewSegment();
    }
    boolean wasStarved = starved;
    starved = writesUnderWay == 0 && batch.records.isEmpty() && any(Store::hasUnwritten);
    if (!batch.records.isEmpty()) {
      write(batch);
    } else if (starved && !wasStarved) {
      LOG.debug("Entries wait for a checkpoint to free the write-ahead log");
      busySinceMillis = time.millis();
    }
  }

  /**
   * The disk would otherwise idle while word of its last write comes round. Whatever is unusual,
   * such as a shortage of room, goes one write at a time.
   */
  private boolean mayLayOutAhead() {
    return writesUnderWay == 1
        && !oneAtATime
        && backlogBytes - bytesUnderWay >= ring.segmentBytes / 16
        && removals.isEmpty()
        && moveBefore == 0
        && !ring.isDiskFull()
        && ring.freeSegments() > 2
        && segment != null
        && ring.isWhole(segment.file());
  }

  /**
   * The last free segment takes no proposals, and first takes all that is uncommitted in the oldest
   * pinned one. A full ring thus waits only for checkpoints, and never for a commit that needs
   * room.
   */
  private boolean mayAdvance() {
    // A segment whose first write failed would be left with its last lap's header.
    if (writesUnderWay > 0 && Segment.sequenceOf(durableEnd) != Segment.sequenceOf(nextPosition)) {
      return false;
    }
    if (ring.freeSegments() != 1) {
      return ring.freeSegments() > 1;
    }
    long oldestEnd = ring.oldestPinnedEnd();
    boolean needed =
        !removals.isEmpty()
            || any(Store::hasUnwrittenBesideProposals)
            || (moveBefore != 0 && any(store -> store.hasUncommittedBefore(oldestEnd)));
    return needed && !any(store -> store.firstUnloadedBefore(oldestEnd) != 0);
  }

  /**
   * Damage may have taken the copies that freed the oldest segment, or the news of their commit.
   */
  private void dropTailsThatCannotMove() {
    for (Store store : stores.values()) {
      if (store.hasUncommittedBefore(ring.oldestPinnedEnd())) {
        long kept = Math.max(store.commit, store.log.base());
        LOG.error("Group {} gives up its entries after {} to damage", store.group, kept);
        store.truncateAfter(kept);
        store.checkpointed(Math.min(store.checkpointed, kept));
        store.save(store.standing().afterLoss());
      }
    }
    release();
  }

  private boolean any(Predicate<Store> test) {
    for (Store store : stores.values()) {
      if (test.test(store)) {
        return true;
      }
    }
    return false;
  }

  private Batch gatherInNewSegment() {
    Segment started = ring.advance(platform.random().nextLong());
    segment = started;
    nextPosition = Segment.startOf(started.sequence());
    dropEntriesThatLeftTheRing();
    return gather();
  }

  private void dropEntriesThatLeftTheRing() {
    for (Store store : stores.values()) {
      store.log.dropThrough(store.lastLyingBefore(ring.start(), 0, store.checkpointed));
    }
  }

  private void deleteExcessFile() {
    SegmentFile file = ring.takeExcessFile();
    if (file != null) {
      LOG.info("The disk is full, so the write-ahead log shrinks to {} bytes", ring.diskBytes());
      dropEntriesThatLeftTheRing();
      writesUnderWay++;
      oneAtATime = true;
      busySinceMillis = time.millis();
      platform.background().run(Pool.WAL, () -> writer.delete(file), _ -> finished(0, false));
    }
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
      addMoves(batch);
      addEntries(batch);
    }
    segmentUsedUp = batch.overflowed() && leftBytes < BATCH_BYTES_MAX;
    return batch;
  }

  private void addMoves(Batch batch) {
    long before = ring.freeSegments() > 0 ? moveBefore : ring.oldestPinnedEnd();
    if (before != 0 && Segment.sequenceOf(before) <= Segment.sequenceOf(nextPosition)) {
      stores.values().forEach(store -> batch.addMoves(store, before));
    }
    moveBefore = batch.overflowed() ? moveBefore : 0;
  }

  /** Groups take turns at going first, so that a busy one cannot keep another off the disk. */
  private void addEntries(Batch batch) {
    boolean withProposals = ring.freeSegments() > 0;
    Integer next = stores.higherKey(firstServed);
    firstServed = next == null ? -1 : next;
    for (Store store : stores.tailMap(firstServed, true).values()) {
      batch.addEntries(store, withProposals);
    }
    for (Store store : stores.headMap(firstServed, false).values()) {
      batch.addEntries(store, withProposals);
    }
  }

  private void write(Batch batch) {
    Segment target = Objects.requireNonNull(segment);
    List<SegmentFile> discarded = ring.takeDiscarded();
    long previousEnd = writtenEnd;
    int removalCount = removals.size();
    boolean uncached = cacheUse.bypasses(batch.recordBytes(), ring.readBytes(), time.millis());
    busySinceMillis = writesUnderWay++ == 0 ? time.millis() : busySinceMillis;
    bytesUnderWay += batch.recordBytes();
    writtenEnd = batch.position + BatchHeader.padded(batch.recordBytes());
    nextPosition = writtenEnd;
    platform
        .background()
        .run(
            Pool.WAL,
            () -> writer.write(batch, target, previousEnd, discarded, uncached),
            end -> {
              removals.subList(0, removalCount).clear();
              durableEnd = end;
              batch.succeeded(writesUnderWay > 1);
              finished(batch.recordBytes(), false);
            },
            failure -> {
              makeDo(failure, target);
              batch.failed();
              writtenEnd = durableEnd;
              if (target.sequence() == Segment.sequenceOf(nextPosition)) {
                nextPosition = Math.min(nextPosition, batch.position);
              }
              finished(batch.recordBytes(), true);
            });
  }

  private void finished(int bytes, boolean failed) {
    writesUnderWay--;
    oneAtATime = failed;
    bytesUnderWay -= bytes;
    lastWriteMillis = time.millis() - busySinceMillis;
    busySinceMillis = time.millis();
    if (lastWriteMillis >= SLOW_WRITE_MILLIS) {
      LOG.info("A write to the log took {} ms", lastWriteMillis);
    }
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
    space.ranOut();
    if (ring.isWhole(target.file())) {
      retryAtMillis = time.millis() + FULL_DISK_RETRY_MILLIS;
    } else {
      segment = null;
    }
  }
}
