package io.tidewater.cron;

import io.tidewater.protocol.Definitions.Scheduled;
import io.tidewater.protocol.Schedule;
import java.time.zone.ZoneRules;
import java.util.Optional;

/** The times of a schedule, in milliseconds since 1970. */
@FunctionalInterface
public interface Ticks {
  long NEVER = Long.MAX_VALUE;

  /** The first tick that is later than this. */
  long after(long millis);

  /** With no recorded offsets it goes by this JDK's, and has no ticks if that lacks the zone. */
  static Ticks of(Scheduled scheduled) {
    Schedule schedule = scheduled.schedule();
    return Optional.ofNullable(scheduled.offsets())
        .map(ZoneData::rulesOf)
        .or(() -> ZoneData.ofJdk(schedule.zone()).map(ZoneData::rules))
        .map(rules -> of(schedule, rules))
        .orElse(_ -> NEVER);
  }

  /** Throws an {@link IllegalArgumentException} if the expression cannot be read. */
  static Ticks of(Schedule schedule, ZoneRules rules) {
    long every = schedule.everyMillis();
    return every > 0
        ? millis -> (Math.floorDiv(millis, every) + 1) * every
        : new CronTicks(schedule.cron(), rules);
  }
}
