package io.tidewater.bench.report;

import io.tidewater.bench.check.Phase;
import io.tidewater.bench.check.Tally.Kind;
import io.tidewater.bench.check.Usage;
import io.tidewater.bench.check.Verdict;
import io.tidewater.bench.workload.Workload;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The verdict, for programs. A figure that is unknown or infinite is null. */
public final class JsonReport {
  private JsonReport() {}

  public static String of(Verdict verdict) {
    Workload workload = verdict.workload();
    Usage usage = verdict.usage();
    Totals totals = Totals.of(verdict);
    ObjectNode report = JsonMapper.shared().createObjectNode();
    report.put("about", workload.about());
    report.put("passed", verdict.passed()).put("void", verdict.isVoid()).put("hinted", false);
    report.put("scale", workload.scale()).put("seed", workload.seed()).put("nodes", usage.nodes());
    report.put("offered_per_s", totals.offeredPerSecond());
    report.put("peak_offered_per_s", totals.peakOfferedPerSecond());
    report.put("sends", verdict.sends());
    for (Kind kind : Kind.values()) {
      report.put(kind.name().toLowerCase(Locale.ROOT), verdict.tally().count(kind));
    }
    report.put("server_cpu_us_per_job", finite(totals.cpuMicrosPerJob()));
    report.put("disk_bytes_per_payload_byte", finite(totals.diskBytesPerPayloadByte()));
    report.put("server_rss_bytes", whole(totals.peakRssBytes()));
    report.put("dispatch_bytes", whole(totals.peakDispatchBytes()));
    report.put("dispatch_limit_bytes", usage.dispatchLimitBytes());
    report.put("disk_bytes", whole(totals.peakDiskBytes()));
    report.put("disk_quota_bytes", usage.diskQuotaBytes());
    report.put("generator_lag_p99_ms", finite(verdict.lagP99Millis()));
    report.put("clock_step_ms", usage.clockStepMillis());
    ArrayNode rules = report.putArray("rules");
    for (Verdict.Rule rule : verdict.rules()) {
      ArrayNode problems =
          rules.addObject().put("rule", rule.text()).put("ok", rule.ok()).putArray("problems");
      rule.problems().forEach(problems::add);
    }
    ArrayNode conditions = report.putArray("conditions");
    for (Verdict.Measured measured : verdict.conditions()) {
      ObjectNode entry = measured.condition().written().deepCopy();
      entry.put("value", finite(measured.value())).put("ok", measured.ok());
      conditions.add(measured.note().isEmpty() ? entry : entry.put("note", measured.note()));
    }
    ArrayNode phases = report.putArray("phases");
    for (Phase phase : verdict.phases()) {
      phases
          .addObject()
          .put("from_s", phase.fromSeconds())
          .put("to_s", phase.toSeconds())
          .put("enqueue_p99_ms", finite(phase.enqueueP99Millis()))
          .put("server_cpu_us_per_send", finite(phase.serverMicrosPerSend()))
          .put("synced_write_p99_ms", finite(phase.syncP99Millis()))
          .put("device_written_bytes_per_s", whole(phase.writtenBytesPerSecond()))
          .put("device_read_bytes_per_s", whole(phase.readBytesPerSecond()))
          .put("cpu_stolen", finite(phase.stolenShare()))
          .put("cpu_busy", finite(phase.busyShare()))
          .put("generator_cpu_us_per_send", finite(phase.generatorMicrosPerSend()))
          .put("generator_lag_p99_ms", finite(phase.lagP99Millis()))
          .put("generator_busiest_thread", finite(phase.busiestThreadShare()))
          .put("generator_is_limit", phase.generatorIsLimit());
    }
    return report.toPrettyString() + "\n";
  }

  private static @Nullable Double finite(double value) {
    return Double.isFinite(value) ? value : null;
  }

  private static @Nullable Long whole(double value) {
    return Double.isFinite(value) ? (Long) (long) value : null;
  }
}
