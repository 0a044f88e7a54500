package io.tidewater.gateway.metrics;

import io.prometheus.metrics.model.snapshots.Labels;
import io.tidewater.gateway.json.TypeSummary;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The backlog by queue, and for the types that are furthest behind. */
record BacklogGauges(long nowMillis) {
  static final int TYPES_MAX = 50;

  private static final double BEHIND_SECONDS = 1;

  void addTo(
      Families families,
      List<TypeSummary> types,
      List<Causes.Held> held,
      UnaryOperator<String> queueLabel) {
    Function<TypeSummary, Labels> byQueue =
        type -> Labels.of("queue", queueLabel.apply(type.name().queue()));
    families.gauge(
        "tidewater_jobs_unfinished",
        "Unfinished jobs in the shards led here",
        sum(types, byQueue, type -> type.log().unfinished()));
    families.gauge(
        "tidewater_jobs_delayed",
        "Those of them that are not yet due",
        sum(types, byQueue, type -> type.log().delayed()));
    families.gauge(
        "tidewater_jobs_blocked",
        "Those of the unfinished that wait behind others of their order key",
        sum(types, byQueue, type -> type.log().blocked()));
    families.gauge(
        "tidewater_jobs_dead",
        "Dead letters in the shards led here",
        sum(types, byQueue, type -> type.log().dead()));
    families.gauge(
        "tidewater_jobs_running",
        "Leases on record in the shards led here, and this dispatcher's others",
        sum(
            types,
            byQueue,
            type -> type.log().recordedLeases() + type.dispatch().unrecordedLeases()));
    families.gauge(
        "tidewater_job_bytes",
        "The size of the jobs in the shards led here",
        sum(types, byQueue, type -> type.log().bytes()));
    families.gauge(
        "tidewater_oldest_job_age_seconds",
        "How long the oldest waiting job has been due",
        merge(types, byQueue, this::ageSeconds, Math::max));
    families.gauge(
        "tidewater_types_age_unknown",
        "Types whose blocked jobs may be older than that",
        sum(types, byQueue, type -> type.log().isAgeUnknown() ? 1 : 0));

    families.gauge(
        "tidewater_types_waiting",
        "Types whose jobs wait, by cause",
        held.stream()
            .collect(
                Collectors.toMap(
                    type ->
                        Labels.of("queue", queueLabel.apply(type.queue()), "cause", type.cause()),
                    _ -> 1.0,
                    Double::sum)));

    List<TypeSummary> behind =
        types.stream()
            .filter(type -> ageSeconds(type) > BEHIND_SECONDS)
            .sorted(Comparator.comparingDouble(this::ageSeconds).reversed())
            .limit(TYPES_MAX)
            .toList();
    families.gauge(
        "tidewater_type_oldest_job_age_seconds",
        "The same age, for the " + TYPES_MAX + " types furthest behind",
        merge(
            behind,
            type -> Labels.of("queue", type.name().queue(), "type", type.name().type()),
            this::ageSeconds,
            Math::max));
  }

  private double ageSeconds(TypeSummary type) {
    return type.oldestAgeMillis(nowMillis) / 1000.0;
  }

  private static Map<Labels, Double> sum(
      List<TypeSummary> types,
      Function<TypeSummary, Labels> labels,
      ToLongFunction<TypeSummary> value) {
    return merge(types, labels, type -> (double) value.applyAsLong(type), Double::sum);
  }

  private static Map<Labels, Double> merge(
      List<TypeSummary> types,
      Function<TypeSummary, Labels> labels,
      Function<TypeSummary, Double> value,
      BinaryOperator<Double> combine) {
    return types.stream().collect(Collectors.toMap(labels, value, combine));
  }
}
