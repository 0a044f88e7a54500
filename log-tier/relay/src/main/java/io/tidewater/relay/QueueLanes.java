package io.tidewater.relay;

import io.tidewater.platform.Invariant;
import io.tidewater.protocol.Seating;
import io.tidewater.protocol.TypeName;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One queue of one shard: its lanes, and which dispatcher they feed. It has no timer. */
final class QueueLanes {
  private final Lanes shard;
  private final Sessions sessions;
  private final String name;
  private final Map<TypeName, Lane> lanes = new LinkedHashMap<>(2);
  private final NavigableMap<TypeName, Lane> due = new TreeMap<>();
  private List<Integer> dispatchers;
  private Seating.@Nullable Seat seat;

  /** Whether the map has moved its seat to a dispatcher that it has yet to feed. */
  private boolean isSeatedAnew;

  private @Nullable Session target;
  private long targetRound;

  /** False while the target gets only fresh jobs, which no other dispatcher can be holding. */
  private boolean feedsAll;

  /** Whether it has looked for a target since the sessions last changed. */
  private boolean routed;

  private int inFlight;

  QueueLanes(Lanes shard, Sessions sessions, String name) {
    this.shard = shard;
    this.sessions = sessions;
    this.name = name;
    dispatchers = sessions.dispatchersOf(name);
    seat = sessions.seatOf(name);
  }

  Lane lane(TypeName which) {
    Lane lane = lanes.get(which);
    if (lane == null) {
      lane = shard.newLane(this, which);
      lanes.put(which, lane);
    }
    return lane;
  }

  @Nullable Lane existingLane(TypeName which) {
    return lanes.get(which);
  }

  Collection<Lane> lanes() {
    return lanes.values();
  }

  /** In order of type. */
  Collection<Lane> dueAfter(TypeName last) {
    return due.tailMap(last, false).values();
  }

  void setDue(Lane lane, boolean isDue) {
    var _ = isDue ? due.put(lane.name(), lane) : due.remove(lane.name());
  }

  void forget(Lane lane) {
    Invariant.check(lanes.remove(lane.name(), lane), "a lane is forgotten once", name);
    due.remove(lane.name());
  }

  /** Where fresh jobs go. Asking opens a session if there is none. */
  @Nullable Session target() {
    findTarget();
    return target != null && target.isInRound(targetRound) ? target : null;
  }

  void findTarget() {
    if (!routed) {
      route();
    }
  }

  /** Whether the session may have any of the queue's jobs. */
  boolean feeds(Session session) {
    return session.equals(target()) && feedsAll;
  }

  boolean feedsAnother(Session session) {
    Session to = target();
    return to != null && !to.equals(session);
  }

  boolean hasDueJobsFor(Session session) {
    return !due.isEmpty() && session.equals(target);
  }

  /** Whether the session's dispatcher has handed the seat over, but may start what it holds. */
  boolean letsDrain(Session session) {
    return seat != null && seat.former() == session.node();
  }

  void topologyChanged() {
    seat = sessions.seatOf(name);
    isSeatedAnew |= seat != null && dispatchers.indexOf(seat.dispatcher()) != 0;
    dispatchers = sessions.dispatchersOf(name);
  }

  /** Follows a change in the sessions. A queue with nothing to relay chooses when it next has. */
  void reroute() {
    routed = false;
    if (!due.isEmpty() || (target != null && target.isOpen())) {
      route();
    }
  }

  private void route() {
    routed = true;
    Session next = sessions.choose(dispatchers, target, isSeatedAnew);
    isSeatedAnew &= next == null || dispatchers.indexOf(next.node()) != 0;
    long round = next == null ? 0 : next.round();
    boolean all = next != null && !sessions.hasUnknownJobs();
    if (round != targetRound || all != feedsAll) {
      target = next;
      targetRound = round;
      feedsAll = all;
      // A dispatcher starts a round knowing nothing of the lanes.
      for (Lane lane : lanes.values()) {
        lane.setAnnounced(false);
        lane.setHeld(false);
      }
    }
  }

  void countInFlight(int change) {
    inFlight += change;
    Invariant.check(inFlight >= 0, "a job leaves its dispatcher once", name);
  }

  boolean isUnused() {
    return lanes.isEmpty() && inFlight == 0;
  }
}
