package io.tidewater.simulator.history;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Searches for one order of an ID's operations that fits their times and the rule that at most one
 * unfinished job has the ID. This is Wing and Gong's search, remembering the dead ends.
 */
final class Linearizability {
  static final int FREE = -1;

  /**
   * Something that took effect at one moment of a span of time.
   *
   * @param to {@link History#NEVER} if it may never have taken effect
   * @param from the holders of the ID for which it is possible
   * @param holder who holds the ID afterwards, or null if it only reads
   */
  record Operation(String what, long since, long to, Set<Integer> from, @Nullable Integer holder) {
    @Override
    public String toString() {
      return "\n  " + History.at(since) + " to " + History.at(to) + ": " + what;
    }
  }

  private record Position(BitSet done, int holder) {}

  private final List<Operation> operations;
  private final Set<Position> deadEnds = new HashSet<>();

  private Linearizability(List<Operation> operations) {
    this.operations = operations;
  }

  static boolean holds(List<Operation> operations) {
    return new Linearizability(operations).canFinish(new BitSet(), FREE);
  }

  private boolean canFinish(BitSet done, int holder) {
    long deadline = History.NEVER;
    for (int i = done.nextClearBit(0); i < operations.size(); i = done.nextClearBit(i + 1)) {
      deadline = Math.min(deadline, operations.get(i).to);
    }
    if (deadline == History.NEVER) {
      return true;
    }
    if (!deadEnds.add(new Position(done, holder))) {
      return false;
    }
    for (int i = done.nextClearBit(0); i < operations.size(); i = done.nextClearBit(i + 1)) {
      Operation next = operations.get(i);
      if (next.since <= deadline && next.from.contains(holder)) {
        BitSet after = (BitSet) done.clone();
        after.set(i);
        if (next.holder == null) {
          // A read that is possible now loses nothing by going now.
          return canFinish(after, holder);
        }
        if (canFinish(after, next.holder)) {
          return true;
        }
      }
    }
    return false;
  }
}
