package io.tidewater.protocol;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where a busy queue is dispatched. Shards and workers both find their seat by a hash, so a shard's
 * share of the workers is always where its jobs go.
 *
 * @param seats in order of their hashes: one for a narrow queue, and one a shard for a wide one
 * @param spread among how many dispatchers at most a worker divides its slots
 */
public record Seating(List<Seat> seats, int spread) {
  /** That of a quiet queue, which the map does not list. */
  public static final Seating NONE = new Seating(List.of(), 1);

  /** A worker gives each of its dispatchers at least so many slots, or else it uses only one. */
  public static final int SLOTS_A_DISPATCHER_MIN = 16;

  /**
   * Who dispatches the hashes from {@code firstHash} up to the next seat's. 0 stands for no node.
   *
   * @param standby where the jobs and the workers go, unasked, if the dispatcher fails
   * @param next the node to which the seat is being handed over. It has workers but no jobs yet
   * @param former the node from which it has just been. It starts the jobs that it still holds
   */
  public record Seat(long firstHash, int dispatcher, int standby, int next, int former) {
    public Seat(long firstHash, int dispatcher, int standby) {
      this(firstHash, dispatcher, standby, 0, 0);
    }

    /** The other side of a hand-over, if one is under way. */
    public int partner() {
      return next != 0 ? next : former;
    }
  }

  public boolean isWide() {
    return seats.size() > 1;
  }

  /** The index of the seat that has this hash, or 0 if there are no seats. */
  public int indexOf(long hash) {
    int found =
        Collections.binarySearch(
            seats, new Seat(hash, 0, 0), Comparator.comparingLong(Seat::firstHash));
    return Math.max(0, found >= 0 ? found : -found - 2);
  }

  /** Only the seats that differ from those before. One that has gone has no dispatcher. */
  public Seating changesSince(Seating before) {
    Map<Long, Seat> changes = new TreeMap<>();
    before.seats.forEach(seat -> changes.put(seat.firstHash(), new Seat(seat.firstHash(), 0, 0)));
    for (Seat seat : seats) {
      changes.put(seat.firstHash(), seat);
      if (!before.seats.isEmpty()
          && before.seats.get(before.indexOf(seat.firstHash())).equals(seat)) {
        changes.remove(seat.firstHash());
      }
    }
    return new Seating(List.copyOf(changes.values()), spread);
  }

  /** The reverse of {@link #changesSince}. */
  Seating after(Seating changes) {
    Map<Long, Seat> merged = new TreeMap<>();
    seats.forEach(seat -> merged.put(seat.firstHash(), seat));
    changes.seats.forEach(seat -> merged.put(seat.firstHash(), seat));
    merged.values().removeIf(seat -> seat.dispatcher() == 0);
    return new Seating(List.copyOf(merged.values()), changes.spread);
  }
}
