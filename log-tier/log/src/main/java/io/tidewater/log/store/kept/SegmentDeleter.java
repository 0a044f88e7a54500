package io.tidewater.log.store.kept;

import io.tidewater.consensus.wal.WalSegments;
import io.tidewater.log.store.index.SpillNames;
import io.tidewater.platform.Background.Pool;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Platform;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets rid of the kept segments that hold no more jobs. The log takes as many as it can use. A disk
 * that discards what is freed does little else meanwhile, so the rest go a slice at a time, with
 * rests between, unless the room is needed.
 */
final class SegmentDeleter implements WalSegments.Emptied {
  /** Deleting gets one part in so many of the time. */
  private static final int PARTS = 8;

  private static final int SLICES = 8;

  /** Segments empty in groups, and the log takes them one by one. */
  private static final long OFFERED_MILLIS = 2_000;

  private static final class Emptied {
    final long segment;
    final long offeredUntilMillis;
    int bytes;

    Emptied(long segment, long offeredUntilMillis, int bytes) {
      this.segment = segment;
      this.offeredUntilMillis = offeredUntilMillis;
      this.bytes = bytes;
    }
  }

  private final Platform platform;
  private final WalSegments wal;
  private final NavigableMap<Long, Emptied> waiting = new TreeMap<>();
  private @Nullable Emptied begun;
  private long bytes;
  private long restUntilNanos = Long.MIN_VALUE;
  private boolean running;

  SegmentDeleter(Platform platform, WalSegments wal) {
    this.wal = wal;
    this.platform = platform;
  }

  void add(long segment, int segmentBytes) {
    long offeredUntilMillis = platform.clock().monotonicMillis() + OFFERED_MILLIS;
    waiting.put(segment, new Emptied(segment, offeredUntilMillis, segmentBytes));
    bytes += segmentBytes;
  }

  boolean has(long segment) {
    return waiting.containsKey(segment) || (begun != null && begun.segment == segment);
  }

  /** What is still on the disk. */
  long bytes() {
    return bytes;
  }

  /** The youngest is the likeliest to have its pages in the cache. */
  @Override
  public @Nullable String take() {
    for (Emptied file : waiting.descendingMap().values()) {
      if (!wal.has(file.segment)) {
        waiting.remove(file.segment);
        bytes -= file.bytes;
        return SpillNames.ofKept(file.segment);
      }
    }
    return null;
  }

  void tick(BooleanSupplier needsRoom) {
    if (running || (begun == null && waiting.isEmpty())) {
      return;
    }
    boolean hurried = needsRoom.getAsBoolean();
    begun = begun != null ? begun : choose(hurried);
    long startNanos = platform.clock().monotonicNanos();
    Emptied file = begun;
    if (file == null || (startNanos < restUntilNanos && !hurried)) {
      return;
    }
    running = true;
    String name = SpillNames.ofKept(file.segment);
    int keptBytes = hurried ? 0 : Math.max(0, file.bytes - wal.segmentBytes() / SLICES);
    platform
        .background()
        .run(
            Pool.MAINTENANCE,
            () -> cut(platform.disk(), name, keptBytes),
            leftBytes -> {
              running = false;
              bytes -= file.bytes - leftBytes;
              file.bytes = leftBytes;
              if (leftBytes == 0) {
                begun = null;
                wal.takeBack(file.segment);
              }
              restUntilNanos =
                  startNanos + PARTS * (platform.clock().monotonicNanos() - startNanos);
              tick(needsRoom);
            });
  }

  /** One that the log still has goes first, as that frees nothing and lets the log reuse it. */
  private @Nullable Emptied choose(boolean hurried) {
    if (wal.has(waiting.lastKey())) {
      return waiting.remove(waiting.lastKey());
    }
    Emptied oldest = waiting.firstEntry().getValue();
    return hurried || platform.clock().monotonicMillis() >= oldest.offeredUntilMillis
        ? waiting.remove(oldest.segment)
        : null;
  }

  /** Returns how much is left. */
  private static int cut(Disk disk, String name, int keptBytes) throws IOException {
    if (keptBytes > 0 && cutShort(disk, name, keptBytes)) {
      return keptBytes;
    }
    disk.delete(name);
    return 0;
  }

  private static boolean cutShort(Disk disk, String name, int keptBytes) throws IOException {
    try (DiskFile file = disk.open(name)) {
      if (file.size() <= keptBytes || disk.isLinked(name)) {
        return false;
      }
      // A power cut must not bring it back, cut short, as part of the log.
      disk.syncFolder(WalSegments.FOLDER);
      file.truncate(keptBytes);
      return true;
    } catch (DiskFullException _) {
      return false;
    }
  }
}
