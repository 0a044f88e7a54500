package io.tidewater.cron;

import io.tidewater.protocol.Schedule;

/** The times of a schedule, in milliseconds since 1970. */
@FunctionalInterface
public interface Ticks {
  long NEVER = Long.MAX_VALUE;

  /** The first tick that is later than this. */
  long after(long millis);

  /** Throws an {@link IllegalArgumentException} that names the field, if one cannot be read. */
  static Ticks of(Schedule schedule) {
    long every = schedule.everyMillis();
    return every > 0
        ? millis -> (Math.floorDiv(millis, every) + 1) * every
        : new CronTicks(schedule.cron(), schedule.zone());
  }
}
