package io.tidewater.dispatch.limits;

import io.tidewater.protocol.Priority;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The types that wait for one limit. They go by the priorities of their next jobs, and within one
 * priority take turns.
 */
final class Waiters {
  private final Map<Priority, Set<Throttle>> lines = new EnumMap<>(Priority.class);

  /** Returns false if it was waiting already. */
  boolean add(Throttle member) {
    Set<Throttle> line =
        lines.computeIfAbsent(
            member.owner().priority(),
            _ -> new TreeSet<>(Comparator.comparingLong(Throttle::turn)));
    if (line.contains(member)) {
      return false;
    }
    remove(member);
    return line.add(member);
  }

  void remove(Throttle member) {
    lines.values().forEach(line -> line.remove(member));
  }

  void removeIf(Predicate<Throttle> test) {
    lines.values().forEach(line -> line.removeIf(test));
  }

  boolean isEmpty() {
    return lines.values().stream().allMatch(Set::isEmpty);
  }

  boolean anyMatch(Predicate<Throttle> test) {
    return lines.values().stream().flatMap(Set::stream).anyMatch(test);
  }

  /** Offers up to so many of the types that could start a job. */
  void wake(int count, long now) {
    int left = count;
    for (Priority priority : lines.keySet()) {
      left = wake(priority, left, now);
    }
  }

  /** Those that have gone longest without a start. Returns how many more were wanted. */
  int wake(Priority priority, int count, long now) {
    int left = count;
    for (var each = lines.getOrDefault(priority, Set.of()).iterator();
        left > 0 && each.hasNext(); ) {
      Throttle member = each.next();
      if (member.isOpen(now)) {
        each.remove();
        member.owner().offer();
        left--;
      }
    }
    return left;
  }
}
