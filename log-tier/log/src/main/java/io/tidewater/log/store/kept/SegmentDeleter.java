package io.tidewater.log.store.kept;

import io.tidewater.consensus.wal.WalSegments;
import io.tidewater.log.store.index.SpillNames;
import io.tidewater.platform.Background.Pool;
import io.tidewater.platform.Platform;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;

/**
 * Deletes the kept segments that hold no more jobs. A disk that discards what is freed does little
 * else meanwhile, and a drain frees a lot, so it rests between files unless the room is needed.
 */
final class SegmentDeleter {
  /** Deleting gets one part in so many of the time. */
  private static final int PARTS = 8;

  private final Platform platform;
  private final WalSegments wal;
  private final SequencedMap<Long, Integer> bytesBySegment = new LinkedHashMap<>();
  private long bytes;
  private long restUntilNanos = Long.MIN_VALUE;
  private boolean running;

  SegmentDeleter(Platform platform, WalSegments wal) {
    this.wal = wal;
    this.platform = platform;
  }

  void add(long segment, int segmentBytes) {
    bytesBySegment.put(segment, segmentBytes);
    bytes += segmentBytes;
  }

  boolean has(long segment) {
    return bytesBySegment.containsKey(segment);
  }

  /** What is still on the disk. */
  long bytes() {
    return bytes;
  }

  void tick(BooleanSupplier needsRoom) {
    long startNanos = platform.clock().monotonicNanos();
    Map.Entry<Long, Integer> next = bytesBySegment.firstEntry();
    if (running || next == null || (startNanos < restUntilNanos && !needsRoom.getAsBoolean())) {
      return;
    }
    running = true;
    platform
        .background()
        .run(
            Pool.MAINTENANCE,
            () -> {
              platform.disk().delete(SpillNames.ofKept(next.getKey()));
              return next.getKey();
            },
            segment -> {
              running = false;
              bytesBySegment.remove(segment);
              wal.takeBack(segment);
              bytes -= next.getValue();
              restUntilNanos =
                  startNanos + PARTS * (platform.clock().monotonicNanos() - startNanos);
              tick(needsRoom);
            });
  }
}
