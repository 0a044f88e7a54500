package io.tidewater.chaos.load;

import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Kind;
import java.util.concurrent.ThreadLocalRandom;

/** How long a worker holds a job, and what it then reports. */
record Plan(long runMillis, Action action) {
  static Plan of(Kind kind, int attempt, boolean redriven, int holdSeconds) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return switch (kind) {
      case REPEATED, TWIN, REMEMBERED, CANCELLED -> new Plan(random.nextInt(60), Action.COMPLETE);
      case FLAKY ->
          new Plan(
              0,
              attempt > 3
                  ? Action.COMPLETE
                  : oneOf(Action.FAIL, Action.FAIL, Action.RELEASE, Action.COMPLETE));
      case POISON ->
          new Plan(
              0,
              redriven
                  ? Action.COMPLETE
                  : oneOf(Action.FAIL, Action.FAIL, Action.FAIL, Action.FAIL_PERMANENTLY));
      case LONG ->
          new Plan(
              attempt > 2 ? 0 : 2_000 + random.nextInt(1_000 * holdSeconds),
              oneOf(Action.COMPLETE, Action.COMPLETE, Action.FAIL));
      case LATE ->
          attempt > 2
              ? new Plan(0, Action.COMPLETE)
              : new Plan(attempt == 1 ? 900 + random.nextInt(1_500) : 700, oneOf(Action.values()));
      case EAGER -> new Plan(attempt > 2 ? 0 : 1_500, oneOf(Action.COMPLETE, Action.FAIL));
      case SNOOZED -> new Plan(0, oneOf(Action.RELEASE, Action.COMPLETE));
      case EDITED, DEPLOYED, EXPIRING, PERISHABLE, BYSTANDER ->
          new Plan(random.nextInt(400), Action.COMPLETE);
      case LIMITED, POOLED_A, POOLED_B -> new Plan(200, Action.COMPLETE);
      case BACKED_OFF -> new Plan(0, attempt == 1 ? Action.FAIL : Action.COMPLETE);
      default -> new Plan(0, Action.COMPLETE);
    };
  }

  private static Action oneOf(Action... actions) {
    return actions[ThreadLocalRandom.current().nextInt(actions.length)];
  }
}
