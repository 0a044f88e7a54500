package io.tidewater.consensus.raft;

import io.tidewater.consensus.Room;

/**
 * How a replica is doing, as it tells its leader.
 *
 * @param accepting it has memory and disk for more entries
 * @param ready it could start leading without delay, and is willing to
 */
public record Health(Room room, long diskLagMillis, boolean accepting, boolean ready) {
  static final Health UNKNOWN = new Health(Room.RECLAIMING, 0, true, false);

  private static final long SLOW_DISK_MILLIS = 100;
  private static final int SLOW_DISK_FACTOR = 4;

  boolean hasMuchSlowerDiskThan(Health other) {
    return diskLagMillis >= SLOW_DISK_MILLIS + SLOW_DISK_FACTOR * other.diskLagMillis;
  }

  boolean isOutOfRoom() {
    return room.compareTo(Room.EXHAUSTED) >= 0;
  }
}
