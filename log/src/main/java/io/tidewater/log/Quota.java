package io.tidewater.log;

import io.tidewater.consensus.Consensus;
import io.tidewater.consensus.Room;
import io.tidewater.log.store.Storage;
import io.tidewater.log.store.Usage;
import io.tidewater.platform.Background;
import io.tidewater.platform.Platform;
import java.io.IOException;
import java.util.function.Supplier;

/**
 * A node's disk and memory budget. A hot job counts against the disk at once, for its spill copy.
 */
final class Quota implements Storage.Space {
  private static final long MEASURE_EVERY_MILLIS = 250;
  private static final long FILE_SYSTEM_RESERVE_BYTES_MAX = 256L << 20;

  /** A cold job takes about 40 in the index, and up to 48 for its ID. */
  private static final long INDEX_BYTES_PER_JOB = 96;

  /** Room for statuses and small rows, until it is as large as the reserve. */
  private static final long SPARE_INDEX_BYTES_PER_JOB = 64;

  /**
   * Small files, such as the map, need room too, but can wait out a program that is still trying.
   */
  private static final int MEASURES_WITH_NO_ROOM_MAX = 12;

  private record Measured(long usableBytes, long indexBytes) {}

  private final Platform platform;
  private final Sizes sizes;
  private final Supplier<Usage> usage;
  private final Consensus consensus;
  private final Ballast ballast;
  private Measured measured;
  private long fileBytesAtMeasure = Long.MAX_VALUE;
  private long measureAtMillis = Long.MIN_VALUE;
  private Room room = Room.RECLAIMING;
  private long lastUsableBytes;
  private long measuresWithNoRoom;
  private long walBytesAtMeasure;
  private boolean pinched;
  private boolean roomWanted;
  private boolean full;
  private boolean hasMemory;
  private boolean worthCompacting;

  Quota(Platform platform, Sizes sizes, Supplier<Usage> usage, Consensus consensus)
      throws IOException {
    this.platform = platform;
    this.sizes = sizes;
    this.usage = usage;
    this.consensus = consensus;
    ballast = new Ballast(platform, ballastBytes());
    ballast.recover();
    measured = measure(platform);
    walBytesAtMeasure = consensus.walBytes();
    pinched = !ballast.isHeld() && !isPlenty(measured.usableBytes());
  }

  private static Measured measure(Platform platform) throws IOException {
    return new Measured(platform.disk().usableBytes(), platform.index().diskBytes());
  }

  void tick() {
    if (platform.clock().monotonicMillis() >= measureAtMillis) {
      measureAtMillis = Long.MAX_VALUE;
      long fileBytes = usage.get().fileBytes();
      long walBytes = consensus.walBytes();
      platform
          .background()
          .run(
              Background.Pool.READ,
              () -> measure(platform),
              result -> {
                measured = result;
                fileBytesAtMeasure = fileBytes;
                walBytesAtMeasure = walBytes;
                measureAtMillis = platform.clock().monotonicMillis() + MEASURE_EVERY_MILLIS;
                adjustBallast(result.usableBytes());
              });
    }
    update();
    consensus.limitWal(walLimitBytes());
  }

  /** Room for the index, and for the jobs of one segment of the write-ahead log. */
  private int ballastBytes() {
    return sizes.indexRoomBytes() + consensus.walSegmentBytes();
  }

  private boolean isPlenty(long usableBytes) {
    return usableBytes > 4L * sizes.indexRoomBytes();
  }

  /** Room that is given up while another program fills the disk would only go to that program. */
  private void adjustBallast(long usableBytes) {
    boolean filling = lastUsableBytes - usableBytes > sizes.indexRoomBytes() / 8;
    lastUsableBytes = usableBytes;
    measuresWithNoRoom = usableBytes < sizes.indexRoomBytes() / 8 ? measuresWithNoRoom + 1 : 0;
    if (isPlenty(usableBytes)) {
      pinched = false;
      if (!ballast.isHeld()) {
        ballast.take();
      }
    } else if ((roomWanted || measuresWithNoRoom >= MEASURES_WITH_NO_ROOM_MAX) && !filling) {
      pinched = true;
      if (ballast.isHeld()) {
        ballast.release();
      }
    }
    roomWanted = false;
  }

  /**
   * On a full disk the log pays for each spill with the segment that the spill frees. It pays one
   * ahead, as it would otherwise reuse that segment before the debt is measured.
   */
  private long walLimitBytes() {
    if (!pinched) {
      return Consensus.UNLIMITED;
    }
    Usage used = usage.get();
    long wantedBytes = ballastBytes() + consensus.walSegmentBytes() + used.writingBytes();
    long owedBytes = wantedBytes - usableBytes(used) - ballast.heldBytes();
    return walBytesAtMeasure - owedBytes;
  }

  void update() {
    Usage used = usage.get();
    long spareBytes = Math.min(used.jobs() * SPARE_INDEX_BYTES_PER_JOB, sizes.reserveBytes());
    // The index sheds deleted rows at its own pace, which the reserve covers up to a point.
    long indexBytes =
        Math.max(
            used.jobs() * INDEX_BYTES_PER_JOB + spareBytes,
            measured.indexBytes() - sizes.reserveBytes() / 4);
    long withinQuota =
        sizes.quotaBytes()
            - sizes.reserveBytes()
            - sizes.walBytes()
            - used.fileBytes()
            - indexBytes;
    long onFileSystem =
        usableBytes(used) - Math.min(sizes.reserveBytes() / 2, FILE_SYSTEM_RESERVE_BYTES_MAX);
    long freeBytes = Math.min(withinQuota, onFileSystem) - used.hotBytes();
    full = freeBytes <= 0;
    hasMemory =
        used.hotMemoryBytes() <= sizes.memoryBytes() && used.looseBytes() <= 2L * sizes.fileBytes();
    // Copying a whole file to free a sliver of it would stall enqueues for nothing.
    worthCompacting = used.garbageBytes() > used.fileBytes() / 50;
    boolean reclaimable =
        worthCompacting && used.garbageBytes() > -freeBytes && canWrite(sizes.fileBytes(), used);
    if (used.hotMemoryBytes() > 2 * sizes.memoryBytes() && !full) {
      room = Room.OVERRUN;
    } else if (full) {
      room = reclaimable ? Room.RECLAIMING : Room.EXHAUSTED;
    } else {
      room = hasMemory ? Room.AVAILABLE : Room.RECLAIMING;
    }
  }

  /** The ballast is spent, and its room is only for spills that free the log. */
  @Override
  public boolean isPinched() {
    return pinched;
  }

  boolean hasMemory() {
    return hasMemory;
  }

  Room room() {
    return room;
  }

  /** All but the write-ahead log. */
  long diskBytes() {
    Usage used = usage.get();
    return used.fileBytes() + used.writingBytes() + measured.indexBytes() + ballast.heldBytes();
  }

  @Override
  public boolean canWrite(long bytes) {
    Usage used = usage.get();
    return canWrite(used.writingBytes() + bytes, used);
  }

  /** Spills that followed the last measurement can take more than the ballast gives back. */
  private long usableBytes(Usage used) {
    return measured.usableBytes() - Math.max(0, used.fileBytes() - fileBytesAtMeasure);
  }

  private boolean canWrite(long bytes, Usage used) {
    // A catch-up can add more to the index between two measurements than its room holds.
    long indexBytes = Math.max(measured.indexBytes(), used.jobs() * INDEX_BYTES_PER_JOB);
    return bytes + sizes.indexRoomBytes() / (pinched ? 2 : 1) <= usableBytes(used)
        && bytes
                + used.fileBytes()
                + indexBytes
                + sizes.walBytes()
                + sizes.indexRoomBytes()
                + ballastBytes()
            <= sizes.quotaBytes();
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
    measured = new Measured(0, measured.indexBytes());
    wantRoom();
  }

  @Override
  public void wantRoom() {
    roomWanted = true;
  }
}
