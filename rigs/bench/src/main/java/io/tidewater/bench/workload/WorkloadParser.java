package io.tidewater.bench.workload;

import io.tidewater.bench.workload.Condition.Metric;
import io.tidewater.bench.workload.Workload.Action;
import io.tidewater.bench.workload.Workload.Change;
import io.tidewater.bench.workload.Workload.Delay;
import io.tidewater.bench.workload.Workload.Downstream;
import io.tidewater.bench.workload.Workload.Group;
import io.tidewater.bench.workload.Workload.Order;
import io.tidewater.bench.workload.Workload.Pool;
import io.tidewater.bench.workload.Workload.Repeat;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Priority;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Reads format 1, as workloads/FORMAT.md defines it, and applies a scale. */
public final class WorkloadParser {
  public static final int PAYLOAD_BYTES_MIN = 64;

  /** Times are kept as 32-bit counts of 10 microseconds. */
  private static final double RUN_SECONDS_MAX = 20_000;

  private static final double SENDS_MAX = 1e9;
  private static final int COUNT_MAX = 1_000_000;
  private static final double WAIT_SECONDS_MAX = 365 * 86_400;
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private final double scale;
  private final Field root;
  private final List<String> downstreamNames;
  private final List<String> groupNames;
  private final List<String> poolNames;
  private final double durationSeconds;
  private final double drainSeconds;
  private int types;

  /**
   * Parses a file's bytes.
   *
   * @param seed replaces the file's, unless null
   * @throws WorkloadException naming the key at fault
   */
  public static Workload parse(byte[] json, double scale, @Nullable Long seed) {
    if (!(scale > 0 && scale <= 1_000)) {
      throw new WorkloadException("scale must be above 0 and at most 1000, got " + scale);
    }
    try {
      return new WorkloadParser(new Field("", JSON.readTree(json)), scale).workload(seed);
    } catch (JacksonException e) {
      TokenStreamLocation at = e.getLocation();
      throw new WorkloadException(
          "not valid JSON"
              + (at == null ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr())
              + ": "
              + e.getOriginalMessage());
    }
  }

  private WorkloadParser(Field root, double scale) {
    this.scale = scale;
    this.root = root;
    if (root.keys().contains("format") && root.get("format").whole() != 1) {
      throw root.get("format").invalid("1");
    }
    root.withKeys(
            "format about seed duration_s drain_s producers rate lease_s retry_s dispatch_mb"
                + " disk_gb downstreams groups pools pass result_bytes")
        .get("format");
    durationSeconds = root.get("duration_s").positive(RUN_SECONDS_MAX);
    drainSeconds = root.get("drain_s").number(0, RUN_SECONDS_MAX - durationSeconds);
    downstreamNames = root.get("downstreams").keys();
    groupNames = distinctNames(root.get("groups"));
    poolNames = distinctNames(root.get("pools"));
  }

  private static List<String> distinctNames(Field list) {
    Set<String> names = new LinkedHashSet<>();
    for (Field entry : list.nonEmptyList()) {
      entry.keys();
      if (!names.add(entry.get("name").text())) {
        throw entry.get("name").invalid("a name that is not taken");
      }
    }
    return List.copyOf(names);
  }

  private Workload workload(@Nullable Long seed) {
    long writtenSeed = root.get("seed").whole();
    Workload workload =
        new Workload(
            root.get("about").text(),
            seed == null ? writtenSeed : seed,
            scale,
            durationSeconds,
            drainSeconds,
            count(root.get("producers"), 1),
            root.get("rate").schedule(rate -> rate.number(0, 1e8)).multipliedBy(scale),
            root.get("lease_s").positive(WAIT_SECONDS_MAX),
            root.get("retry_s").list().stream().map(w -> w.number(0, WAIT_SECONDS_MAX)).toList(),
            Math.round(root.get("dispatch_mb").positive(1e8) * 1e6 * Math.max(1, scale)),
            Math.round(root.get("disk_gb").positive(1e6) * 1e9 * Math.max(1, scale)),
            downstreamNames.stream().map(this::downstream).toList(),
            root.get("groups").list().stream().map(this::group).toList(),
            root.get("pools").list().stream().map(this::pool).toList(),
            root.get("pass").list().stream().map(this::condition).toList(),
            root.has("result_bytes") ? (int) root.get("result_bytes").number(0, 65_536) : null);
    double jobs = workload.offered().integral(0, durationSeconds);
    if (jobs > SENDS_MAX || workload.peakSendsPerSecond() > 1e8) {
      throw new WorkloadException(
          "rate and duration_s ask for %,.0f jobs; one run can check at most %,.0f"
              .formatted(jobs, SENDS_MAX));
    }
    return workload;
  }

  /** A scaled count of clients. Scaling down leaves at least one. */
  private int count(Field field, int min) {
    int written = field.whole(min, COUNT_MAX);
    long scaled = Math.max(Math.min(written, 1), Math.round(written * scale));
    if (scaled > COUNT_MAX) {
      throw field.invalid("at most " + COUNT_MAX + " after scaling");
    }
    return (int) scaled;
  }

  private Downstream downstream(String name) {
    Field downstream = root.get("downstreams").get(name);
    if (!downstream.node().isObject()) {
      return new Downstream(name, capacity(downstream), null);
    }
    downstream.withKeys("capacity knee timeout_ms");
    return new Downstream(
        name,
        capacity(downstream.get("capacity")),
        new Workload.Collapse(
            downstream.get("knee").schedule(knee -> knee.positive(1e9)).multipliedBy(scale),
            downstream.optional(
                "timeout_ms", t -> t.positive(Field.HUGE) / 1_000, Double.POSITIVE_INFINITY)));
  }

  private Schedule capacity(Field field) {
    Schedule capacity = field.schedule(value -> value.number(0, 1e9));
    if (capacity.at(Field.HUGE) == 0) {
      throw field.invalid("a number above 0, or a schedule that ends in one");
    }
    return capacity.multipliedBy(scale);
  }

  private static Schedule slowBy(Field owner) {
    return owner.optional("slow_by", by -> by.schedule(f -> f.positive(1e6)), Schedule.of(1));
  }

  private Group group(Field group) {
    group.withKeys(
        "name types zipf share payload_bytes compressible handler_ms calls fail poison delay"
            + " repeat reshuffle_s slow_by beat_ms order tenants priorities");
    int firstType = types;
    types += group.get("types").whole(1, 10 * COUNT_MAX - types);
    return new Group(
        group.get("name").text(),
        firstType,
        types - firstType,
        group.get("zipf").number(0, 100),
        group.get("share").schedule(share -> share.number(0, 1e6)),
        group.get("payload_bytes").distribution(PAYLOAD_BYTES_MIN, Limits.PAYLOAD_BYTES_MAX),
        group.get("compressible").number(0, 1),
        group.get("handler_ms").distribution(0, WAIT_SECONDS_MAX * 1_000),
        group.optional("calls", calls -> indexes(calls.list(), downstreamNames), new int[0]),
        group.optional("fail", Field::chance, Schedule.ZERO),
        group.optional("poison", Field::chance, Schedule.ZERO),
        group.optional("delay", WorkloadParser::delay, Delay.NONE),
        group.optional("repeat", WorkloadParser::repeat, Repeat.NONE),
        group.optional("reshuffle_s", WorkloadParser::times, new double[0]),
        slowBy(group),
        group.optional("beat_ms", beat -> beat.positive(Field.HUGE) / 1_000, 0.0),
        group.optional("order", WorkloadParser::order, Order.NONE),
        group.has("tenants") ? tenants(group.get("tenants")) : null,
        group.has("priorities") ? priorities(group.get("priorities")) : null);
  }

  private static Workload.Tenants tenants(Field tenants) {
    tenants.withKeys("count zipf flood");
    return new Workload.Tenants(
        new Zipf(tenants.get("count").whole(1, 100_000_000), tenants.get("zipf").number(0, 10)),
        tenants.optional("flood", Field::chance, Schedule.ZERO));
  }

  private static Workload.Priorities priorities(Field chances) {
    chances.withKeys("high low");
    return new Workload.Priorities(
        chances.optional("high", Field::chance, Schedule.ZERO),
        chances.optional("low", Field::chance, Schedule.ZERO));
  }

  private static Condition.@Nullable Among among(Field entry, Metric metric) {
    if (!entry.has("tenants") && !entry.has("priority") && metric != Metric.TURN_SHARE) {
      return null;
    }
    if (!metric.isPercentile() && metric != Metric.TURN_SHARE) {
      throw entry.invalid("a condition with no tenants or priority, for this metric");
    }
    List<Field> range = entry.has("tenants") ? entry.get("tenants").tuple("first", "last") : null;
    return new Condition.Among(
        range == null ? Integer.MIN_VALUE : range.get(0).whole(0, Integer.MAX_VALUE),
        range == null ? Integer.MAX_VALUE : range.get(1).whole(0, Integer.MAX_VALUE),
        entry.has("priority") ? entry.get("priority").oneOf(Priority.values()) : null);
  }

  private static Order order(Field order) {
    order.withKeys("share keys zipf");
    return new Order(
        order.get("share").number(0, 1),
        order.get("keys").whole(1, 10_000_000),
        order.get("zipf").number(0, 10));
  }

  private static int[] indexes(List<Field> fields, List<String> names) {
    return fields.stream().mapToInt(name -> name.indexIn(names)).toArray();
  }

  private static double[] times(Field list) {
    return list.list().stream().mapToDouble(time -> time.number(0, Field.HUGE)).sorted().toArray();
  }

  private static Delay delay(Field delay) {
    if (delay.withKeys("share for_s until_s").has("for_s") == delay.has("until_s")) {
      throw delay.invalid("an object with either for_s or until_s");
    }
    return new Delay(
        delay.get("share").chance(),
        delay.optional("for_s", f -> f.distribution(0, WAIT_SECONDS_MAX), Delay.NONE.forSeconds()),
        delay.optional("until_s", until -> until.number(0, WAIT_SECONDS_MAX), 0.0));
  }

  private static Repeat repeat(Field repeat) {
    repeat.withKeys("share copies after_ms");
    return new Repeat(
        repeat.get("share").chance(),
        repeat.get("copies").whole(0, 1_000),
        repeat.get("after_ms").distribution(0, Field.HUGE));
  }

  private Pool pool(Field pool) {
    pool.withKeys("name workers slots groups changes fail slow_by");
    return new Pool(
        pool.get("name").text(),
        count(pool.get("workers"), 0),
        pool.get("slots").whole(1, COUNT_MAX),
        Arrays.stream(indexes(pool.get("groups").nonEmptyList(), groupNames)).distinct().toArray(),
        pool.optional("changes", Field::list, List.<Field>of()).stream()
            .flatMap(this::occurrences)
            .sorted(Comparator.comparingDouble(Change::atSeconds))
            .toList(),
        pool.optional("fail", Field::chance, Schedule.ZERO),
        slowBy(pool));
  }

  private Stream<Change> occurrences(Field change) {
    change.withKeys("at_s do workers back_after_s times every_s");
    double at = change.get("at_s").number(0, Field.HUGE);
    Action action = change.get("do").oneOf(Action.values());
    int workers = count(change.get("workers"), 1);
    if (action == Action.ADD && change.has("back_after_s")) {
      throw change.get("back_after_s").invalid("left out when workers are added");
    }
    double away =
        change.optional("back_after_s", b -> b.number(0, Field.HUGE), Double.POSITIVE_INFINITY);
    boolean repeats = change.has("times") || change.has("every_s");
    int times = repeats ? change.get("times").whole(1, 100_000) : 1;
    double every = repeats ? change.get("every_s").positive(Field.HUGE) : 0;
    return IntStream.range(0, times)
        .mapToObj(i -> new Change(at + i * every, action, workers, at + i * every + away));
  }

  private Condition condition(Field entry) {
    entry.withKeys("metric min max groups window_s p each_type downstream pool tenants priority");
    Metric metric = entry.get("metric").oneOf(Metric.values());
    boolean ofDownstream = metric == Metric.DOWNSTREAM_USE;
    boolean ofPool = metric == Metric.START_SHARE;
    for (String key : List.of("p", "each_type", "downstream", "pool")) {
      boolean applies =
          switch (key) {
            case "downstream" -> ofDownstream;
            case "pool" -> ofPool;
            default -> metric.isPercentile();
          };
      if (entry.has(key) && !applies) {
        throw entry.get(key).invalid("left out for " + entry.get("metric").text());
      }
    }
    if (!entry.has("min") && !entry.has("max")) {
      throw entry.invalid("a condition with min or max");
    }
    double factor = metric == Metric.BACKLOG ? scale : 1;
    double min = entry.optional("min", m -> m.number(-Field.HUGE, Field.HUGE), -Field.HUGE);
    double max = entry.optional("max", m -> m.number(min, Field.HUGE), Double.POSITIVE_INFINITY);
    ObjectNode written = (ObjectNode) entry.node().deepCopy();
    if (factor != 1 && entry.has("min")) {
      written.put("min", min * factor);
    }
    if (factor != 1 && entry.has("max")) {
      written.put("max", max * factor);
    }
    BitSet groups = new BitSet();
    if (entry.has("groups")) {
      Arrays.stream(indexes(entry.get("groups").nonEmptyList(), groupNames)).forEach(groups::set);
    } else {
      groups.set(0, groupNames.size());
    }
    double from = 0;
    double to = durationSeconds + drainSeconds;
    if (entry.has("window_s")) {
      List<Field> window = entry.get("window_s").tuple("from", "to");
      from = window.get(0).number(0, to);
      to = Math.min(to, window.get(1).number(0, Field.HUGE));
      if (to <= from) {
        throw entry.get("window_s").invalid("a span of time within the run");
      }
    }
    return new Condition(
        written,
        metric,
        groups,
        from,
        to,
        metric.isPercentile() ? entry.get("p").number(0, 100) : 0,
        entry.optional("each_type", Field::bool, false),
        ofDownstream ? entry.get("downstream").indexIn(downstreamNames) : -1,
        ofPool ? entry.get("pool").indexIn(poolNames) : -1,
        among(entry, metric),
        min * factor,
        max * factor);
  }
}
