package io.tidewater.bench.check;

import io.tidewater.bench.log.Records;
import io.tidewater.bench.log.Table;
import io.tidewater.bench.plan.Roster;
import io.tidewater.bench.plan.Ticks;
import io.tidewater.bench.plan.Turn;
import io.tidewater.bench.workload.Condition;
import io.tidewater.bench.workload.Schedule;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Measures a workload's conditions on a checked ledger. Percentiles are exact, by nearest rank. */
final class Metrics {
  private final Ledger ledger;
  private final List<Usage.Retained> retained;

  Metrics(Ledger ledger, List<Usage.Retained> retained) {
    this.ledger = ledger;
    this.retained = retained;
  }

  Verdict.Measured measure(Condition condition) {
    int from = Ticks.ofSeconds(condition.fromSeconds());
    int to = Ticks.ofSeconds(condition.toSeconds());
    IntPredicate inGroups =
        send -> condition.groups().get(ledger.group(send)) && isAmong(condition, send);
    IntPredicate planned = send -> within(ledger.plannedAt[send], from, to) && inGroups.test(send);
    IntPredicate due =
        send -> ledger.jobs[send] && within(ledger.dueAt[send], from, to) && inGroups.test(send);
    IntPredicate waiting =
        send -> ledger.jobs[send] && within(waitCountsAt(send), from, to) && inGroups.test(send);
    return switch (condition.metric()) {
      case ENQUEUE_MS -> percentile(condition, planned, ledger::enqueueTicks);
      case WAIT_MS -> percentile(condition, waiting, ledger::waitTicks);
      case FINISH_MS -> percentile(condition, waiting, ledger::finishTicks);
      case BACKLOG -> measured(condition, mostBacklog(condition));
      case DOWNSTREAM_USE -> measured(condition, downstreamUse(condition, from, to));
      case EXTRA_RUNS -> extraRuns(condition, due);
      case FAILED_RUNS -> failedRuns(condition, due);
      case SLOT_SHARE -> measured(condition, slotShare(condition, from, to));
      case START_SHARE -> startShare(condition, from, to);
      case TURN_SHARE -> turnShare(condition, from, to);
      case MEMORY_PER_JOB -> memoryPerJob(condition);
    };
  }

  /** When its wait began. A key that came free only in the drain counts as the sending ends. */
  private int waitCountsAt(int job) {
    int last = Ticks.ofSeconds(ledger.workload.durationSeconds()) - 1;
    return Math.max(ledger.dueAt[job], Math.min(ledger.waitsFrom(job), last));
  }

  private boolean isAmong(Condition condition, int send) {
    if (condition.among() == null) {
      return true;
    }
    Turn turn = ledger.turn(send);
    return condition.among().includes(turn.tenant(), turn.priority());
  }

  private static boolean within(int at, int from, int to) {
    return at >= from && at < to;
  }

  private static Verdict.Measured measured(Condition condition, double value) {
    String note = Double.isInfinite(value) ? "some of these never happened" : "";
    return new Verdict.Measured(condition, value, condition.allows(value), note);
  }

  private static Verdict.Measured noJobs(Condition condition) {
    return new Verdict.Measured(condition, Double.NaN, true, "no job falls in this window");
  }

  private Verdict.Measured percentile(
      Condition condition, IntPredicate picked, IntUnaryOperator ticks) {
    if (condition.eachType()) {
      return worstType(condition, picked, ticks);
    }
    double millis = new Ranking(ledger.sends, picked, ticks).millisAt(condition.percentile());
    return Double.isNaN(millis) ? noJobs(condition) : measured(condition, millis);
  }

  private Verdict.Measured worstType(
      Condition condition, IntPredicate picked, IntUnaryOperator ticks) {
    // One sort orders the values within each type.
    long[] keys =
        IntStream.range(0, ledger.sends)
            .parallel()
            .filter(picked)
            .mapToLong(send -> (long) ledger.type[send] << 32 | Math.max(0, ticks.applyAsInt(send)))
            .toArray();
    Arrays.parallelSort(keys);
    Verdict.Measured worst = noJobs(condition);
    long worstKey = 0;
    for (int first = 0, end = 0; first < keys.length; first = end) {
      while (end < keys.length && keys[end] >> 32 == keys[first] >> 32) {
        end++;
      }
      long key = keys[first + Ranking.rank(end - first, condition.percentile())];
      Verdict.Measured one = measured(condition, Ranking.millis((int) key));
      if (first == 0 || (one.ok() == worst.ok() ? one.value() > worst.value() : !one.ok())) {
        worst = one;
        worstKey = key;
      }
    }
    if (!worst.note().isEmpty()) {
      return worst;
    }
    int type = (int) (worstKey >> 32);
    int value = (int) worstKey;
    int job =
        IntStream.range(0, ledger.sends)
            .parallel()
            .filter(send -> ledger.type[send] == type && picked.test(send))
            .filter(send -> Math.max(0, ticks.applyAsInt(send)) == value)
            .findFirst()
            .orElseThrow();
    return new Verdict.Measured(condition, worst.value(), worst.ok(), describe(job));
  }

  /** One job often decides a rare type's percentile, and its story says where to look. */
  private String describe(int job) {
    return "set by a job of type %d in %s, sent at %.3f s, saved in %.0f ms, due at %.3f s and free to start at %.3f s"
        .formatted(
            ledger.type[job],
            ledger.workload.groups().get(ledger.group(job)).name(),
            Ticks.toSeconds(ledger.plannedAt[job]),
            Ranking.millis(ledger.enqueueTicks(job)),
            Ticks.toSeconds(ledger.dueAt[job]),
            Ticks.toSeconds(ledger.waitsFrom(job)));
  }

  /** How far the generator fell behind its plan, in milliseconds. */
  double lagMillis(double percentile) {
    return ledger.sends == 0
        ? 0
        : new Ranking(ledger.sends, _ -> true, ledger::lagTicks).millisAt(percentile);
  }

  /** Jobs due and not finished, at each whole second. */
  long[] backlog(BitSet groups) {
    long[] backlog =
        Span.covering(ledger.sends)
            .map(span -> backlogSteps(groups, span))
            .reduce((some, more) ->
                IntStream.range(0, some.length).mapToLong(i -> some[i] + more[i]).toArray())
            .orElseThrow();
    Arrays.parallelPrefix(backlog, Long::sum);
    return backlog;
  }

  private long[] backlogSteps(BitSet groups, Span span) {
    long[] backlog = new long[(int) Math.ceil(ledger.workload.deadlineSeconds()) + 1];
    for (int job = span.from(); job < span.to(); job++) {
      int enters = Math.ceilDiv(ledger.dueAt[job], Ticks.PER_SECOND);
      int leaves = Math.ceilDiv(ledger.finishedAt[job], Ticks.PER_SECOND);
      if (ledger.jobs[job]
          && enters < Math.min(leaves, backlog.length)
          && groups.get(ledger.group(job))) {
        backlog[enters]++;
        if (leaves < backlog.length) {
          backlog[leaves]--;
        }
      }
    }
    return backlog;
  }

  private double mostBacklog(Condition condition) {
    int first = (int) Math.ceil(condition.fromSeconds());
    int last = Math.max(first, (int) condition.toSeconds());
    return Arrays.stream(backlog(condition.groups()), first, last + 1).max().orElseThrow();
  }

  private double downstreamUse(Condition condition, int from, int to) {
    Table calls = ledger.records.calls;
    long passed =
        IntStream.range(0, calls.rows())
            .parallel()
            .filter(row -> calls.get(row, Records.DOWNSTREAM) == condition.downstream())
            .filter(row -> condition.groups().get(calls.get(row, Records.GROUP)))
            .filter(row -> within(calls.get(row, Records.PASSED_AT), from, to))
            .count();
    Schedule capacity = ledger.workload.downstreams().get(condition.downstream()).capacity();
    return passed / capacity.integral(condition.fromSeconds(), condition.toSeconds());
  }

  private Verdict.Measured extraRuns(Condition condition, IntPredicate picked) {
    long jobs = IntStream.range(0, ledger.sends).parallel().filter(picked).count();
    double extra =
        ledger.extraRuns.entrySet().stream()
            .filter(job -> picked.test(job.getKey()))
            .mapToLong(Map.Entry::getValue)
            .sum();
    return jobs == 0 ? noJobs(condition) : measured(condition, extra / jobs);
  }

  private Verdict.Measured failedRuns(Condition condition, IntPredicate picked) {
    long jobs = IntStream.range(0, ledger.sends).parallel().filter(picked).count();
    Table runs = ledger.records.runs;
    double failed =
        runsOf(condition)
            .filter(row -> runs.get(row, Records.FAILED) == 1)
            .filter(row -> picked.test(runs.get(row, Records.SEND)))
            .count();
    return jobs == 0 ? noJobs(condition) : measured(condition, failed / jobs);
  }

  private double slotShare(Condition condition, int from, int to) {
    Table runs = ledger.records.runs;
    double heldTicks =
        runsOf(condition)
            .mapToLong(row ->
                Math.max(
                    0,
                    Math.min(to, runs.get(row, Records.ENDED_AT))
                        - Math.max(from, runs.get(row, Records.STARTED_AT))))
            .sum();
    long slots =
        ledger.workload.pools().stream().mapToLong(p -> (long) p.workers() * p.slots()).sum();
    return heldTicks / (to - from) / slots;
  }

  private Verdict.Measured startShare(Condition condition, int from, int to) {
    BitSet workers = new BitSet();
    Roster.of(ledger.workload).stream()
        .filter(step -> step.pool() == condition.pool())
        .forEach(step -> workers.set(step.worker()));
    return shareOfStarts(
        condition, from, to, row -> workers.get(ledger.records.runs.get(row, Records.WORKER)));
  }

  private Verdict.Measured turnShare(Condition condition, int from, int to) {
    return shareOfStarts(
        condition, from, to, row -> isAmong(condition, ledger.records.runs.get(row, Records.SEND)));
  }

  private Verdict.Measured shareOfStarts(
      Condition condition, int from, int to, IntPredicate counts) {
    Table runs = ledger.records.runs;
    OptionalDouble share =
        runsOf(condition)
            .filter(row -> within(runs.get(row, Records.STARTED_AT), from, to))
            .map(row -> counts.test(row) ? 1 : 0)
            .average();
    return share.isEmpty() ? noJobs(condition) : measured(condition, share.getAsDouble());
  }

  /** The rows of the runs of the condition's groups. */
  private IntStream runsOf(Condition condition) {
    Table runs = ledger.records.runs;
    return IntStream.range(0, runs.rows())
        .parallel()
        .filter(row -> runs.get(row, Records.SEND) != Records.CORRUPTED)
        .filter(row -> condition.groups().get(ledger.group(runs.get(row, Records.SEND))));
  }

  private Verdict.Measured memoryPerJob(Condition condition) {
    Usage.Retained before = retainedAt(condition.fromSeconds());
    Usage.Retained after = retainedAt(condition.toSeconds());
    if (before == null || after == null) {
      return new Verdict.Measured(
          condition, Double.NaN, false, "the servers' retained memory could not be read");
    }
    long growth =
        backlogAt(condition, condition.toSeconds()) - backlogAt(condition, condition.fromSeconds());
    return growth <= 0
        ? new Verdict.Measured(condition, Double.NaN, false, "the backlog did not grow")
        : measured(condition, (after.bytes() - before.bytes()) / (double) growth);
  }

  private long backlogAt(Condition condition, double seconds) {
    int at = Ticks.ofSeconds(seconds);
    return IntStream.range(0, ledger.sends)
        .filter(job -> ledger.jobs[job])
        .filter(job -> ledger.dueAt[job] <= at && at < ledger.finishedAt[job])
        .filter(job -> condition.groups().get(ledger.group(job)))
        .count();
  }

  private Usage.@Nullable Retained retainedAt(double seconds) {
    return retained.stream().filter(r -> r.seconds() == seconds).findAny().orElse(null);
  }
}
