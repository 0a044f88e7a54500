package io.tidewater.chaos.check;

import io.tidewater.chaos.history.Event;
import io.tidewater.chaos.history.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** What a history shows: for each promise, how many cases tested it and which broke it. */
public final class Verdict {
  private static final int EXAMPLES = 2;
  private static final int EXCERPT_EVENTS = 40;

  private final Map<Promise, Long> cases = new EnumMap<>(Promise.class);
  private final Map<Promise, Map<String, List<String>>> examples = new EnumMap<>(Promise.class);
  private final Map<Promise, Long> violations = new EnumMap<>(Promise.class);
  private final History history;

  private Verdict(History history) {
    this.history = history;
  }

  /** {@code skew} is how far the nodes' clocks may be from the clients'. */
  public static Verdict of(List<Event> events, Duration skew) {
    History history = new History(events, skew.toNanos() / 1_000);
    Verdict verdict = new Verdict(history);
    new JobChecks(history, verdict).run();
    new DedupCheck(history, verdict).run();
    new LeaseChecks(history, verdict).run();
    new RerunChecks(history, verdict).run();
    new PolicyChecks(history, verdict).run();
    new ClusterChecks(history, verdict).run();
    return verdict;
  }

  public Set<Promise> broken() {
    return violations.keySet();
  }

  public boolean passed() {
    return violations.isEmpty();
  }

  public String report() {
    StringBuilder text = new StringBuilder();
    examples.forEach((promise, byRule) ->
        byRule.forEach((rule, excerpts) ->
            excerpts.forEach(
                excerpt -> text.append("%s: %s%n%s%n".formatted(label(promise), rule, excerpt)))));
    text.append(new Pauses(history).report());
    text.append("%n%-16s %10s %10s%n".formatted("promise", "cases", "broken"));
    for (Promise promise : Promise.values()) {
      text.append(
          "%-16s %10d %10d%n"
              .formatted(
                  label(promise),
                  cases.getOrDefault(promise, 0L),
                  violations.getOrDefault(promise, 0L)));
    }
    List<String> untested =
        Arrays.stream(Promise.values())
            .filter(promise -> !cases.containsKey(promise))
            .map(Verdict::label)
            .toList();
    if (!untested.isEmpty()) {
      text.append("%nNOT TESTED, for lack of a case: %s%n".formatted(String.join(", ", untested)));
    }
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

  private static String label(Promise promise) {
    return promise.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
