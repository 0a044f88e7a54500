package io.tidewater.bench.check;

import io.tidewater.bench.check.Tally.Kind;
import io.tidewater.bench.plan.Payloads;
import io.tidewater.bench.plan.Ticks;
import io.tidewater.bench.workload.Condition;
import io.tidewater.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The result of a run: the six rules that every run must meet, and the workload's conditions. */
public record Verdict(
    Workload workload,
    Tally tally,
    List<Rule> rules,
    List<Measured> conditions,
    double lagP99Millis,
    long sends,
    long savedPayloadBytes,
    Usage usage,
    List<Phase> phases,
    Timeline timeline) {
  public static final double LAG_P99_MILLIS_MAX = 5;

  private static final List<Kind> NEVER_EXCUSED =
      List.of(
          Kind.LOST,
          Kind.CORRUPTED,
          Kind.EARLY_STARTS,
          Kind.EARLY_RETRIES,
          Kind.DEAD_TOO_SOON,
          Kind.DOUBLED,
          Kind.OUT_OF_ORDER,
          Kind.OVERLAPPING);

  /** {@code problems} says, in words, each way in which the rule was broken. */
  public record Rule(String text, List<String> problems) {
    public boolean ok() {
      return problems.isEmpty();
    }
  }

  /** {@code value} is NaN or infinite only with a {@code note} that says why. */
  public record Measured(Condition condition, double value, boolean ok, String note) {}

  public static Verdict of(
      Ledger ledger, Payloads names, Leftovers leftovers, Usage usage, double skewMillis) {
    Tally tally = Checker.check(ledger, leftovers, Ticks.ofSeconds(skewMillis / 1_000));
    Function<List<Kind>, List<String>> problems =
        kinds ->
            kinds.stream()
                .filter(kind -> tally.count(kind) > 0)
                .map(kind -> describe(kind, tally, ledger, names))
                .toList();
    List<String> limits = new ArrayList<>(problems.apply(List.of(Kind.REFUSED, Kind.UNANSWERED)));
    limits.addAll(usage.breaches());
    List<Rule> rules =
        List.of(
            new Rule("Every enqueue is accepted, within the memory and disk bounds", limits),
            new Rule(
                "Every saved job finishes in time, intact",
                problems.apply(List.of(Kind.LOST, Kind.OVERDUE, Kind.UNCHECKED, Kind.CORRUPTED))),
            new Rule(
                "No job or retry starts early",
                problems.apply(List.of(Kind.EARLY_STARTS, Kind.EARLY_RETRIES))),
            new Rule("No job dies with attempts left", problems.apply(List.of(Kind.DEAD_TOO_SOON))),
            new Rule("A repeated ID makes one job", problems.apply(List.of(Kind.DOUBLED))),
            new Rule(
                "An order key's jobs run in order, one at a time",
                problems.apply(List.of(Kind.OUT_OF_ORDER, Kind.OVERLAPPING))));
    Workload workload = ledger.workload;
    Metrics metrics = new Metrics(ledger, usage.retained());
    double lastSample = usage.samples().isEmpty() ? 0 : usage.samples().getLast().seconds();
    return new Verdict(
        workload,
        tally,
        rules,
        workload.conditions().stream().map(metrics::measure).toList(),
        metrics.lagMillis(99),
        ledger.sends,
        ledger.savedPayloadBytes,
        usage,
        Phase.of(ledger, usage),
        Timeline.of(ledger, metrics, Math.max(workload.durationSeconds(), Math.floor(lastSample))));
  }

  private static String describe(Kind kind, Tally tally, Ledger ledger, Payloads names) {
    String examples =
        tally.examples(kind).stream()
            .map(send ->
                "%s sent at %.3f s"
                    .formatted(ledger.idOf(send, names), Ticks.toSeconds(ledger.plannedAt[send])))
            .collect(Collectors.joining(", "));
    return "%s: %,d%s"
        .formatted(
            kind.name().toLowerCase(Locale.ROOT).replace('_', ' '),
            tally.count(kind),
            examples.isEmpty() ? "" : " (" + examples + ")");
  }

  /**
   * The generator fell behind, so the queue was not offered the load as written. That excuses what
   * was slow, but no wrong answer: such a run has failed.
   */
  public boolean isVoid() {
    return lagP99Millis > LAG_P99_MILLIS_MAX
        && usage.breaches().isEmpty()
        && NEVER_EXCUSED.stream().allMatch(kind -> tally.count(kind) == 0);
  }

  public boolean rulesHeld() {
    return rules.stream().allMatch(Rule::ok);
  }

  public boolean passed() {
    return !isVoid() && rulesHeld() && conditions.stream().allMatch(Measured::ok);
  }
}
