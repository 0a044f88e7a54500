package io.tidewater.bench.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** How many sends or jobs came to each end, with the first few of each as examples. */
public final class Tally {
  private static final int EXAMPLES_MAX = 5;

  /** The names, in lower case, are keys of the report. */
  public enum Kind {
    /** Jobs that the queue accepted. Each also counts as exactly one of the next six. */
    SAVED,
    COMPLETED,
    DEAD,
    /** Due after the deadline, and still held. */
    HELD_FOR_LATER,
    /** Not finished by the deadline, but not gone either. */
    OVERDUE,
    LOST,
    /** Not seen to finish, and not looked up either, as the run had failed and time ran out. */
    UNCHECKED,
    /** Sends that were merged into the job of another. */
    DUPLICATES,
    REFUSED,
    UNANSWERED,
    CORRUPTED,
    EARLY_STARTS,
    EARLY_RETRIES,
    DEAD_TOO_SOON,
    DOUBLED,
    OUT_OF_ORDER,
    OVERLAPPING,
    EXTRA_RUNS
  }

  private final Map<Kind, long[]> counts = new EnumMap<>(Kind.class);
  private final Map<Kind, List<Integer>> examples = new EnumMap<>(Kind.class);

  void add(Kind kind, int send) {
    if (counterOf(kind)[0]++ < EXAMPLES_MAX) {
      examples.computeIfAbsent(kind, _ -> new ArrayList<>()).add(send);
    }
  }

  void addUnnamed(Kind kind, long count) {
    counterOf(kind)[0] += count;
  }

  /** Adds another's counts, and its examples after these. */
  void addAll(Tally other) {
    for (Kind kind : Kind.values()) {
      other.examples(kind).forEach(send -> add(kind, send));
      addUnnamed(kind, other.count(kind) - other.examples(kind).size());
    }
  }

  public long count(Kind kind) {
    return counterOf(kind)[0];
  }

  private long[] counterOf(Kind kind) {
    return counts.computeIfAbsent(kind, _ -> new long[1]);
  }

  List<Integer> examples(Kind kind) {
    return examples.getOrDefault(kind, List.of());
  }
}
