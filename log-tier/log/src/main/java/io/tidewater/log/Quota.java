package io.tidewater.log;

import io.tidewater.consensus.Consensus;
import io.tidewater.consensus.Room;
import io.tidewater.consensus.SpaceAdmission;
import io.tidewater.log.ballast.Ballast;
import io.tidewater.log.ballast.StatusRoom;
import io.tidewater.log.salvage.Salvage;
import io.tidewater.log.store.Usage;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.files.Space;
import io.tidewater.platform.Background;
import io.tidewater.platform.Platform;
import java.io.IOException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A node's disk and memory budget. A hot job counts against the disk at once, for its spill copy.
 */
final class Quota implements Space, SpaceAdmission {
  private static final long MEASURE_EVERY_MILLIS = 250;
  private static final long FILE_SYSTEM_RESERVE_BYTES_MAX = 256L << 20;

  /** Follow-ups may take a quarter of the reserve, up to this, which the file system also keeps. */
  private static final long FOLLOW_UP_BYTES_MAX = 192L << 20;

  /** Enqueues wait so long for the log to give up a file, which something may be pinning. */
  private static final long YIELD_MILLIS = 3_000;

  /** A cold job takes about 40 in the index, and up to 48 for its ID. */
  private static final long INDEX_BYTES_PER_JOB = 96;

  /** Room for statuses to change, until it is as large as the reserve. */
  private static final long SPARE_INDEX_BYTES_PER_JOB = 64;

  /** The usable bytes include the ballast. */
  private record Measured(long usableBytes, long ballastBytes, long indexBytes) {}

  private final Platform platform;
  private final Sizes sizes;
  private final Supplier<Usage> usage;
  private final LongSupplier finishedBytes;
  private final Consensus consensus;
  private final Ballast ballast;
  private final StatusRoom statusRoom;
  private final Salvage salvage;
  private Measured measured;
  private long fileBytesAtMeasure = Long.MAX_VALUE;
  private long measureAtMillis = Long.MIN_VALUE;
  private Room room = Room.RECLAIMING;
  private long walBytesAtMeasure;
  private long setAsideBytesAtMeasure;
  private long statusBytes;

  /**
   * The records of finished jobs in the measured index. They make way for jobs, and count as room.
   */
  private long finishedBytesAtMeasure = -1;

  /** All that {@link Usage#statusBytes} has ever fallen, which the index may have gained. */
  private long flushedBytes;

  private long flushedBytesAtMeasure;
  private boolean pinched;

  /** Set-aside files have made the node full, so its log stays at its least until they are gone. */
  private boolean cramped;

  /** The node holds what a larger quota allowed, and has not yet drained to fit this one. */
  private boolean overdrawn;

  /** It has had room for jobs since it started, so its quota covers the spills of all it took. */
  private boolean hasFitted;

  /** Jobs have filled the file system, and the log gives them its files. */
  private boolean logYields;

  private long yieldsUntilMillis = Long.MIN_VALUE;
  private long ballastWantedBytes;
  private boolean measuring;
  private boolean levelling;
  private long freeBytes;

  /** Follow-ups' reserve begins here: at 0, or at the best that an overdrawn node has reached. */
  private long reserveFromBytes;

  private boolean full;
  private boolean hasMemory;
  private boolean overrun;
  private boolean worthCompacting;

  Quota(
      Platform platform,
      Sizes sizes,
      Supplier<Usage> usage,
      LongSupplier finishedBytes,
      Consensus consensus,
      Ballast ballast,
      Salvage salvage)
      throws IOException {
    this.platform = platform;
    this.sizes = sizes;
    this.usage = usage;
    this.finishedBytes = finishedBytes;
    this.consensus = consensus;
    this.ballast = ballast;
    this.salvage = salvage;
    measured = measure();
    walBytesAtMeasure = consensus.walBytes();
    setAsideBytesAtMeasure = salvage.diskBytes();
    statusRoom = new StatusRoom(sizes.indexRoomBytes() / 4, ballast.heldBytes() - ballastBytes());
    if (salvage.diskBytes() == 0) {
      ballast.want(ballastBytes() + statusRoom.wantedBytes());
    } else {
      // Nothing grows until the first tick has found what room there is.
      ballast.want(ballast.heldBytes());
      consensus.limitWal(walBytesAtMeasure);
    }
  }

  private Measured measure() throws IOException {
    return new Measured(ballast.roomBytes(), ballast.heldBytes(), platform.index().diskBytes());
  }

  void tick() {
    if (finishedBytesAtMeasure < 0) {
      // The first measurement came before the shards were read.
      finishedBytesAtMeasure = finishedBytes.getAsLong();
    }
    // A write that draws on the ballast has found the disk full.
    boolean stale = !pinched && ballast.heldBytes() < measured.ballastBytes();
    if (!measuring && (stale || platform.clock().monotonicMillis() >= measureAtMillis)) {
      measuring = true;
      long fileBytes = usage.get().fileBytes();
      long walBytes = consensus.walBytes();
      long flushedSoFar = flushedBytes;
      long setAsideBytes = salvage.diskBytes();
      long finishedBefore = finishedBytes.getAsLong();
      platform
          .background()
          .run(
              Background.Pool.READ,
              this::measure,
              result -> {
                measuring = false;
                measured = result;
                // What was deleted meanwhile may be in the free space, and must not count twice.
                fileBytesAtMeasure = Math.min(fileBytes, usage.get().fileBytes());
                walBytesAtMeasure = Math.min(walBytes, consensus.walBytes());
                flushedBytesAtMeasure = flushedSoFar;
                setAsideBytesAtMeasure = setAsideBytes;
                finishedBytesAtMeasure = Math.max(finishedBefore, finishedBytes.getAsLong());
                measureAtMillis = platform.clock().monotonicMillis() + MEASURE_EVERY_MILLIS;
                levelBallast();
              });
    }
    update();
    if (!logYields) {
      yieldsUntilMillis = platform.clock().monotonicMillis() + YIELD_MILLIS;
    }
    pinched = isPinched(usage.get());
    consensus.limitWal(walLimitBytes());
    sizeBallast(usage.get());
  }

  private void sizeBallast(Usage used) {
    long workingBytes =
        lendsBallast()
            ? bytesToSpillAll(used) + consensus.walSegmentBytes() + sizes.fileBytes()
            : 0;
    // A log that was written under a larger quota gives its files up only one by one.
    long oldLogBytes = Math.max(0, consensus.walBytes() - walRoomBytes());
    long spareBytes = leftBesideBallast(used) - used.writingBytes() - workingBytes - oldLogBytes;
    // An overdrawn node has to drain in order to fit, and on a full disk only the ballast lets it.
    ballastWantedBytes = overdrawn ? ballastBytes() : Math.clamp(spareBytes, 0, ballastBytes());
    // Statuses take none of the reserve. The index's room, free and as ballast, is part of that.
    long reservedBytes = sizes.reserveBytes() - 2L * sizes.indexRoomBytes() + used.hotBytes();
    statusRoom.follow(
        statusRoomBytes(used),
        overdrawn
            ? statusRoom.wantedBytes()
            : leftBesideBallast(used) - ballastBytes() - reservedBytes,
        ballast.heldBytes() - ballastBytes());
    ballast.want(ballastWantedBytes + statusRoom.wantedBytes());
  }

  /** What the index may gain beyond its last measurement, as jobs fail and finish. */
  private long statusRoomBytes(Usage used) {
    return Math.max(
        statusBytes + flushedBytes - flushedBytesAtMeasure,
        Math.min(used.jobs() * SPARE_INDEX_BYTES_PER_JOB, sizes.reserveBytes()));
  }

  /**
   * Set-aside files go as a new replica takes their jobs, for which it needs some room first. It
   * gets the ballast's only when its shard seems to need it, as that also pays for a new log.
   */
  private boolean lendsBallast() {
    return cramped && !salvage.expectsRoomSoon();
  }

  /**
   * Room for the index, and for all the jobs in the smallest write-ahead log. A larger log pays for
   * the rest of its jobs with its own files.
   */
  private int ballastBytes() {
    return sizes.indexRoomBytes() + consensus.walBytesMin();
  }

  private void levelBallast() {
    if (!levelling && !ballast.isLevel()) {
      levelling = true;
      platform
          .background()
          .run(
              Background.Pool.MAINTENANCE,
              () -> {
                ballast.level();
                return ballast;
              },
              _ -> levelling = false);
    }
  }

  /** It ends later than it begins, so that the file which the log gives up does not end it. */
  private boolean isPinched(Usage used) {
    long marginBytes = (pinched ? 3L : 1L) * consensus.walSegmentBytes();
    return usableBytes(used) - used.writingBytes() < ballastBytes() + marginBytes;
  }

  /** On a full disk the log makes good what spills take, with the segments that they free. */
  private long walLimitBytes() {
    if (cramped) {
      return consensus.walBytesMin();
    }
    if (!pinched) {
      return logYields ? walBytesAtMeasure + freeBytes - 1 : Consensus.UNLIMITED;
    }
    Usage used = usage.get();
    return walBytesAtMeasure - (ballastBytes() + used.writingBytes() - usableBytes(used));
  }

  void update() {
    Usage used = usage.get();
    flushedBytes += Math.max(0, statusBytes - used.statusBytes());
    statusBytes = used.statusBytes();
    long spareBytes = statusRoomBytes(used);
    // The index sheds deleted rows at its own pace, which the reserve covers up to a point.
    long usualBytes = usualIndexBytes(used);
    long swollenBytes =
        Math.max(
            0,
            measured.indexBytes() - finishedBytesAtMeasure - sizes.reserveBytes() / 4 - usualBytes);
    // An index that errors have swollen shrinks only if it has room for a copy of them.
    spareBytes += swollenBytes;
    long indexBytes = usualBytes + swollenBytes + spareBytes;
    long withinQuota =
        sizes.quotaBytes()
            - sizes.reserveBytes()
            - consensus.walBytesMin()
            - used.fileBytes()
            - salvage.diskBytes()
            - indexBytes;
    long marginBytes = Math.min(sizes.reserveBytes() / 3, FILE_SYSTEM_RESERVE_BYTES_MAX);
    long onFileSystem = usableBytes(used) - ballastBytes() - spareBytes - marginBytes;
    onFileSystem += Math.max(0, finishedBytesAtMeasure - sizes.finishedBytesMin());
    cramped |= Math.min(withinQuota - sizes.walBytes(), onFileSystem) <= used.hotBytes();
    cramped &= salvage.diskBytes() > 0;
    withinQuota -= walRoomBytes();
    if (salvage.isRunning()) {
      // A file's jobs are here twice until the last of them is saved.
      withinQuota += sizes.reserveBytes() - sizes.indexRoomBytes() - 2L * sizes.fileBytes();
    }
    freeBytes = Math.min(withinQuota, onFileSystem) - used.hotBytes() - used.owedBytes();
    full = freeBytes <= 0;
    hasFitted |= !full;
    // Where the margin has gone too, another program is filling the disk, and would get the files.
    logYields = full && withinQuota > used.hotBytes() && -freeBytes < marginBytes / 2;
    reserveFromBytes = overdrawn ? Math.max(reserveFromBytes, freeBytes) : freeBytes;
    overdrawn = full && salvage.diskBytes() == 0 && (overdrawn || holdsMoreThanAllowed(used));
    reserveFromBytes = overdrawn ? reserveFromBytes : 0;
    hasMemory =
        used.hotMemoryBytes() <= sizes.memoryBytes() && used.looseBytes() <= 2L * sizes.fileBytes();
    // Copying a whole file to free a sliver of it would stall enqueues for nothing.
    worthCompacting = used.garbageBytes() > used.fileBytes() / 50;
    boolean compacts = worthCompacting && sizes.fileBytes() <= writableBytes(used);
    // A compaction that has begun ends, however little it has left, and holds jobs twice meanwhile.
    boolean reclaimable = (compacts ? used.garbageBytes() : 0) + used.vacatingBytes() > -freeBytes;
    overrun = used.hotMemoryBytes() > 2 * sizes.memoryBytes();
    if (overrun && !full) {
      room = Room.OVERRUN;
    } else if (full) {
      boolean soon = reclaimable || releasedBytes() > -freeBytes || yieldingBytes() > -freeBytes;
      room = soon ? Room.RECLAIMING : Room.EXHAUSTED;
    } else {
      room = hasMemory ? Room.AVAILABLE : Room.RECLAIMING;
    }
  }

  /** The files that the log is about to give up for jobs. */
  private long yieldingBytes() {
    long excessBytes = walBytesAtMeasure - consensus.walBytesMin();
    return logYields && platform.clock().monotonicMillis() < yieldsUntilMillis
        ? excessBytes - excessBytes % consensus.walSegmentBytes()
        : 0;
  }

  private boolean holdsMoreThanAllowed(Usage used) {
    long unspilledBytes = hasFitted ? 0 : used.hotBytes();
    return consensus.walBytes() > sizes.walBytes()
        || leftOfQuota(used) + statusRoom.takenBytes() - unspilledBytes < -sizes.indexRoomBytes();
  }

  /** Set-aside files that are gone or going, but whose room has not been measured yet. */
  private long releasedBytes() {
    return setAsideBytesAtMeasure - (salvage.isDeletingAll() ? 0 : salvage.diskBytes());
  }

  /** The most that the write-ahead log may come to take. */
  private long walRoomBytes() {
    return cramped
        ? Math.min(sizes.walBytes(), consensus.walBytes() + consensus.walSegmentBytes())
        : sizes.walBytes();
  }

  /** Little but the ballast is left, and its room is only for spills that free the log. */
  @Override
  public boolean isPinched() {
    return pinched;
  }

  boolean hasMemory() {
    return hasMemory;
  }

  /** Memory is so far over its budget that the heap has little more to give. */
  boolean isOverrun() {
    return overrun;
  }

  /** For more jobs. Garbage counts once it is worth reclaiming, as enqueues then wait for it. */
  long roomBytes() {
    return room == Room.EXHAUSTED
        ? 0
        : Math.max(1, freeBytes + (worthCompacting ? usage.get().garbageBytes() : 0));
  }

  /** What jobs leave free, less enough for records to be gone before jobs want their room. */
  long finishedBytesMax() {
    long least = sizes.finishedBytesMin();
    return Math.clamp(
        least + freeBytes - sizes.reserveBytes() / 2,
        pinched ? 0 : least,
        sizes.finishedBytesMax());
  }

  Room room() {
    return room;
  }

  /** All but the write-ahead log. */
  long diskBytes() {
    Usage used = usage.get();
    return used.fileBytes()
        + used.writingBytes()
        + measured.indexBytes()
        + ballast.heldBytes()
        + salvage.diskBytes();
  }

  @Override
  public boolean canWrite(long bytes) {
    return bytes <= writableBytes();
  }

  @Override
  public long writableBytes() {
    Usage used = usage.get();
    // Only outcomes and compaction can bring an overdrawn node within its quota, and both write.
    return (overdrawn ? writableOnFileSystem(used) : writableBytes(used)) - used.writingBytes();
  }

  /** A kept file takes its room only when the log comes round to it, and needs a new one. */
  @Override
  public boolean canKeep(long bytes) {
    return !pinched
        && bytes < Math.min(freeBytes, writableBytes())
        && bytes + 2 * sizes.walBytes() + ballastBytes() < usableBytes(usage.get());
  }

  @Override
  public long indexWriteBytesMax() {
    return Math.max(sizes.indexRoomBytes(), measured.usableBytes() / 4);
  }

  @Override
  public boolean isShort() {
    return freeBytes < sizes.reserveBytes() / 2;
  }

  @Override
  public boolean canSpill(long bytes, boolean freesLog) {
    // A node that is overrun applies nothing more, so its log waits for this spill too.
    boolean logWaits = freesLog || overrun;
    if (overdrawn && logWaits) {
      // Only outcomes can bring the node within its quota, and they need the log.
      return canWrite(bytes);
    }
    if (overdrawn && bytes > leftOfQuota(usage.get()) - usage.get().writingBytes()) {
      return false;
    }
    if (pinched) {
      return canWrite(bytes + (logWaits ? 0 : consensus.walSegmentBytes()));
    }
    // Compaction has the first claim on the last room, since only it gives room back.
    // Where that room is too little for it, the claim would stop the log for good.
    boolean yields = needsCompaction() && (!logWaits || canWrite(sizes.fileBytes()));
    return canWrite(bytes + (yields ? sizes.fileBytes() : 0));
  }

  @Override
  public boolean needsSpace(byte[] proposal) {
    return JobRecords.anyIn(proposal);
  }

  /** Every job in the log could be spilled, if the log gave up all the files that it can. */
  @Override
  public boolean hasRoom() {
    if (!full) {
      return true;
    }
    Usage used = usage.get();
    return fileSystemTakesLog(used) && bytesToSpillAll(used) <= leftOfQuota(used);
  }

  @Override
  public double reserveUsed() {
    // An overdrawn node comes within its quota only by draining.
    if (!(overdrawn ? fileSystemTakesLog(usage.get()) : hasRoom())) {
      return Double.POSITIVE_INFINITY;
    }
    double reserveBytes = Math.min(sizes.reserveBytes() / 4, FOLLOW_UP_BYTES_MAX);
    return pinched ? 1 : Math.clamp((reserveFromBytes - freeBytes) / reserveBytes, 0, 1);
  }

  private boolean fileSystemTakesLog(Usage used) {
    long neededBytes = bytesToSpillAll(used);
    long fromLogBytes = walBytesAtMeasure - consensus.walBytesMin();
    // Jobs would have to be set aside too at the next damage, and only the ballast buys a new log.
    long keptBytes = salvage.expectsRoomSoon() ? ballastBytes() : sizes.indexRoomBytes();
    long indexGrowthBytes = Math.max(0, usualIndexBytes(used) - measured.indexBytes());
    return neededBytes + indexGrowthBytes + keptBytes <= usableBytes(used) + fromLogBytes;
  }

  private long bytesToSpillAll(Usage used) {
    return used.hotBytes() + consensus.unappliedBytes() + consensus.walSegmentBytes();
  }

  /** Spills that followed the last measurement can take all that it found. */
  private long usableBytes(Usage used) {
    return measured.usableBytes() - Math.max(0, used.fileBytes() - fileBytesAtMeasure);
  }

  private static long usualIndexBytes(Usage used) {
    return used.jobs() * INDEX_BYTES_PER_JOB + used.nameBytes();
  }

  private long leftOfQuota(Usage used) {
    return leftBesideBallast(used)
        - (lendsBallast()
            ? Math.max(ballast.heldBytes(), ballastWantedBytes + statusRoom.wantedBytes())
            : ballastBytes() + statusRoom.takenBytes());
  }

  private long leftBesideBallast(Usage used) {
    // A catch-up can add more to the index between two measurements than its room holds.
    long indexBytes = Math.max(measured.indexBytes(), usualIndexBytes(used));
    return sizes.quotaBytes()
        - used.fileBytes()
        - salvage.diskBytes()
        - indexBytes
        - walRoomBytes()
        - sizes.indexRoomBytes();
  }

  private long writableBytes(Usage used) {
    return Math.min(writableOnFileSystem(used), leftOfQuota(used));
  }

  private long writableOnFileSystem(Usage used) {
    return usableBytes(used) - (pinched ? sizes.indexRoomBytes() / 2 : ballastBytes());
  }

  @Override
  public boolean isFull() {
    return full;
  }

  @Override
  public boolean needsCompaction() {
    return full && worthCompacting;
  }

  @Override
  public void ranOut() {
    measured = new Measured(0, 0, measured.indexBytes());
  }
}
