package io.tidewater.chaos.check;

import io.tidewater.chaos.fault.FaultKind;
import io.tidewater.chaos.history.Event;
import io.tidewater.chaos.history.Event.Fault;
import io.tidewater.chaos.history.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What a history shows: for each promise, how many cases tested it and which broke it. */
public final class Verdict {
  private static final int EXAMPLES = 2;
  private static final int EXCERPT_EVENTS = 40;

  private final Map<Promise, Long> cases = new EnumMap<>(Promise.class);
  private final Map<Promise, Map<String, List<String>>> examples = new EnumMap<>(Promise.class);
  private final Map<Promise, Long> violations = new EnumMap<>(Promise.class);
  private final History history;
  private final Set<Promise> waived;

  private Verdict(History history, Set<Promise> waived) {
    this.history = history;
    this.waived = waived;
  }

  /**
   * Judges a history.
   *
   * @param skew how far the nodes' clocks may be from one another
   * @param waived promises that may go without a case. Any that they do have is judged
   */
  public static Verdict of(List<Event> events, Duration skew, Set<Promise> waived) {
    History history = new History(events, skew.toNanos() / 1_000);
    Verdict verdict = new Verdict(history, waived);
    new JobChecks(history, verdict).run();
    new DedupCheck(history, verdict).run();
    new LeaseChecks(history, verdict).run();
    new RerunChecks(history, verdict).run();
    new Charges(history, verdict).run();
    new OfferChecks(history, verdict).run();
    new ListingChecks(history, verdict).run();
    new RedriveChecks(history, verdict).run();
    history.clocks.check(verdict, history.faults);
    new PolicyChecks(history, verdict).run();
    new ExpiryChecks(history, verdict).run();
    new RunAgainChecks(history, verdict).run();
    new OrderChecks(history, verdict).run();
    new TickChecks(history, verdict).run();
    new BackupChecks(history, verdict).run();
    new ClusterChecks(history, verdict).run();
    return verdict;
  }

  public Set<Promise> broken() {
    return violations.keySet();
  }

  public boolean passed() {
    return violations.isEmpty() && unjudged().isEmpty();
  }

  /** The promises that the run should have tested, and had no case of. */
  public List<Promise> unjudged() {
    return withoutCase().filter(this::isOwed).toList();
  }

  private Stream<Promise> withoutCase() {
    return Arrays.stream(Promise.values()).filter(promise -> !cases.containsKey(promise));
  }

  /** Some promises have cases only in one fault, which a run may leave out. */
  private boolean isOwed(Promise promise) {
    return !waived.contains(promise)
        && switch (promise) {
          case REFUSAL -> hadFault(FaultKind.QUOTA.label());
          case OLD_DISK ->
              hadFault(FaultKind.OLD_MAJORITY.label()) || hadFault(FaultKind.LOST_MAJORITY.label());
          case DETOUR -> hadFault(Fault.UNREACHABLE) || hadFault(Fault.RESET);
          case BACKUP -> hadFault(FaultKind.BACKUP.label());
          default -> true;
        };
  }

  private boolean hadFault(String kind) {
    return history.faults.all.stream().anyMatch(fault -> fault.kind().equals(kind));
  }

  public String report() {
    StringBuilder text = new StringBuilder();
    examples.forEach((promise, byRule) ->
        byRule.forEach((rule, excerpts) ->
            excerpts.forEach(
                excerpt -> text.append("%s: %s%n%s%n".formatted(promise.label(), rule, excerpt)))));
    text.append(new Pauses(history).report()).append(history.clocks.report());
    text.append("%n%-16s %10s %10s%n".formatted("promise", "cases", "broken"));
    for (Promise promise : Promise.values()) {
      text.append(
          "%-16s %10d %10d%n"
              .formatted(
                  promise.label(),
                  cases.getOrDefault(promise, 0L),
                  violations.getOrDefault(promise, 0L)));
    }
    list(text, "Not part of this run", withoutCase().filter(promise -> !isOwed(promise)).toList());
    list(text, "NOT TESTED, for lack of a case, which fails the run", unjudged());
    return text.append(
            "%n%s: %d sends, %d jobs, %d deliveries%n"
                .formatted(
                    passed() ? "PASSED" : "FAILED",
                    history.sends.size(),
                    history.jobs.size(),
                    history.all(Event.Delivery.class).size()))
        .toString();
  }

  /** Counts one case. {@code breach} says what it means if it does not hold. */
  void expect(Promise promise, boolean holds, String breach, Supplier<List<?>> evidence) {
    cases.merge(promise, 1L, Long::sum);
    if (!holds) {
      violations.merge(promise, 1L, Long::sum);
      List<String> excerpts =
          examples
              .computeIfAbsent(promise, key -> new LinkedHashMap<>())
              .computeIfAbsent(breach, key -> new ArrayList<>());
      if (excerpts.size() < EXAMPLES) {
        excerpts.add(
            String.join(
                "",
                evidence.get().stream()
                    .limit(EXCERPT_EVENTS)
                    .map(each -> "    " + each + "\n")
                    .toList()));
      }
    }
  }

  /** The evidence is all that happened to the ID, and the faults since it was first sent. */
  void expect(Promise promise, boolean holds, String breach, History.Id id) {
    expect(
        promise,
        holds,
        breach,
        () -> {
          List<Event> events = id.events();
          long start = id.sends.stream().mapToLong(Event.Send::start).min().orElse(0);
          long end = id.jobs.stream().mapToLong(Job::finishedBy).max().orElse(Job.NEVER);
          history.faults.during(start, end).stream().limit(3).forEach(events::add);
          return events;
        });
  }

  private static void list(StringBuilder text, String heading, List<Promise> promises) {
    if (!promises.isEmpty()) {
      List<String> labels = promises.stream().map(Promise::label).toList();
      text.append("%n%s: %s%n".formatted(heading, String.join(", ", labels)));
    }
  }
}
