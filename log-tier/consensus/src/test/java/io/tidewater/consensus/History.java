package io.tidewater.consensus;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** What all replicas of one group have done, checked as they do it. */
public final class History {
  private record Applied(long term, long digest) {}

  private final int group;
  private final TreeMap<Long, Applied> applied = new TreeMap<>();
  private final Map<Long, Integer> leaders = new HashMap<>();

  /** By term: what its leader took for its majority's last word, and for its predecessors'. */
  private final TreeMap<Long, Long> followedAtMillis = new TreeMap<>();

  private final TreeMap<Long, Long> inheritedAtMillis = new TreeMap<>();

  /** The hashes of the proposals that have been applied. */
  final Set<Integer> hashes = new HashSet<>();

  private final Set<Integer> ignored = new HashSet<>();

  History(int group) {
    this.group = group;
  }

  /** The index of the last proposal that any replica applied. */
  public long last() {
    return applied.isEmpty() ? 0 : applied.lastKey();
  }

  Set<Long> indexes() {
    return applied.keySet();
  }

  long digestAt(long index) {
    Map.Entry<Long, Applied> entry = applied.floorEntry(index);
    return entry == null ? 0 : entry.getValue().digest;
  }

  void acceptLossAfter(long index) {
    applied.tailMap(index, false).clear();
  }

  /** The node will return with a history of its own. */
  void ignore(int node) {
    ignored.add(node);
  }

  public int size() {
    return applied.size();
  }

  /** The digest covers every proposal so far, so a skipped or lost one shows too. */
  void applied(int node, long index, long term, long digest) {
    if (ignored.contains(node)) {
      return;
    }
    Applied entry = new Applied(term, digest);
    boolean agrees = index > last() || entry.equals(applied.get(index));
    check(agrees, "node %d applies another entry %d than an earlier replica", node, index);
    applied.put(index, entry);
  }

  /** A late leader of an old term may lack what its successor committed, and nothing else. */
  void leads(int node, long term, long index, long digest) {
    check(leaders.put(term, node) == null, "node %d is a second leader of term %d", node, term);
    check(digest == digestAt(index), "node %d leads term %d with another state", node, term);
    Map.Entry<Long, Applied> next = applied.higherEntry(index);
    check(next == null || next.getValue().term >= term, "node %d lacks entries in %d", node, term);
  }

  void wasFollowed(long term, long atMillis) {
    followedAtMillis.put(term, atMillis);
    inheritedAtMillis.tailMap(term, false).values().forEach(bound -> checkBound(term, bound));
  }

  void inherits(long term, long bound) {
    inheritedAtMillis.put(term, bound);
    followedAtMillis.headMap(term).keySet().forEach(earlier -> checkBound(earlier, bound));
  }

  long inheritedAtMillis(long term) {
    return Objects.requireNonNull(inheritedAtMillis.get(term));
  }

  /** Each of the four readings of a clock may have been rounded down. */
  private void checkBound(long term, long bound) {
    long excess = Objects.requireNonNull(followedAtMillis.get(term)) - bound;
    check(
        excess <= 2,
        "a successor's bound is %d ms before the stamp of term %d",
        (int) excess,
        term);
  }

  private void check(boolean holds, String format, int node, long number) {
    if (!holds) {
      throw new AssertionError("group " + group + ": " + format.formatted(node, number));
    }
  }
}
