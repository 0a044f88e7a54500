package io.tidewater.dispatch.state;

import io.tidewater.dispatch.limits.PriorityShares;
import io.tidewater.protocol.Priority;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The order among one type's records, which is that within a record: by priority, and then each
 * tenant in turn. A record that cannot start a job leaves the line, and keeps its turn.
 */
final class ClaimTurns {
  private static final class Place {
    long turn;

    /** In this turn. The common record has one for each of its tenants. */
    int starts;

    /** Null while it is not in line. */
    @Nullable Priority line;
  }

  private final Map<Claim, Place> places = new HashMap<>();
  private final List<TreeMap<Long, Claim>> lines =
      Priority.ALL.stream().map(_ -> new TreeMap<Long, Claim>()).toList();
  private final PriorityShares shares = new PriorityShares();
  private long lastTurn;

  int size() {
    return lines.stream().mapToInt(Map::size).sum();
  }

  void add(Claim claim) {
    Place place = placeOf(claim);
    leaveLine(place);
    place.line = claim.type().highestPriority();
    lines.get(place.line.position()).put(place.turn, claim);
  }

  void forget(Claim claim) {
    leaveLine(placeOf(claim));
    places.remove(claim);
  }

  /** Null if none can start a job, or all must wait for the jobs whose turn it is. */
  @Nullable Claim next(long now) {
    for (int waiting = waitingPriorities(); waiting != 0; waiting = waitingPriorities()) {
      Priority priority = shares.next(waiting);
      Claim first = lines.get(priority.position()).firstEntry().getValue();
      if (first.type().highestPriority() != priority) {
        add(first);
      } else if (first.type().canStart(now)) {
        return first;
      } else if (first.type().awaitsPull(now) && Integer.bitCount(waiting) > 1) {
        return null;
      } else {
        leaveLine(placeOf(first));
      }
    }
    return null;
  }

  /** Precedes the job's leaving its record. */
  void started(Claim claim) {
    shares.served(claim.type().highestPriority(), waitingPriorities());
    Place place = placeOf(claim);
    if (++place.starts >= claim.type().tenantsInLine()) {
      leaveLine(place);
      place.turn = ++lastTurn;
      place.starts = 0;
      add(claim);
    }
  }

  private int waitingPriorities() {
    int all = 0;
    for (Priority priority : Priority.ALL) {
      all |= lines.get(priority.position()).isEmpty() ? 0 : PriorityShares.bitOf(priority);
    }
    return all;
  }

  private Place placeOf(Claim claim) {
    return places.computeIfAbsent(
        claim,
        _ -> {
          var place = new Place();
          place.turn = ++lastTurn;
          return place;
        });
  }

  private void leaveLine(Place place) {
    if (place.line != null) {
      lines.get(place.line.position()).remove(place.turn);
      place.line = null;
    }
  }
}
