package io.tidewater.client;

import static io.tidewater.protocol.ClockSteps.COUNTED;
import static io.tidewater.protocol.ClockSteps.COUNTING;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidewater.protocol.ClockSteps;
import io.tidewater.protocol.ClosedForRestore;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.Policy;
import java.util.concurrent.CompletableFuture;

/**
 * Sets cluster time to the machines' clocks. A step back would date every due job in the future, so
 * it is taken only with none, and while the cluster is closed to new ones. Blocking.
 */
final class ClockStep {
  /** Statistics may lack a job that was saved within the last second. */
  private static final long COUNTS_AGE_MILLIS = 1_100;

  private static final long FOLLOW_MILLIS = 100;
  private static final int FOLLOW_TRIES = 100;

  private ClockStep() {}

  /** If the step's fate is unknown the cluster stays closed, until another call. */
  static void take(Engine engine, Admin admin, boolean endsWaitsEarly) {
    ClusterStats stats = admin.stats(true);
    var closure = new Closure(admin.forSteps());
    ClusterMap map = engine.await(admin.async()::topology).map();
    boolean isLeftClosed = ClockSteps.NAME.equals(ClosedForRestore.backupOf(map));
    if (!isLeftClosed) {
      if (stats.clockGapMillis() >= 0) {
        engine.await(() -> admin.async().stepClocks(endsWaitsEarly));
        return;
      }
      // A cluster that is plainly busy is not disturbed.
      check(stats);
    }
    Policy found = map.policies().getOrDefault(ClosedForRestore.POLICY, Policy.EMPTY);
    closure.replace(isLeftClosed ? found : Policy.EMPTY, COUNTING);
    Policy closed = COUNTING;
    try {
      pause(engine, COUNTS_AGE_MILLIS);
      check(admin.stats(true));
      closure.replace(COUNTING, COUNTED);
      closed = COUNTED;
      stepOnceClosureIsKnown(engine, admin, endsWaitsEarly);
    } catch (TidewaterException.NotDone e) {
      closure.replace(closed, Policy.EMPTY);
      throw e;
    }
    // The other nodes follow within a round trip, and must not save a job before.
    for (int tries = 0; admin.stats(false).clockGapMillis() < 0; tries++) {
      if (tries == FOLLOW_TRIES) {
        throw new TidewaterException.Unknown(
            "timeout",
            "some node has not yet followed, so the cluster stays closed; try again",
            null);
      }
      pause(engine, FOLLOW_MILLIS);
    }
    closure.replace(COUNTED, Policy.EMPTY);
  }

  /** An edit waits for the shards' leaders, and the node that is asked may be none. */
  private static void stepOnceClosureIsKnown(Engine engine, Admin admin, boolean endsWaitsEarly) {
    for (int tries = 0; ; tries++) {
      try {
        engine.await(() -> admin.async().stepClocks(endsWaitsEarly));
        return;
      } catch (TidewaterException.NotDone e) {
        if (tries == FOLLOW_TRIES || !e.code().equals(ClockSteps.NOT_CLOSED)) {
          throw e;
        }
      }
      pause(engine, FOLLOW_MILLIS);
    }
  }

  private static void pause(Engine engine, long millis) {
    engine.await(() -> new CompletableFuture<>().completeOnTimeout(true, millis, MILLISECONDS));
  }

  private static void check(ClusterStats stats) {
    if (mayHideJobs(stats.clockGapMillis(), stats)) {
      throw new TidewaterException.NotDone(
          "jobs_unfinished",
          "cluster time is not set back while jobs are due or running, or cannot all be counted, as"
              + " they would be dated in the future; stop the producers, and let those jobs finish");
    }
  }

  /** Due jobs would be dated in the future. Counts that are incomplete may hide some. */
  static boolean mayHideJobs(long gapMillis, ClusterStats stats) {
    return gapMillis < 0
        && (!stats.shardsMissing().isEmpty()
            || Boolean.TRUE.equals(stats.countsLag())
            || stats.logTypes().stream().anyMatch(type -> type.unfinished() > type.delayed()));
  }
}
