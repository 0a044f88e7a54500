package io.tidewater.consensus.wal;

import io.tidewater.platform.Background.Pool;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Platform;
import io.tidewater.platform.RunningTime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's write-ahead log. One write reaches the disk at a time, and the next takes whatever all
 * the stores gathered meanwhile. Under heavy load that one is laid out early, and waits its turn.
 */
public final class Wal {
  private static final Logger LOG = LoggerFactory.getLogger(Wal.class);
  private static final long BACKLOG_BYTES_MAX = 64 << 20;
  private static final long SLOW_WRITE_MILLIS = 250;
  private static final long FULL_DISK_RETRY_MILLIS = 100;

  private final Ring ring;
  private final NavigableMap<Integer, GroupStore> stores;
  private final Platform platform;
  private final RunningTime time;
  private final BatchWriter writer;
  private final SpaceWatch space;
  private final CacheUse cacheUse = new CacheUse();
  private final Stalls stalls = new Stalls();
  private final Strain strain;
  private final Batcher batcher;
  private final boolean foundDamage;

  /** Removed groups whose machines may still read or link their entries. */
  private final List<GroupStore> leaving = new ArrayList<>();

  private final List<Runnable> afterRemovals = new ArrayList<>();

  /** That of the last write, unless it failed. */
  private @Nullable Segment lastSegment;

  private long choresBegun;
  private long durableEnd;
  private long writtenEnd;
  private boolean mayHaveWork = true;
  private int writesUnderWay;
  private boolean oneAtATime;
  private boolean starved;
  private boolean retrying;
  private long backlogBytes;
  private long busySinceMillis;

  /** The part of the time since then that the loop's own lag explains. */
  private long loopLagMillis;

  private long lastWriteMillis;
  private long retryAtMillis;
  private long bytesUnderWay;

  /** Recovers the log. Blocking. */
  public Wal(Platform platform, RunningTime time, long bytesMax) throws IOException {
    this.platform = platform;
    this.time = time;
    strain = new Strain(platform.clock(), platform.background()::waitedForCoreNanos);
    ring = new Ring(platform.disk(), bytesMax);
    space = new SpaceWatch(platform, time, ring, this::changed);
    WalRecovery recovery = new WalRecovery(platform.disk(), ring.bytesMin());
    ring.adopt(recovery.segments(), recovery.unusedFiles());
    stores = recovery.stores();
    foundDamage = recovery.foundDamage();
    long incarnation = platform.random().nextLong();
    writer = new BatchWriter(platform.disk(), ring, incarnation, recovery.end());
    durableEnd = recovery.end();
    writtenEnd = durableEnd;
    batcher = new Batcher(ring, stores, time, platform.random(), durableEnd);
    release();
    if (recovery.foundDamage() && ring.freeSegments() <= 0) {
      dropTailsThatCannotMove(recovery);
    }
  }

  /** The group's store, which is new and empty if the log has none. */
  public GroupStore storeOf(int group) {
    return stores.computeIfAbsent(group, GroupStore::new);
  }

  public Set<Integer> groups() {
    return Collections.unmodifiableSet(stores.keySet());
  }

  /**
   * Before a group is opened: its machine must have a checkpoint at this index or later, or it has
   * fallen behind the log. Entries that the log itself has lost to damage do not count.
   */
  public long neededCheckpoint(int group) {
    GroupStore store = storeOf(group);
    return foundDamage ? Math.min(store.log().base(), store.checkpointed()) : store.log().base();
  }

  public long unappliedBytes() {
    long bytes = 0;
    for (GroupStore store : stores.values()) {
      bytes += store.log().bytesBetween(store.applied(), store.log().last());
    }
    return bytes;
  }

  public Ring ring() {
    return ring;
  }

  public void readBack(GroupStore store, long first, long bytesMax, Consumer<ReadBack> done) {
    platform.background().run(Pool.READ, new ReadBack(ring, store, first, bytesMax)::run, done);
  }

  public int entryBytesMax() {
    return batcher.entryBytesMax();
  }

  /**
   * Forgets a group. Its entries stay where they are until the returned action is run.
   *
   * @param recorded runs once no restart can bring the group back
   */
  public Runnable remove(int group, Runnable recorded) {
    GroupStore store = stores.remove(group);
    if (store != null) {
      leaving.add(store);
      batcher.remove(group);
      changed();
    }
    afterRemovals.add(recorded);
    tellIfRemoved();
    return () -> {
      if (store != null && leaving.remove(store)) {
        release();
      }
    };
  }

  private void tellIfRemoved() {
    while (!afterRemovals.isEmpty() && batcher.pendingRemovals() == 0) {
      afterRemovals.removeFirst().run();
    }
  }

  /** A store has something new to write. */
  public void changed() {
    mayHaveWork = true;
  }

  public void appended(int bytes) {
    backlogBytes += WalRecord.HEADER_BYTES + bytes;
    batcher.appended();
    mayHaveWork = true;
  }

  /** How many times over its usual bound the data that waits for the disk is. */
  public long backlogFactor() {
    return backlogBytes / Math.clamp(ring.capacityBytes() / 16, 1, BACKLOG_BYTES_MAX);
  }

  /** No entry is being written, or waits to be. */
  public boolean isIdle() {
    return !isBusy() && backlogBytes == 0;
  }

  /** It is writing, or has something to write and no room for it. */
  public boolean isBusy() {
    return writesUnderWay > 0 || starved;
  }

  /** How long the last write took, or the present one has taken if that is longer. */
  public long lagMillis() {
    return Math.max(lastWriteMillis, isBusy() ? diskMillis() : 0);
  }

  /**
   * A sample of how long a message waits for the loop. Word of a finished write waits as long,
   * which must not pass for a slow disk. See journal/room.md.
   */
  public void loopLagged(long millis) {
    loopLagMillis = Math.max(loopLagMillis, Math.min(millis, time.millis() - busySinceMillis));
  }

  private void startTiming() {
    busySinceMillis = time.millis();
    loopLagMillis = 0;
  }

  private long diskMillis() {
    return time.millis() - busySinceMillis - loopLagMillis;
  }

  /** How long the disk stalls, if it keeps doing so. */
  public @Nullable Long repeatedStallMillis() {
    return stalls.repeatedMillis(time.millis());
  }

  public Strain strain() {
    return strain;
  }

  /** Frees the segments that no store needs any longer. */
  public void release() {
    long oldest = durableEnd;
    for (GroupStore store : stores.values()) {
      oldest = Math.min(oldest, store.oldestPosition());
    }
    for (GroupStore store : leaving) {
      oldest = Math.min(oldest, store.oldestPosition());
    }
    ring.syncedThrough(durableEnd);
    ring.releaseBefore(oldest);
    mayHaveWork = true;
  }

  /** Sees to it that uncommitted entries do not pin what lies before a position. */
  public void vacate(long position) {
    batcher.vacate(position, starved);
    mayHaveWork = true;
  }

  public void tick() {
    space.tick(durableEnd);
  }

  public void flush() {
    if (writesUnderWay == 0) {
      deleteExcessFile();
    }
    beginChores();
    if (!mayHaveWork || time.millis() < retryAtMillis) {
      return;
    }
    if (writesUnderWay > 0) {
      if (!mayLayOutAhead()) {
        return;
      }
      stores.values().forEach(GroupStore::laterWriteBegins);
    }
    mayHaveWork = false;
    if (!batcher.hasWork()) {
      starved = false;
      ring.setStuck(false);
      return;
    }
    // A segment whose first write failed would be left with its last lap's header.
    Batch batch = batcher.next(Segment.sequenceOf(durableEnd) == Segment.sequenceOf(writtenEnd));
    boolean wasStarved = starved;
    starved = writesUnderWay == 0 && batch.records().isEmpty() && batcher.hasUnwritten();
    ring.setStuck(starved || retrying);
    if (!batch.records().isEmpty()) {
      write(batch);
    } else if (starved && !wasStarved) {
      LOG.debug("Entries wait for a checkpoint to free the write-ahead log");
      startTiming();
    }
  }

  /**
   * The disk would otherwise idle while word of its last write comes round. Whatever is unusual,
   * such as a shortage of room, goes one write at a time.
   */
  private boolean mayLayOutAhead() {
    return writesUnderWay == 1
        && !oneAtATime
        && backlogBytes - bytesUnderWay >= ring.segmentBytes() / 16
        && batcher.isRoutine();
  }

  /**
   * Damage may have taken the copies that freed the oldest segment, or the news of their commit.
   */
  private void dropTailsThatCannotMove(WalRecovery recovery) throws IOException {
    for (GroupStore store : stores.values()) {
      if (store.hasUncommittedBefore(ring.oldestPinnedEnd())) {
        recovery.keepCopyFor(Set.of(store.group()), List.of());
        long kept = Math.max(store.commit(), store.log().base());
        LOG.error("Group {} gives up its entries after {} to damage", store.group(), kept);
        store.loseEntriesAfter(kept);
      }
    }
    release();
  }

  private void deleteExcessFile() {
    SegmentFile file = ring.takeExcessFile();
    if (file != null) {
      LOG.info(
          "The write-ahead log shrinks to {} bytes, for the disk or the quota", ring.diskBytes());
      batcher.dropEntriesThatLeftTheRing();
      writesUnderWay++;
      oneAtATime = true;
      startTiming();
      ring.chores().unlinkDurably(file);
      doChores(Pool.WAL, () -> finished(0, false));
    }
  }

  private void beginChores() {
    if (choresBegun < ring.chores().count()) {
      doChores(Pool.WAL_FILES, () -> {});
    }
  }

  /** Those that find no room stay in line, for the next call or the writer. */
  private void doChores(Pool pool, Runnable then) {
    FileChores chores = ring.chores();
    long count = chores.count();
    choresBegun = count;
    platform
        .background()
        .run(
            pool,
            () -> {
              chores.finish(count);
              return count;
            },
            _ -> then.run(),
            failure -> {
              noteFull(failure);
              then.run();
            });
  }

  private void wroteTo(Segment segment) {
    if (lastSegment == null || lastSegment.sequence() != segment.sequence()) {
      if (lastSegment != null && lastSegment.file().size() < ring.segmentBytes()) {
        ring.chores().fillOut(lastSegment.file(), ring.segmentBytes());
      }
      ring.prepareNextFile();
      batcher.dropEntriesThatLeftTheRing();
    }
    lastSegment = segment;
  }

  private void write(Batch batch) {
    Segment target = batcher.segment();
    long previousEnd = writtenEnd;
    int removalCount = batcher.pendingRemovals();
    boolean uncached = cacheUse.bypasses(batch.recordBytes(), ring.readBytes(), time.millis());
    boolean onlyCopy = commitsAlone();
    if (writesUnderWay++ == 0) {
      startTiming();
    }
    bytesUnderWay += batch.recordBytes();
    writtenEnd = batch.end();
    long askedAtNanos = platform.clock().monotonicNanos();
    platform
        .background()
        .run(
            Pool.WAL,
            () -> {
              long end = writer.write(batch, target, previousEnd, uncached, onlyCopy);
              strain.wrote(askedAtNanos);
              return end;
            },
            end -> {
              batcher.removalsWritten(removalCount);
              durableEnd = end;
              batch.succeeded(writesUnderWay > 1);
              wroteTo(target);
              finished(batch.recordBytes(), false);
              tellIfRemoved();
            },
            failure -> {
              makeDo(failure, batch, ring.isWhole(target.file()));
              finished(batch.recordBytes(), true);
            });
  }

  private boolean commitsAlone() {
    int self = platform.self();
    for (GroupStore store : stores.values()) {
      if (store.log().membership().hasQuorum(node -> node == self)) {
        return true;
      }
    }
    return false;
  }

  private void finished(int bytes, boolean failed) {
    writesUnderWay--;
    oneAtATime = failed;
    retrying = failed;
    bytesUnderWay -= bytes;
    lastWriteMillis = diskMillis();
    startTiming();
    stalls.wrote(lastWriteMillis, time.millis());
    if (lastWriteMillis >= SLOW_WRITE_MILLIS) {
      LOG.info("A write to the log took {} ms", lastWriteMillis);
    }
    backlogBytes = 0;
    for (GroupStore store : stores.values()) {
      backlogBytes += store.log().bytesBetween(store.durable(), store.log().last());
    }
    release();
  }

  private void noteFull(IOException failure) {
    if (!(failure instanceof DiskFullException)) {
      throw new UncheckedIOException(failure);
    }
    space.ranOut();
  }

  private void makeDo(IOException failure, Batch batch, boolean inWholeFile) {
    noteFull(failure);
    lastSegment = null;
    retryAtMillis = inWholeFile ? time.millis() + FULL_DISK_RETRY_MILLIS : retryAtMillis;
    batcher.failed(batch, inWholeFile);
    batch.failed();
    writtenEnd = durableEnd;
  }
}
