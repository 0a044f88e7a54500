package io.tidewater.bench.workload;

import io.tidewater.protocol.Priority;
import java.util.BitSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One entry of a workload's {@code pass}.
 *
 * @param written the entry as the file has it, with its bounds scaled
 * @param groups the indexes of the groups that count
 */
public record Condition(
    ObjectNode written,
    Metric metric,
    BitSet groups,
    double fromSeconds,
    double toSeconds,
    double percentile,
    boolean eachType,
    int downstream,
    int pool,
    @Nullable Among among,
    double min,
    double max) {

  /** The jobs of a range of tenants, and of one priority or with null of all. */
  public record Among(int firstTenant, int lastTenant, @Nullable Priority priority) {
    public boolean includes(int tenant, Priority given) {
      return tenant >= firstTenant
          && tenant <= lastTenant
          && (priority == null || priority == given);
    }
  }

  public enum Metric {
    ENQUEUE_MS,
    WAIT_MS,
    FINISH_MS,
    BACKLOG,
    DOWNSTREAM_USE,
    EXTRA_RUNS,
    FAILED_RUNS,
    SLOT_SHARE,
    START_SHARE,
    TURN_SHARE,
    MEMORY_PER_JOB;

    boolean isPercentile() {
      return this == ENQUEUE_MS || this == WAIT_MS || this == FINISH_MS;
    }
  }

  public boolean allows(double value) {
    return value >= min && value <= max;
  }

  /** For people, such as "wait_ms p99 of push, 30-60 s, at most 100". */
  public String describe() {
    StringBuilder text = new StringBuilder(written.get("metric").asString());
    if (written.has("p")) {
      text.append(" p").append(written.get("p"));
    }
    if (written.has("downstream")) {
      text.append(" of ").append(written.get("downstream").asString());
    }
    if (written.has("pool")) {
      text.append(" of ").append(written.get("pool").asString());
    }
    if (written.has("priority")) {
      text.append(" of priority ").append(written.get("priority").asString());
    }
    if (written.has("tenants")) {
      text.append(" of tenants ").append(written.get("tenants"));
    }
    if (eachType) {
      text.append(" for each type");
    }
    if (written.has("groups")) {
      text.append(
          written
              .get("groups")
              .valueStream()
              .map(JsonNode::asString)
              .collect(Collectors.joining("+", " in ", "")));
    }
    if (written.has("window_s")) {
      text.append(", ")
          .append(plain(fromSeconds))
          .append('-')
          .append(plain(toSeconds))
          .append(" s");
    }
    if (written.has("min")) {
      text.append(", at least ").append(plain(min));
    }
    if (written.has("max")) {
      text.append(", at most ").append(plain(max));
    }
    return text.toString();
  }

  static String plain(double number) {
    return java.math.BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }
}
