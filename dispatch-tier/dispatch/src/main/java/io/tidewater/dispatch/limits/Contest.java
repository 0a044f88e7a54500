package io.tidewater.dispatch.limits;

import static io.tidewater.dispatch.limits.PriorityShares.bitOf;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidewater.protocol.Priority;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/** Which priority gets a shared limit's next permit. */
final class Contest {
  /** A pool may hold a type back, as when it hangs. The others wait for it no longer than this. */
  private static final long TURN_LASTS = MILLISECONDS.toNanos(20);

  private static final int LOOKS_MAX = 16;
  private static final long NOBODY_WAITS = Long.MAX_VALUE;

  /** The types that have asked for a permit, and may still want one. */
  private final Map<Priority, SequencedSet<Throttle>> asking = new EnumMap<>(Priority.class);

  private final PriorityShares shares = new PriorityShares();

  /** The priorities that have left a turn unused, and have started no job since. */
  private int absent;

  private long waitedSince = NOBODY_WAITS;

  void enter(Throttle member) {
    asking.computeIfAbsent(member.owner().priority(), _ -> new LinkedHashSet<>()).add(member);
  }

  void leave(Throttle member) {
    asking.values().forEach(members -> members.remove(member));
  }

  /** For a member that could start a job now. */
  Priority next(Throttle member, long now) {
    enter(member);
    Priority own = member.owner().priority();
    int wanting = bitOf(own);
    for (Priority other : asking.keySet()) {
      if (other != own && (absent & bitOf(other)) == 0 && isAnyReady(other, now)) {
        wanting |= bitOf(other);
      }
    }
    Priority next = shares.next(wanting);
    if (next == own) {
      return own;
    }
    waitedSince = Math.min(waitedSince, now);
    if (now - waitedSince < TURN_LASTS) {
      return next;
    }
    absent |= bitOf(next);
    waitedSince = NOBODY_WAITS;
    return next(member, now);
  }

  /** The member has yet to take the job out of its line. */
  void started(Throttle member) {
    int wanting = 0;
    for (var members : asking.entrySet()) {
      wanting |= members.getValue().isEmpty() ? 0 : bitOf(members.getKey());
    }
    Priority priority = member.owner().priority();
    shares.served(priority, wanting);
    absent &= ~bitOf(priority);
    waitedSince = NOBODY_WAITS;
  }

  private boolean isAnyReady(Priority priority, long now) {
    SequencedSet<Throttle> members = asking.getOrDefault(priority, new LinkedHashSet<>());
    for (int left = Math.min(members.size(), LOOKS_MAX); left > 0; left--) {
      Throttle member = members.getFirst();
      if (!member.owner().hasJobs() || member.owner().priority() != priority) {
        members.removeFirst();
      } else if (member.owner().needsOnlyAPermit(now) && member.isOpen(now)) {
        return true;
      } else {
        members.addLast(member);
      }
    }
    return false;
  }
}
