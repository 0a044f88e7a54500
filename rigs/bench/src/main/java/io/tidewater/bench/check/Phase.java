package io.tidewater.bench.check;

import io.tidewater.bench.check.Machine.Second;
import io.tidewater.bench.plan.Ticks;
import io.tidewater.bench.workload.Schedule;
import io.tidewater.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of a run under one load, with what the machines did meanwhile. NaN means that a figure
 * could not be measured.
 *
 * @param stolenShare the highest of any machine, as is {@code busyShare}
 * @param busiestThreadShare the time for which the busiest generator thread ran or waited for a
 *     core
 * @param busiestPart the machine of that thread, from 1
 */
public record Phase(
    int fromSeconds,
    int toSeconds,
    double enqueueP99Millis,
    double serverMicrosPerSend,
    double syncP99Millis,
    double writtenBytesPerSecond,
    double readBytesPerSecond,
    double stolenShare,
    double busyShare,
    double generatorMicrosPerSend,
    double lagP99Millis,
    double busiestThreadShare,
    int busiestPart) {
  private static final int PHASES_MAX = 10;

  /** A stretch with no change is divided, so that no phase is over a fifth of the run. */
  private static final int PHASES_MIN = 5;

  /** Work queues up before a thread that is this busy, and the delay counts as the servers'. */
  private static final double SATURATED_SHARE = 0.9;

  public boolean generatorIsLimit() {
    return busiestThreadShare >= SATURATED_SHARE || lagP99Millis > Verdict.LAG_P99_MILLIS_MAX;
  }

  static List<Phase> of(Ledger ledger, Usage usage) {
    List<Integer> edges = edgesOf(ledger.workload);
    return IntStream.range(1, edges.size())
        .mapToObj(i -> measure(ledger, usage, edges.get(i - 1), edges.get(i)))
        .toList();
  }

  private static List<Integer> edgesOf(Workload workload) {
    int end = (int) Math.ceil(workload.durationSeconds());
    List<Integer> changes =
        Stream.concat(
                Stream.of(workload.offered()),
                workload.downstreams().stream().map(Workload.Downstream::capacity))
            .flatMap(Phase::changesOf)
            .filter(second -> second > 0 && second < end)
            .distinct()
            .sorted()
            .toList();
    List<Integer> edges = divided(changes, end);
    return edges.size() <= PHASES_MAX + 1 ? edges : divided(List.of(), end);
  }

  private static Stream<Integer> changesOf(Schedule schedule) {
    return IntStream.range(1, schedule.times().length)
        .filter(step -> schedule.values()[step] != schedule.values()[step - 1])
        .mapToObj(step -> (int) schedule.times()[step]);
  }

  private static List<Integer> divided(List<Integer> changes, int end) {
    List<Integer> edges = new ArrayList<>(List.of(0));
    for (int to : Stream.concat(changes.stream(), Stream.of(end)).toList()) {
      int from = edges.getLast();
      int parts = Math.ceilDiv(to - from, Math.ceilDiv(end, PHASES_MIN));
      IntStream.rangeClosed(1, parts).forEach(part -> edges.add(from + (to - from) * part / parts));
    }
    return edges;
  }

  private static Phase measure(Ledger ledger, Usage usage, int from, int to) {
    int fromTicks = Ticks.ofSeconds(from);
    int toTicks = Ticks.ofSeconds(to);
    IntPredicate planned =
        send -> ledger.plannedAt[send] >= fromTicks && ledger.plannedAt[send] < toTicks;
    Ranking enqueues = new Ranking(ledger.sends, planned, ledger::enqueueTicks);
    List<List<Second>> machines =
        usage.machines().stream()
            .map(machine ->
                machine.seconds().stream()
                    .filter(second -> Math.round(second.from()) >= from)
                    .filter(second -> Math.round(second.to()) <= to)
                    .toList())
            .toList();
    List<Second> first = machines.isEmpty() ? List.of() : machines.getFirst();
    int busiest =
        IntStream.range(0, machines.size())
            .boxed()
            .max(Comparator.comparingDouble(i -> mean(machines.get(i), Second::busiestThreadShare)))
            .orElse(0);
    double generatorMicros =
        machines.stream().flatMap(List::stream).mapToDouble(Second::generatorMicros).sum();
    return new Phase(
        from,
        to,
        enqueues.millisAt(99),
        (serverMicrosAt(usage, to) - serverMicrosAt(usage, from)) / enqueues.count(),
        usage.machines().isEmpty() ? Double.NaN : syncP99(usage.machines().getFirst(), from, to),
        perSecond(first, Second::writtenBytes),
        perSecond(first, Second::readBytes),
        highest(machines, Second::stolenShare),
        highest(machines, Second::busyShare),
        machines.isEmpty() ? Double.NaN : generatorMicros / enqueues.count(),
        new Ranking(ledger.sends, planned, ledger::lagTicks).millisAt(99),
        highest(machines, Second::busiestThreadShare),
        busiest + 1);
  }

  private static double serverMicrosAt(Usage usage, int seconds) {
    return usage.samples().stream()
        .min(Comparator.comparingDouble(sample -> Math.abs(sample.seconds() - seconds)))
        .map(Usage.Sample::cpuMicros)
        .map(Long::doubleValue)
        .orElse(Double.NaN);
  }

  private static double syncP99(Machine machine, int from, int to) {
    List<Integer> micros = machine.syncMicros();
    long first = Math.round(from / Machine.SYNC_PERIOD_SECONDS);
    long end = Math.round(to / Machine.SYNC_PERIOD_SECONDS);
    Ranking syncs = new Ranking(micros.size(), i -> i >= first && i < end, micros::get);
    return syncs.count() == 0 ? Double.NaN : syncs.at(99) / 1e3;
  }

  private static double highest(
      List<List<Second>> machines, Function<Second, @Nullable Double> share) {
    return machines.stream().mapToDouble(seconds -> mean(seconds, share)).max().orElse(Double.NaN);
  }

  private static double perSecond(List<Second> seconds, Function<Second, @Nullable Long> bytes) {
    return mean(seconds, bytes)
        * seconds.size()
        / seconds.stream().mapToDouble(second -> second.to() - second.from()).sum();
  }

  private static double mean(
      List<Second> seconds, Function<Second, ? extends @Nullable Number> figure) {
    return seconds.stream()
        .<@Nullable Number>map(figure)
        .filter(Objects::nonNull)
        .mapToDouble(Number::doubleValue)
        .average()
        .orElse(Double.NaN);
  }
}
