package io.tidewater.chaos.history;

import java.util.Arrays;
import java.util.Locale;

/** What a history is checked for. docs/internals/chaos.md gives the exact rules. */
public enum Promise {
  NOTHING_LOST,
  INTACT,
  DEDUP,
  ONE_JOB_A_SEND,
  TRUE_ANSWERS,
  STAYS_FINISHED,
  PROMPT,
  NOTHING_EARLY,
  ONE_CLOCK,
  ATTEMPTS,
  CRASH_ISOLATION,
  NO_RERUN,
  LEASES_SURVIVE,
  LATE_OUTCOMES,
  STALE_IS_FINAL,
  PAUSE_HOLDS,
  LIMITS_HOLD,
  EXPIRY,
  RUN_AGAIN,
  ORDER,
  ONE_JOB_A_TICK,
  LISTING,
  SQS_REDRIVE,
  REFUSAL,
  BOUNDS,
  OLD_DISK,
  DETOUR,
  BACKUP,
  AVAILABLE;

  public static Promise parse(String label) {
    return Arrays.stream(values())
        .filter(promise -> promise.label().equals(label))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no check is called '" + label + "'"));
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
