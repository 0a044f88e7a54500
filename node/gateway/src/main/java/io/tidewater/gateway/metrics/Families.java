package io.tidewater.gateway.metrics;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.tidewater.protocol.Histogram;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The metrics of one scrape. */
final class Families {
  private final List<MetricSnapshot> snapshots = new ArrayList<>();

  List<MetricSnapshot> snapshots() {
    return snapshots;
  }

  void gauge(String name, String help, long value) {
    gauge(name, help, Map.of(Labels.EMPTY, (double) value));
  }

  void gauge(String name, String help, Map<Labels, Double> values) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
    values.forEach((labels, value) ->
        gauge.dataPoint(
            GaugeSnapshot.GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
    snapshots.add(gauge.build());
  }

  void histogram(String name, String help, Histogram.Counts counts) {
    double[] ends = new double[counts.buckets().length];
    Arrays.setAll(
        ends,
        i -> i == ends.length - 1 ? Double.POSITIVE_INFINITY : Histogram.endMillisOf(i) / 1000.0);
    snapshots.add(
        HistogramSnapshot.builder()
            .name(name)
            .help(help)
            .dataPoint(
                HistogramSnapshot.HistogramDataPointSnapshot.builder()
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(ends, counts.buckets()))
                    .sum(counts.sumMillis() / 1000.0)
                    .build())
            .build());
  }

  /** The name gains {@code _total}. */
  void counter(String name, String help, long value) {
    snapshots.add(
        CounterSnapshot.builder()
            .name(name)
            .help(help)
            .dataPoint(
                CounterSnapshot.CounterDataPointSnapshot.builder().value((double) value).build())
            .build());
  }

  void counter(String name, String help, String label, Map<?, Long> values) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name(name).help(help);
    values.forEach((key, value) ->
        counter.dataPoint(
            CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(Labels.of(label, key.toString()))
                .value(value.doubleValue())
                .build()));
    snapshots.add(counter.build());
  }
}
