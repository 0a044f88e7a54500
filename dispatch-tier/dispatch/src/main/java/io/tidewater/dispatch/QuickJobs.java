package io.tidewater.dispatch;

/**
 * What a type's finished jobs say in its favour. Behind a slow downstream no job is quick, so if
 * one just was, the type's long ones are chance.
 */
final class QuickJobs {
  private static final int STRAGGLERS_MAX = 3;

  /** A type that is often quick is bound to have more stragglers. */
  private static final int QUICK_JOBS_A_STRAGGLER = 16;

  /** Of the latest one. */
  long startedAt = Nanos.NEVER;

  long run;

  private int count;
  private int longSince;

  /** {@code countMax} bounds the stragglers that it can excuse. */
  void addQuick(int countMax) {
    count = Math.min(count + 1, countMax);
    longSince = 0;
  }

  void addLong() {
    longSince = Math.min(longSince + 1, STRAGGLERS_MAX + 1);
    count = longSince > STRAGGLERS_MAX ? 0 : count;
  }

  /** How many slots it may hold beyond its usual ones. */
  int stragglersMax() {
    return STRAGGLERS_MAX + count / QUICK_JOBS_A_STRAGGLER;
  }

  /** Whether little has spoken against it since. */
  boolean stillStands(int running) {
    return running + longSince <= STRAGGLERS_MAX;
  }
}
