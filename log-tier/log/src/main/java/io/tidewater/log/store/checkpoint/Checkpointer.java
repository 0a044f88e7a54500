package io.tidewater.log.store.checkpoint;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.consensus.Group;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.cold.DueCounts;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.files.CheckpointPace;
import io.tidewater.log.store.files.ReadGate;
import io.tidewater.log.store.files.Space;
import io.tidewater.log.store.hot.HotJobs.HotJob;
import io.tidewater.log.store.hot.Spill;
import io.tidewater.log.store.ids.ColdIds;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.SlotTables;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.log.store.index.SpillNames;
import io.tidewater.log.store.lines.ColdLines;
import io.tidewater.log.store.resend.SqsCalls;
import io.tidewater.platform.Background.Pool;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Platform;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves a store's state to disk, one bounded step at a time: spills aged jobs, sweeps finished ones
 * out of the index, and rewrites sparse files. The log keeps being applied meanwhile.
 */
public final class Checkpointer {

  private static final long INTERVAL_MILLIS = 1_000;

  /** Each rewrites the counts of every type that changed, and nobody reads a follower's. */
  private static final long FOLLOWER_INTERVAL_MILLIS = 3_000;

  private static final long HURRIED_INTERVAL_MILLIS = 50;
  private static final long RETRY_MILLIS = 200;
  private static final int UNFLUSHED_MAX = 20_000;

  private final ShardStore store;
  private final Group group;
  private final LogFirst logFirst;
  private final Platform platform;
  private final ReadGate deletions;
  private final Trimmer trimmer;
  private final SpillChooser chooser;
  private final CheckpointPace pace;
  private final CountReaders countReaders;
  private long releasedIndex;
  private @Nullable Checkpoint toInstall;
  private boolean running;
  private boolean outOfSpace;
  private boolean failing;
  private boolean indexRefuses;
  private boolean statusesWanted;
  private long startedAtMillis;
  private long notBeforeMillis;
  private long routineAtMillis = Long.MIN_VALUE / 2;
  private boolean hurried;
  private @Nullable Runnable retry;
  private @Nullable Runnable afterStop;

  public Checkpointer(ShardStore store, Group group, LogFirst logFirst) {
    this.logFirst = logFirst;
    this.store = store;
    this.group = group;
    platform = store.storage().platform();
    deletions = new ReadGate(platform.background());
    trimmer = new Trimmer(store);
    chooser = new SpillChooser(store);
    pace = store.storage().pace();
    countReaders = new CountReaders(platform.clock());
    releasedIndex = store.checkpoint().index();
    store.storage().kept().watch(store.hot());
  }

  /** Frees the log through this index. */
  public void spillThrough(long logIndex) {
    chooser.wantThrough(logIndex);
  }

  /** Frees the memory of the jobs that are hot now, and of the statuses that the index lacks. */
  public void spillAll() {
    chooser.wantAll();
    statusesWanted = !store.cold().unflushed().isEmpty();
  }

  /** A peer's records wait in memory for their file to be written anew. */
  public void hurry() {
    hurried = true;
  }

  public CountReaders countReaders() {
    return countReaders;
  }

  /** The memory that {@link #spillAll} would free, if the disk had room. */
  public long heldBytes() {
    boolean spills = store.hot().lanes().total().jobs() > 0;
    return store.cold().unflushedMemoryBytes() + (spills ? store.hot().memoryBytes() : 0);
  }

  /** The part of that which the disk has room for. */
  public long freeableBytes() {
    return outOfSpace ? store.cold().unflushedMemoryBytes() : heldBytes();
  }

  /** The last attempt at a checkpoint could not be written. */
  public boolean isFailing() {
    return failing;
  }

  /**
   * More statuses should wait, since a checkpoint that cannot fit would be tried for ever. Once the
   * index refuses even a small one, waiting would only stop the jobs that can still finish.
   */
  public boolean isBehindOnStatuses() {
    return store.fillsAWrite() && !indexRefuses;
  }

  /** Makes a peer's state durable, then moves the log to its place. Null calls that off. */
  public void install(@Nullable Checkpoint place) {
    toInstall = place;
  }

  public boolean isInstalling() {
    return toInstall != null;
  }

  /** Jobs should be spilled, and there is no room for them. */
  public boolean isOutOfSpace() {
    return outOfSpace;
  }

  /** Runs the action once nothing more is being read or written. */
  public void stop(Runnable action) {
    afterStop = action;
    trimmer.stop();
    store.storage().kept().unwatch(store.hot());
    if (!running || retry != null) {
      whenQuiet(action);
    }
  }

  public void tick() {
    long now = store.nowMillis();
    if (!running && store.cold().dirty().isEmpty()) {
      countReaders.countedAsOf(platform.clock().monotonicMillis());
    }
    countReaders.tick();
    Runnable again = now < notBeforeMillis ? null : retry;
    if (again != null) {
      retry = null;
      again.run();
    }
    if (running || afterStop != null || now < notBeforeMillis) {
      return;
    }
    if (store.hasHotPlaceholder()) {
      spillAll();
    }
    if (!pace.isResting()
        || chooser.isPressed()
        || statusesWanted
        || countReaders.areWaiting()
        || toInstall != null) {
      startIfDue(now);
    }
  }

  private void startIfDue(long now) {
    long startNanos = platform.clock().monotonicNanos();
    Space space = store.storage().space();
    Spill spill = chooser.choose(toInstall != null);
    long spillBytes = spill.bytesToCopy();
    outOfSpace = spillBytes > 0 && !chooser.fits(spill);
    if (outOfSpace) {
      spill = Spill.NONE;
      spillBytes = 0;
      notBeforeMillis = now + RETRY_MILLIS;
    }
    boolean routine =
        now >= routineAtMillis + intervalMillis()
            || store.cold().unflushed().size() >= UNFLUSHED_MAX
            || store.cold().unflushedMemoryBytes() >= store.storage().statusBytesPerWrite()
            || store.cold().unflushedErrorBytes() >= store.errorBytesPerWrite()
            || trimmer.trailsDrain();
    boolean wanted =
        !spill.isEmpty()
            || statusesWanted
            || countReaders.areWaiting()
            || store.fillsAWrite()
            || store.sqsCalls().wantsWrite()
            || store.strays().wantsStep()
            || toInstall != null
            || (store.lead() == null && store.durable().lead() != null)
            || chooser.throughIndex() > releasedIndex;
    if (!wanted && !routine) {
      return;
    }
    store.unreadableSpills().review();
    List<SpillFile> rewrite = routine ? Compaction.choose(store) : List.of();
    long rewriteBytes =
        rewrite.stream().mapToLong(file -> Compaction.bytesToWrite(store, file)).sum();
    if (rewriteBytes > 0 && !space.canWrite(spillBytes + rewriteBytes)) {
      rewrite = List.of();
      rewriteBytes = 0;
    }
    if (routine) {
      trimmer.start();
      routineAtMillis = now;
      hurried = !rewrite.isEmpty() || space.isFull();
    }
    SlotTables.Step slots = store.index().slots().nextStep();
    ColdIds.Step ids = store.ids().nextStep();
    ColdLines.Step lines = store.lines().nextStep();
    DueCounts.Step due = store.due().nextStep();
    SqsCalls.Step sqsCalls = store.sqsCalls().nextStep();
    if (wanted
        || !rewrite.isEmpty()
        || !store.cold().dirty().isEmpty()
        || store.cold().lanes().wantsStep()
        || store.strays().hasNeedlessCut()
        || !slots.isEmpty()
        || !ids.isEmpty()
        || !lines.isEmpty()
        || !due.isEmpty()
        || !sqsCalls.isEmpty()) {
      store.setWritingBytes(spillBytes + rewriteBytes);
      start(spill, rewrite, slots, ids, lines, due, sqsCalls);
      pace.workedSince(startNanos);
    }
  }

  private long intervalMillis() {
    if (hurried) {
      return HURRIED_INTERVAL_MILLIS;
    }
    boolean watched = store.listener() != null || store.storage().space().isShort();
    return watched ? INTERVAL_MILLIS : FOLLOWER_INTERVAL_MILLIS;
  }

  private void start(
      Spill spill,
      List<SpillFile> rewrite,
      SlotTables.Step slots,
      ColdIds.Step ids,
      ColdLines.Step lines,
      DueCounts.Step due,
      SqsCalls.Step sqsCalls) {
    HotJob staysHot = store.hot().firstFrom(spill.isEmpty() ? 0 : spill.lastSequence() + 1);
    Checkpoint installing = staysHot == null ? toInstall : null;
    long beforeHot = staysHot == null ? Long.MAX_VALUE : staysHot.addedIndex() - 1;
    Checkpoint place =
        installing != null
            ? installing
            : group.checkpointAt(Math.min(beforeHot, group.storedIndex()));
    Changes notes = Changes.ofNotes(store.notesToStore());
    Rows.Shard row =
        new Rows.Shard(
                Rows.FORMAT,
                place,
                staysHot == null ? store.nextSequence() : staysHot.ref().sequence(),
                store.durable().nextFile(),
                store.durable().nextLane(),
                store.range(),
                notes.holders(),
                notes.marks(),
                null,
                notes.outcomes(),
                notes.fences(),
                store.lead(),
                notes.notes())
            .withFileSum(store.cold().fileSum());
    rewrite.forEach(store.cold()::markDirty);
    List<CheckpointPlan.Touched> touched =
        store.cold().takeDirty().entrySet().stream()
            .map(file -> new CheckpointPlan.Touched(file.getKey(), file.getValue()))
            .toList();
    Rows.Kept kept = spill.kept();
    CheckpointPlan plan =
        new CheckpointPlan(
            row,
            spill,
            kept == null ? null : store.storage().kept().take(store.shard(), kept),
            List.copyOf(store.cold().unflushed().values()),
            touched,
            rewrite,
            slots,
            ids,
            lines,
            due,
            sqsCalls,
            group.voters().size() == 1,
            Compaction.mends(store, rewrite));
    CheckpointAdoption adoption = new CheckpointAdoption(store, plan);
    running = true;
    statusesWanted = false;
    startedAtMillis = platform.clock().monotonicMillis();
    platform
        .background()
        .run(
            Pool.MAINTENANCE,
            new CheckpointWriter(store, plan)::prepare,
            written ->
                store
                    .finished()
                    .afterWritten(() ->
                        logFirst.execute(() -> {
                          written.record(store.lead());
                          commit(written, () -> adopt(adoption, written, installing));
                        })),
            failure -> {
              if (failure instanceof CheckpointWriter.UnreadableJobsException unreadable) {
                store.unreadableSpills().keep(rewrite, unreadable.jobs());
              } else if (!(failure instanceof CheckpointWriter.CannotLinkException)) {
                noteFull(failure);
              }
              store.storage().kept().endCheckpoint(store.shard());
              touched.forEach(file -> store.cold().markDirty(file.file()));
              notBeforeMillis = store.nowMillis() + RETRY_MILLIS;
              end();
            });
  }

  /** A failed write may yet take effect, so the only safe way on is the same write again. */
  private void commit(CheckpointWriter written, Runnable done) {
    platform
        .background()
        .run(
            Pool.MAINTENANCE,
            () -> {
              platform.index().write(written.changes());
              written.plan().due().advance();
              return written;
            },
            _ -> {
              indexRefuses = false;
              written.plan().slots().publish();
              written.plan().ids().publish();
              written.plan().lines().publish();
              store.gate().afterReadsInFlight(done);
            },
            failure -> {
              noteFull(failure);
              notBeforeMillis = store.nowMillis() + RETRY_MILLIS;
              indexRefuses = true;
              retry = () -> commit(written, done);
              if (afterStop != null) {
                end();
              }
            });
  }

  /**
   * Reads that began before the index changed still count on memory; later ones, on the old files.
   */
  private void adopt(
      CheckpointAdoption adoption, CheckpointWriter written, @Nullable Checkpoint installing) {
    long startNanos = platform.clock().monotonicNanos();
    failing = false;
    adoption.adopt(written);
    countReaders.countedAsOf(startedAtMillis);
    pace.workedSince(startNanos);
    store.storage().kept().endCheckpoint(store.shard());
    trimmer.start();
    long droppedBytes = written.dropped().stream().mapToLong(file -> file.sizeBytes()).sum();
    store.setWritingBytes(0);
    store.countDeleting(droppedBytes);
    Runnable cleanUp =
        () -> {
          adoption.forgetLooseRecords();
          store.cold().lanes().trim();
          release(written.shardRow().checkpoint(), installing);
          written.dropped().forEach(store.storage().kept()::remove);
          if (written.dropped().stream().anyMatch(file -> file.kept() == null)) {
            delete(written.dropped(), droppedBytes);
          }
          end();
        };
    adoption.evictStatuses(0, () -> store.gate().afterReadsInFlight(cleanUp));
  }

  /** The next checkpoint does not wait for this. Stopping does, as for a read. */
  private void delete(List<SpillFile> files, long bytes) {
    deletions.run(
        Pool.MAINTENANCE,
        () -> {
          for (SpillFile file : files) {
            if (file.kept() == null) {
              platform.disk().delete(SpillNames.of(store.shard(), file.id()));
            }
          }
          return bytes;
        },
        freed -> store.countDeleting(-freed));
  }

  @SuppressWarnings("ReferenceEquality") // A later pass may end at the same place, with more jobs.
  private void release(Checkpoint place, @Nullable Checkpoint installing) {
    if (afterStop != null) {
      return;
    }
    if (installing == null) {
      releasedIndex = place.index();
      group.checkpointed(releasedIndex);
    } else if (installing == toInstall) {
      toInstall = null;
      releasedIndex = place.index();
      group.install(place);
      // The log may have got there by itself meanwhile, and then ignores the installation.
      group.checkpointed(releasedIndex);
    }
  }

  private void end() {
    running = false;
    store.setWritingBytes(0);
    if (afterStop != null) {
      whenQuiet(afterStop);
    }
  }

  private void whenQuiet(Runnable action) {
    store.gate().whenIdle(() -> deletions.whenIdle(() -> store.finished().stop(action)));
  }

  private void noteFull(IOException failure) {
    if (!(failure instanceof DiskFullException)) {
      throw new UncheckedIOException(failure);
    }
    failing = true;
    store.storage().space().ranOut();
  }
}
