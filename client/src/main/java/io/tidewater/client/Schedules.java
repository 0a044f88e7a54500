package io.tidewater.client;

import io.tidewater.protocol.Schedule;
import java.time.Duration;
import java.time.ZoneId;

/** Makes the schedules that {@link Admin#putSchedule} takes. The job needs no ID. */
public final class Schedules {
  private Schedules() {}

  /** Ticks by five fields, as in Unix, or by six with the seconds first. */
  public static Schedule cron(String expression, ZoneId zone, JobRequest job) {
    return new Schedule(expression, zone.getId(), 0, job.toNewJob());
  }

  /** Ticks at the multiples of the period since 1970. */
  public static Schedule every(Duration period, JobRequest job) {
    return new Schedule("", Schedule.DEFAULT_ZONE, period.toMillis(), job.toNewJob());
  }
}
