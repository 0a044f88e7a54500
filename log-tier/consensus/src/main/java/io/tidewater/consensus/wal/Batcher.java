package io.tidewater.consensus.wal;

import io.tidewater.platform.RunningTime;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what the log's next batch holds, and where in the ring it goes. Each segment opens with
 * every store's hard state, so that only entries can pin an older one.
 */
final class Batcher {
  private static final Logger LOG = LoggerFactory.getLogger(Batcher.class);
  static final int BATCH_BYTES_MAX = 4 << 20;
  private static final long IDLE_MOVE_MILLIS = 250;

  /** Groups whose removal is not yet on disk. */
  private final List<Integer> removals = new ArrayList<>();

  private final Ring ring;
  private final NavigableMap<Integer, GroupStore> stores;
  private final RunningTime time;
  private final RandomGenerator random;
  private @Nullable Segment segment;
  private long nextPosition;
  private boolean segmentUsedUp;
  private long moveBefore;
  private boolean appendedSinceMove;
  private long movedAtMillis;
  private int firstServed = -1;

  Batcher(
      Ring ring,
      NavigableMap<Integer, GroupStore> stores,
      RunningTime time,
      RandomGenerator random,
      long logEnd) {
    this.ring = ring;
    this.stores = stores;
    this.time = time;
    this.random = random;
    segment = ring.newest();
    nextPosition = logEnd;
  }

  void remove(int group) {
    removals.add(group);
  }

  int pendingRemovals() {
    return removals.size();
  }

  void removalsWritten(int count) {
    removals.subList(0, count).clear();
  }

  /** The largest entry that fits in a batch beside the hard states that open a segment. */
  int entryBytesMax() {
    return Math.min(ring.segmentBytes(), BATCH_BYTES_MAX) / 4 * 3;
  }

  void appended() {
    appendedSinceMove = true;
  }

  /**
   * Copies forward the uncommitted entries before a position, unless that would free little.
   *
   * @param starved entries wait for room, and the others may commit only with them
   */
  void vacate(long position, boolean starved) {
    long uncommittedBytes = 0;
    for (GroupStore store : stores.values()) {
      uncommittedBytes += store.log().bytesBetween(store.commit(), store.durable());
    }
    long worthBytes = Math.max(ring.pinnedBytes() - ring.segmentBytes() * 3L / 2, 0);
    // Tails that pack badly would otherwise chase each other round an idle ring at full speed.
    boolean rested = time.millis() >= movedAtMillis + IDLE_MOVE_MILLIS;
    boolean due = uncommittedBytes <= worthBytes ? appendedSinceMove || rested : starved && rested;
    if (due && any(store -> store.hasUncommittedBefore(position))) {
      LOG.debug("Uncommitted entries are copied forward");
      moveBefore = position;
      appendedSinceMove = false;
      movedAtMillis = time.millis();
    }
  }

  boolean hasUnwritten() {
    return any(GroupStore::hasUnwritten);
  }

  boolean hasWork() {
    return !removals.isEmpty() || moveBefore != 0 || ring.freeSegments() <= 0 || hasUnwritten();
  }

  /** Nothing is being removed or moved, and room is no concern. */
  boolean isRoutine() {
    return removals.isEmpty()
        && moveBefore == 0
        && !ring.isDiskFull()
        && ring.freeSegments() > 2
        && segment != null
        && ring.isWhole(segment.file());
  }

  /** The segment of the last batch. */
  Segment segment() {
    return Objects.requireNonNull(segment);
  }

  /** It is empty if nothing fits. */
  Batch next(boolean mayLeaveSegment) {
    Batch batch =
        segmentUsedUp && mayLeaveSegment && mayAdvance() ? gatherInNewSegment() : gather();
    if (batch.records().isEmpty() && batch.overflowed() && mayLeaveSegment && mayAdvance()) {
      batch = gatherInNewSegment();
    }
    nextPosition = batch.records().isEmpty() ? nextPosition : batch.end();
    return batch;
  }

  /** A whole file is tried again at the same place, and any other is given up. */
  void failed(Batch batch, boolean inWholeFile) {
    if (Segment.sequenceOf(batch.position()) == Segment.sequenceOf(nextPosition)) {
      nextPosition = Math.min(nextPosition, batch.position());
    }
    segment = inWholeFile ? segment : null;
  }

  /**
   * The last free segment takes no proposals, and first takes all that is uncommitted in the oldest
   * pinned one. A full ring thus waits only for checkpoints, and never for a commit that needs
   * room.
   */
  private boolean mayAdvance() {
    if (ring.freeSegments() != 1) {
      return ring.freeSegments() > 1;
    }
    long oldestEnd = ring.oldestPinnedEnd();
    boolean needed =
        !removals.isEmpty()
            || any(GroupStore::hasUnwrittenBesideProposals)
            || (moveBefore != 0 && any(store -> store.hasUncommittedBefore(oldestEnd)));
    return needed && !any(store -> store.firstUnloadedBefore(oldestEnd) != 0);
  }

  private boolean any(Predicate<GroupStore> test) {
    for (GroupStore store : stores.values()) {
      if (test.test(store)) {
        return true;
      }
    }
    return false;
  }

  private Batch gatherInNewSegment() {
    Segment started = ring.advance(random.nextLong());
    segment = started;
    nextPosition = Segment.startOf(started.sequence());
    dropEntriesThatLeftTheRing();
    return gather();
  }

  void dropEntriesThatLeftTheRing() {
    for (GroupStore store : stores.values()) {
      store.log().dropThrough(store.lastLyingBefore(ring.start(), 0, store.checkpointed()));
    }
  }

  private Batch gather() {
    int offset = Segment.offsetOf(nextPosition);
    int leftBytes = segment == null ? 0 : Math.max(0, ring.segmentBytes() - offset);
    Batch batch = new Batch(nextPosition, Math.min(leftBytes, BATCH_BYTES_MAX));
    if (batch.addRemovals(removals)) {
      for (GroupStore store : stores.values()) {
        if (offset == 0 || store.hasUnwrittenHardState()) {
          batch.addHardState(store);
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
    for (GroupStore store : stores.tailMap(firstServed, true).values()) {
      batch.addEntries(store, withProposals);
    }
    for (GroupStore store : stores.headMap(firstServed, false).values()) {
      batch.addEntries(store, withProposals);
    }
  }
}
