package io.tidewater.gateway.json;

import io.tidewater.protocol.Defined;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Schedule;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Shared limits and schedules as JSON, read and written. What is written can be read back. */
public final class DefinitionForms {
  private DefinitionForms() {}

  public static Limit readLimit(JsonInput in) {
    double rate = 0;
    int concurrency = 0;
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "rate_per_s" -> rate = in.positiveNumber();
        case "concurrency" -> concurrency = (int) in.integer(1, Integer.MAX_VALUE);
        case "name" -> in.skip();
        default -> throw in.unknownField();
      }
    }
    return new Limit(rate, concurrency);
  }

  public static Schedule readSchedule(JsonInput in) {
    String cron = "";
    String zone = Schedule.DEFAULT_ZONE;
    long everyMillis = 0;
    JobReader.Item job = null;
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "cron" -> cron = in.string();
        case "zone" -> zone = in.string();
        case "every_ms" -> everyMillis = in.integer(Schedule.EVERY_MILLIS_MIN, Long.MAX_VALUE);
        case "job" -> job = new JobReader(JobReader.DEFAULT_QUEUE, null, Map.of()).read(in);
        case "name", "next_at_ms" -> in.skip();
        default -> throw in.unknownField();
      }
    }
    if (job == null || job.problem() != null) {
      throw new BadJsonException(job == null ? "job is required" : "job: " + job.problem());
    }
    return new Schedule(cron, zone, everyMillis, job.job());
  }

  /** Null if the reply has no limit of that name. */
  public static @Nullable JsonObject limit(Defined defined, String name) {
    Limit limit = defined.definitions().limits().get(name);
    return limit == null ? null : of(name, limit);
  }

  /** Null if the reply has no schedule of that name. */
  public static @Nullable JsonObject schedule(Defined defined, String name) {
    var scheduled = defined.definitions().schedules().get(name);
    return scheduled == null ? null : of(name, scheduled.schedule(), defined);
  }

  public static JsonObject limits(Defined defined) {
    return JsonObject.listing(
        "limits",
        new TreeMap<>(defined.definitions().limits()).entrySet(),
        each -> of(each.getKey(), each.getValue()));
  }

  public static JsonObject schedules(Defined defined) {
    return JsonObject.listing(
        "schedules",
        new TreeMap<>(defined.definitions().schedules()).entrySet(),
        each -> of(each.getKey(), each.getValue().schedule(), defined));
  }

  public static JsonObject deleted(String name, boolean existed) {
    return out -> out.writeStringProperty("name", name).writeBooleanProperty("deleted", existed);
  }

  private static JsonObject of(String name, Limit limit) {
    return out -> {
      out.writeStringProperty("name", name);
      PolicyForms.writeNumber(
          out, "rate_per_s", limit.ratePerSecond() > 0 ? limit.ratePerSecond() : null, true);
      PolicyForms.writeNumber(
          out, "concurrency", limit.concurrency() > 0 ? limit.concurrency() : null, true);
    };
  }

  private static JsonObject of(String name, Schedule schedule, Defined defined) {
    return out -> {
      out.writeStringProperty("name", name);
      if (schedule.cron().isEmpty()) {
        out.writeNumberProperty("every_ms", schedule.everyMillis());
      } else {
        out.writeStringProperty("cron", schedule.cron());
        out.writeStringProperty("zone", schedule.zone());
      }
      JobForms.ofTemplate(schedule.job()).writeAsField(out, "job");
      PolicyForms.writeNumber(out, "next_at_ms", defined.nextTickMillis().get(name), false);
    };
  }
}
