package io.tidewater.consensus.raft;

import io.tidewater.consensus.Room;
import io.tidewater.consensus.wal.Stalls;
import io.tidewater.protocol.wire.Extension;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a replica is doing, as it tells its leader.
 *
 * @param accepting it has memory and disk for more entries
 * @param ready it could start leading without delay, and is willing to
 * @param stallMillis how long its disk stalls, if it keeps doing so
 * @param logBytesMin what a full disk would leave of its node's log
 * @param wholeThrough it has every payload up to this index; null if it lacks one
 * @param strained true if its disk is the limit, and it would put payloads off
 * @param reserveUsed see {@link io.tidewater.consensus.SpaceAdmission#reserveUsed}; null while it
 *     has room
 */
public record Health(
    Room room,
    long diskLagMillis,
    boolean accepting,
    boolean ready,
    @Extension(value = 600, advisory = true) @Nullable Long stallMillis,
    @Extension(value = 602, advisory = true) @Nullable Integer logBytesMin,
    @Extension(5300) @Nullable Long wholeThrough,
    @Extension(5301) @Nullable Boolean strained,
    @Extension(value = 7300, advisory = true) @Nullable Double reserveUsed) {
  static final Health UNKNOWN =
      new Health(Room.RECLAIMING, 0, true, false, null, null, 0L, null, null);

  private static final long SLOW_DISK_MILLIS = 100;
  private static final int SLOW_DISK_FACTOR = 4;

  boolean hasMuchSlowerDiskThan(Health other) {
    return diskLagMillis >= SLOW_DISK_MILLIS + SLOW_DISK_FACTOR * other.diskLagMillis;
  }

  /** Nodes that share a disk stall alike, and gain nothing by passing the lead around. */
  boolean stallsMuchMoreThan(Health other) {
    return stallsMuchLongerThan(Objects.requireNonNullElse(other.stallMillis, Stalls.MILLIS_MIN));
  }

  boolean stallsMuchLongerThan(long millis) {
    return stallMillis != null && stallMillis >= SLOW_DISK_FACTOR * millis;
  }

  boolean isStrained() {
    return strained != null;
  }

  boolean isOutOfRoom() {
    return room.compareTo(Room.EXHAUSTED) >= 0;
  }
}
