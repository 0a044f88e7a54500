package io.tidewater.relay;

import java.util.ArrayDeque;

/**
 * Pulls that wait their turn. One round of a backlog's types can take many seconds, so a type that
 * is much less behind than they are, as after a failover, goes ahead of them.
 */
final class PullLine {
  /** The others keep one job for each so many that overtake them. */
  private static final int OVERTAKING_MAX = 7;

  /** {@code ageMillis} is that of its lane's oldest job. */
  record Waiting(int jobsMax, long ageMillis, Runnable pull) {}

  private final ArrayDeque<Waiting> young = new ArrayDeque<>();
  private final ArrayDeque<Waiting> old = new ArrayDeque<>();
  private long oldAgesMillis;
  private long overtakingJobs;

  boolean isEmpty() {
    return young.isEmpty() && old.isEmpty();
  }

  void add(Waiting pull) {
    if (!old.isEmpty() && pull.ageMillis() < oldAgesMillis / old.size() / 2) {
      young.add(pull);
    } else {
      old.add(pull);
      oldAgesMillis += pull.ageMillis();
    }
  }

  Waiting remove() {
    boolean isOwed =
        !old.isEmpty() && overtakingJobs >= (long) OVERTAKING_MAX * old.element().jobsMax();
    if (!young.isEmpty() && !isOwed) {
      overtakingJobs += young.element().jobsMax();
      return young.remove();
    }
    overtakingJobs = 0;
    oldAgesMillis -= old.element().ageMillis();
    return old.remove();
  }
}
