package io.tidewater.consensus.wal;

import io.tidewater.platform.Background.Pool;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Platform;
import io.tidewater.platform.RunningTime;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the ring whether the file system has room for it to grow. */
final class SpaceWatch {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceWatch.class);
  private static final long CHECK_EVERY_MILLIS = 1000;

  private final Platform platform;
  private final RunningTime time;
  private final Ring ring;
  private final Runnable checked;
  private long checkAtMillis;
  private long checkedAtEnd;

  SpaceWatch(Platform platform, RunningTime time, Ring ring, Runnable checked) {
    this.platform = platform;
    this.time = time;
    this.ring = ring;
    this.checked = checked;
  }

  void tick(long logEnd) {
    boolean mayGrow = ring.mayGrow() && logEnd != checkedAtEnd;
    if (ring.lacksReserve() && time.millis() >= checkAtMillis) {
      makeUpReserve();
    } else if ((ring.isDiskFull() || mayGrow) && time.millis() >= checkAtMillis) {
      checkedAtEnd = logEnd;
      checkAtMillis = time.millis() + CHECK_EVERY_MILLIS;
      platform.background().run(Pool.MAINTENANCE, platform.disk()::usableBytes, this::found);
    }
  }

  private void makeUpReserve() {
    checkAtMillis = Long.MAX_VALUE;
    SegmentFile file = ring.newFile();
    platform
        .background()
        .run(
            Pool.WAL,
            () -> ring.writeWhole(file),
            _ -> {
              checkAtMillis = time.millis();
              ring.addToReserve(file);
              checked.run();
            },
            failure -> {
              if (!(failure instanceof DiskFullException)) {
                throw new UncheckedIOException(failure);
              }
              checkAtMillis = time.millis() + CHECK_EVERY_MILLIS;
            });
  }

  void ranOut() {
    if (!ring.isDiskFull()) {
      LOG.warn("The disk is full, so the write-ahead log stays at {} bytes", ring.diskBytes());
    }
    ring.setDiskFull(true);
    checkAtMillis = Math.max(checkAtMillis, time.millis() + CHECK_EVERY_MILLIS);
  }

  /**
   * The ring never shrinks, so it must not grow into the room that jobs need when they leave it.
   */
  private void found(long usableBytes) {
    boolean tight =
        ring.mayGrow()
            ? usableBytes < 2 * ring.diskBytes()
            : ring.isDiskFull() && usableBytes < 4L * ring.segmentBytes();
    if (tight && !ring.isDiskFull()) {
      LOG.warn(
          "The disk is nearly full, so the write-ahead log stays at {} bytes", ring.diskBytes());
    }
    ring.setDiskFull(tight);
    checked.run();
  }
}
