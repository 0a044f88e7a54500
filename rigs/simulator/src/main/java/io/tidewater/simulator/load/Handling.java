package io.tidewater.simulator.load;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.simulator.history.Kind;
import io.tidewater.world.World;
import java.util.random.RandomGenerator;

/** How long a worker takes over one job, and what it then says. */
record Handling(long millis, Action action, long retryMillis) {
  static Handling of(World world, Job job) {
    RandomGenerator random = world.random();
    long quickMillis = random.nextLong(world.chance(0.9) ? 5 : 100);
    return switch (Kind.valueOf(job.type())) {
      case SLOW -> byPolicy(random.nextLong(500, 4_000), Action.COMPLETE);
      case POISON ->
          byPolicy(quickMillis, world.chance(0.3) ? Action.FAIL_PERMANENTLY : Action.FAIL);
      case FLAKY ->
          switch (random.nextInt(8)) {
            case 0, 1 -> byPolicy(quickMillis, Action.FAIL);
            case 2 -> new Handling(quickMillis, Action.FAIL, random.nextLong(1_500));
            case 3 ->
                world.chance(0.5)
                    ? byPolicy(quickMillis, Action.RELEASE)
                    : new Handling(quickMillis, Action.RELEASE, random.nextLong(1_500));
            case 4 ->
                byPolicy(random.nextLong(900), world.chance(0.5) ? Action.FAIL : Action.COMPLETE);
            default -> byPolicy(quickMillis, Action.COMPLETE);
          };
      case EDITED ->
          byPolicy(
              random.nextLong(world.chance(0.1) ? 2_500 : 150),
              world.chance(0.2) ? Action.FAIL : Action.COMPLETE);
      case SHARING -> byPolicy(quickMillis, world.chance(0.1) ? Action.FAIL : Action.COMPLETE);
      case SHARING_LONG ->
          byPolicy(random.nextLong(world.chance(0.2) ? 3_000 : 200), Action.COMPLETE);
      case PERISHABLE, PERISHABLE_LIMITED ->
          world.chance(0.2)
              ? byPolicy(
                  random.nextLong(2_500), world.chance(0.5) ? Action.RELEASE : Action.COMPLETE)
              : byPolicy(quickMillis, Action.COMPLETE);
      case BEACON -> byPolicy(0, Action.COMPLETE);
      case QUICK, BACKLOG, SCRAP, REMEMBERED, TICK -> byPolicy(quickMillis, Action.COMPLETE);
    };
  }

  private static Handling byPolicy(long millis, Action action) {
    return new Handling(millis, action, Outcome.BY_POLICY);
  }

  /** Now and then as long as a stack trace. */
  String error() {
    boolean failed = action == Action.FAIL || action == Action.FAIL_PERMANENTLY;
    return failed ? "it broke".repeat(millis % 40 == 9 ? 250 : 1) : "";
  }
}
