package io.tidewater.control.history;

import static io.tidewater.protocol.History.SAMPLE_MILLIS;
import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import io.tidewater.protocol.History.Flow;
import io.tidewater.protocol.History.Sample;
import io.tidewater.protocol.NodeStats.Space;
import io.tidewater.protocol.Reading;
import io.tidewater.protocol.TypeName;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Makes samples, and averages the old ones. */
final class Samples {
  private static final long FINE_MILLIS = 30 * 60_000;
  private static final long COARSE_SPAN_MILLIS = 120_000;
  private static final int SILENT_MAX = 8;
  private static final int LEADERS = 8;

  private static final List<Comparator<Flow>> RANKS =
      List.of(
          comparingLong(Flow::waiting).thenComparingDouble(Samples::trafficOf),
          comparingDouble(Samples::trafficOf).thenComparingLong(Flow::waiting));

  /** Which of two nodes' accounts of one span is kept. */
  private static final Comparator<Sample> BY_WORTH =
      comparingLong(Sample::spanMillis)
          .thenComparing(sample -> !sample.partial())
          .thenComparingLong(sample -> -sample.timeMillis());

  private Samples() {}

  static Sample of(
      long timeMillis,
      boolean partial,
      List<Space> spaces,
      List<Integer> silent,
      List<Reading> all) {
    boolean exhausted = spaces.stream().anyMatch(Space::exhausted);
    boolean atQueueQuota = spaces.stream().anyMatch(space -> !space.fullQueues().isEmpty());
    return new Sample(
        timeMillis,
        SAMPLE_MILLIS,
        partial,
        exhausted || atQueueQuota,
        silent.stream().limit(SILENT_MAX).toList(),
        fewOf(all.stream().filter(Reading::isOfQueue).map(Samples::flowOf).toList(), 1),
        (atQueueQuota && !exhausted) ? true : null);
  }

  /** One for each span, in order. */
  static List<Sample> thin(Stream<Sample> samples, long nowMillis) {
    long firstFine = (nowMillis - FINE_MILLIS) / COARSE_SPAN_MILLIS;
    return group(samples, sample -> sample.timeMillis() / COARSE_SPAN_MILLIS).entrySet().stream()
        .flatMap(span ->
            span.getKey() < firstFine
                ? Stream.of(coarse(span.getValue()))
                : distinct(span.getValue()))
        .toList();
  }

  private static Stream<Sample> distinct(List<Sample> samples) {
    return group(samples.stream(), sample -> sample.timeMillis() / SAMPLE_MILLIS).values().stream()
        .map(rivals -> Collections.max(rivals, BY_WORTH));
  }

  private static Sample coarse(List<Sample> samples) {
    Sample best = Collections.max(samples, BY_WORTH);
    if (samples.size() == 1 || best.spanMillis() > SAMPLE_MILLIS) {
      return best;
    }
    List<Sample> all = distinct(samples).toList();
    List<Sample> whole = all.stream().filter(sample -> !sample.partial()).toList();
    List<Sample> refusing = all.stream().filter(Sample::refusing).toList();
    boolean exhausted = refusing.stream().anyMatch(sample -> sample.queueQuotasOnly() == null);
    return new Sample(
        all.getLast().timeMillis(),
        all.size() * SAMPLE_MILLIS,
        whole.isEmpty(),
        !refusing.isEmpty(),
        all.stream().flatMap(each -> each.silent().stream()).distinct().limit(SILENT_MAX).toList(),
        fewOf(whole.stream().flatMap(each -> each.queues().stream()).toList(), whole.size()),
        (refusing.isEmpty() || exhausted) ? null : true);
  }

  /** The means of the leading queues over so many samples, and of the rest as one. */
  private static List<Flow> fewOf(List<Flow> flows, int samples) {
    List<Flow> queues = sums(flows.stream(), Flow::queue, samples);
    if (queues.size() <= RANKS.size() * LEADERS) {
      return queues;
    }
    List<Flow> named = queues.stream().filter(flow -> !flow.queue().equals(TypeName.ANY)).toList();
    Set<String> kept = Readings.leaders(named, RANKS, LEADERS).map(Flow::queue).collect(toSet());
    return sums(
        flows.stream(), flow -> kept.contains(flow.queue()) ? flow.queue() : TypeName.ANY, samples);
  }

  private static List<Flow> sums(Stream<Flow> flows, Function<Flow, String> name, int samples) {
    return group(flows, name).entrySet().stream()
        .map(queue -> mean(queue.getKey(), queue.getValue(), samples))
        .toList();
  }

  private static Flow mean(String queue, Collection<Flow> flows, int samples) {
    ToDoubleFunction<ToDoubleFunction<Flow>> mean =
        figure -> flows.stream().mapToDouble(figure).sum() / samples;
    return new Flow(
        queue,
        Math.round(mean.applyAsDouble(Flow::waiting)),
        Math.round(mean.applyAsDouble(Flow::delayed)),
        Math.round(mean.applyAsDouble(Flow::running)),
        flows.stream().mapToLong(Flow::oldestAgeMillis).max().orElse(0),
        mean.applyAsDouble(Flow::enqueued),
        mean.applyAsDouble(Flow::completed),
        mean.applyAsDouble(Flow::failed));
  }

  private static Flow flowOf(Reading queue) {
    return new Flow(
        queue.name().queue(),
        queue.waiting(),
        Math.max(0, queue.delayed()),
        queue.started(),
        queue.oldestAgeMillis(),
        queue.enqueued(),
        queue.completed(),
        queue.failed());
  }

  private static double trafficOf(Flow flow) {
    return flow.enqueued() + flow.completed() + flow.failed();
  }

  private static <T, K extends Comparable<K>> Map<K, List<T>> group(
      Stream<T> items, Function<T, K> key) {
    return items.collect(groupingBy(key, TreeMap::new, toList()));
  }
}
