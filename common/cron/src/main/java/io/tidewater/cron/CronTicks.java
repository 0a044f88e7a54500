package io.tidewater.cron;

import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A cron expression in a time zone. The library sees only local times, and the changes of offset
 * are handled here. An expression that names its hours ticks once for a time that is repeated, and
 * at the change for a time that is skipped. One for every hour keeps to real time.
 */
final class CronTicks implements Ticks {
  private static final CronParser PARSER =
      new CronParser(
          CronDefinitionBuilder.defineCron()
              .withSeconds()
              .withValidRange(0, 59)
              .withStrictRange()
              .and()
              .withMinutes()
              .withValidRange(0, 59)
              .withStrictRange()
              .and()
              .withHours()
              .withValidRange(0, 23)
              .withStrictRange()
              .and()
              .withDayOfMonth()
              .withValidRange(1, 31)
              .withStrictRange()
              .and()
              .withMonth()
              .withValidRange(1, 12)
              .withStrictRange()
              .and()
              .withDayOfWeek()
              .withValidRange(0, 7)
              .withMondayDoWValue(1)
              .withIntMapping(7, 0)
              .withStrictRange()
              .and()
              .instance());

  private static final Map<String, String> NICKNAMES =
      Map.of(
          "@hourly", "0 * * * *",
          "@daily", "0 0 * * *",
          "@weekly", "0 0 * * 0",
          "@monthly", "0 0 1 * *",
          "@yearly", "0 0 1 1 *");

  private final ExecutionTime times;
  private final ZoneRules rules;
  private final boolean namesHours;

  CronTicks(String expression, ZoneRules rules) {
    this.rules = rules;
    String spelled = NICKNAMES.getOrDefault(expression, expression).strip();
    String[] fields = spelled.split("\\s+", -1);
    if (fields.length != 5 && fields.length != 6) {
      throw new IllegalArgumentException(
          "cron must have five fields, or six with the seconds first, got " + fields.length);
    }
    String hours = fields[fields.length - 4];
    namesHours = !hours.equals("*") && !hours.equals("*/1") && !hours.equals("0-23");
    // The library reads SUN as 7, which can only end a range.
    String days = fields[fields.length - 1];
    fields[fields.length - 1] =
        days.replaceAll("(?i)SUN-SUN(/[1-7])?", "0").replaceAll("(?i)SUN-", "0-");
    try {
      times =
          ExecutionTime.forCron(
              PARSER.parse((fields.length == 5 ? "0 " : "") + String.join(" ", fields)));
    } catch (RuntimeException e) {
      throw new IllegalArgumentException("cron cannot be read: " + e.getMessage(), e);
    }
  }

  @Override
  public long after(long millis) {
    Instant from = Instant.ofEpochMilli(millis).truncatedTo(ChronoUnit.SECONDS).plusSeconds(1);
    // Each round looks as far as the offset stays the same.
    while (true) {
      ZoneOffset offset = rules.getOffset(from);
      LocalDateTime start = LocalDateTime.ofInstant(from, offset);
      ZoneOffsetTransition last = rules.previousTransition(from.plusSeconds(1));
      if (namesHours && last != null) {
        // Local time goes on from where it was, so that none is met twice and none left out.
        boolean resumes =
            last.isGap()
                ? from.equals(last.getInstant())
                : start.isBefore(last.getDateTimeBefore());
        start = resumes ? last.getDateTimeBefore() : start;
      }
      LocalDateTime local = firstFrom(start);
      if (local == null) {
        return NEVER;
      }
      Instant tick = local.toInstant(offset);
      ZoneOffsetTransition next = rules.nextTransition(from);
      if (next == null || tick.isBefore(next.getInstant())) {
        return Math.max(tick.toEpochMilli(), from.toEpochMilli());
      }
      from = next.getInstant();
    }
  }

  private @Nullable LocalDateTime firstFrom(LocalDateTime start) {
    return times
        .nextExecution(start.minusSeconds(1).atZone(ZoneOffset.UTC))
        .map(ZonedDateTime::toLocalDateTime)
        .orElse(null);
  }
}
