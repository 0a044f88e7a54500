package io.tidewater.protocol;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/**
 * Makes one job for each tick.
 *
 * @param cron when it ticks, in the time of {@code zone}; empty if {@code everyMillis} says so
 * @param everyMillis 0, or it ticks at the multiples of this since 1970
 * @param job has no ID and no due time, which come from the tick
 */
public record Schedule(String cron, String zone, long everyMillis, NewJob job) {
  public static final String DEFAULT_ZONE = "UTC";
  public static final long EVERY_MILLIS_MIN = 100;

  /** Every node holds every schedule. */
  public static final int PAYLOAD_BYTES_MAX = 64 << 10;

  private static final int CRON_CHARS_MAX = 256;

  /** The ID of a tick's job. */
  public static String jobIdOf(String name, long tickMillis) {
    return name + "@" + Instant.ofEpochMilli(tickMillis);
  }

  /** One of the times of the schedule with this name. */
  public record Tick(String name, long atMillis) {}

  /** Null unless the ID has the form of a tick's. */
  public static @Nullable Tick tickOf(String jobId) {
    int at = jobId.endsWith("Z") ? jobId.lastIndexOf('@') : -1;
    try {
      return at <= 0
          ? null
          : new Tick(jobId.substring(0, at), Instant.parse(jobId.substring(at + 1)).toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException e) {
      return null;
    }
  }

  public boolean hasTicksOf(Schedule other) {
    return cron.equals(other.cron) && zone.equals(other.zone) && everyMillis == other.everyMillis;
  }

  /** What is wrong with it, naming the field, or null. The expression is for a node to check. */
  public @Nullable String check() {
    if (cron.isEmpty() == (everyMillis == 0)) {
      return "a schedule needs either cron or every_ms";
    }
    if (cron.isEmpty() && !zone.equals(DEFAULT_ZONE)) {
      return "zone goes with cron, not with every_ms";
    }
    if (OrderedId.isOne(job.id())) {
      return "a schedule's job takes no order_key";
    }
    if (job.awaits() != null) {
      return "a schedule's job takes no parts, as nobody would get its handle";
    }
    if (!job.id().isEmpty() || job.dueAtMillis() != 0 || job.runsAgain()) {
      return "a schedule's job takes no id, batch, due_at_ms or if_running, as each tick makes its own";
    }
    if (job.plainBytes() != 0 || job.payload().length > PAYLOAD_BYTES_MAX) {
      return "a schedule's payload must be at most " + PAYLOAD_BYTES_MAX + " bytes, uncompressed";
    }
    if (Limits.areLarge(job.headers())) {
      return "a schedule's headers must be at most " + Limits.HEADER_BYTES_MAX + " bytes";
    }
    String problem =
        cron.isEmpty()
            ? Limits.checkRange("every_ms", everyMillis, EVERY_MILLIS_MIN, Limits.DELAY_MILLIS_MAX)
            : Limits.checkRange("the length of cron", cron.length(), 1, CRON_CHARS_MAX);
    return problem != null ? problem : Limits.check(job.withId("-"));
  }
}
