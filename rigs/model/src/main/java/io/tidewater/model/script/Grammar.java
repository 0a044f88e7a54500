package io.tidewater.model.script;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Every verb and option of a script, and the drawing of scripts. Any step may follow any. */
public final class Grammar {
  public static final List<String> TYPES = List.of("t", "u");

  /** The verbs that act on nodes, and not through an interface. */
  public static final Set<String> UPSETS =
      Set.of("slow-reads", "spill", "restart", "failover", "power-cut", "split", "move", "restore");

  /** A step that only SQS has, and so is never drawn. */
  public static final String FIND_QUEUE = "find-queue";

  /** Steps that only some runs can play, and so are put into drawn scripts afterwards. */
  private static final Set<String> DISASTERS = Set.of("backup", "merge", "salvage", "accept-loss");

  private static final String TIMES = "200 700 2000 5000 60000";

  /** An option is drawn so many times in a hundred, with one of its values or as a flag. */
  private record Option(String name, int percent, String values) {}

  private record Verb(String name, int weight, List<Option> options) {
    Verb(String name, int weight, Option... options) {
      this(name, weight, List.of(options));
    }
  }

  private static final Option ID = new Option("id", 50, "b c long");
  private static final Option ORDER = new Option("order", 25, "k k k j");
  private static final Option QUEUE = new Option("queue", 6, "r");
  private static final Option TYPE = new Option("type", 15, String.join(" ", TYPES));
  private static final Option TENANT = new Option("tenant", 15, "x y");
  private static final Option BESIDE = new Option("&", 20, "");
  private static final Option BACK = new Option("back", 15, "1 2 3");
  private static final Option CLEAR = new Option("clear", 15, "");
  private static final Option OLDER = new Option("older", 20, "1 200 2000");
  private static final Option NEWER = new Option("newer", 20, TIMES);
  private static final Option[] BULK = {
    QUEUE,
    TYPE,
    TENANT,
    OLDER,
    NEWER,
    new Option("keys", 20, "a a b c"),
    new Option("dry-run", 20, ""),
    BESIDE
  };

  private static final List<Verb> POLICIES =
      List.of(
          policy("set-retry", 3, "none 0 200 2000 60000 0,0,0 200,5000"),
          policy("set-lease", 2, TIMES),
          policy("set-remember", 2, TIMES),
          policy("set-expires", 2, TIMES),
          policy("set-keep-dead", 2, TIMES),
          policy("set-keep-finished", 5, "700 5000 60000 60000"),
          policy("set-paused", 2, "1 1 0"),
          policy("set-concurrency", 2, "1 1 2"),
          new Verb("set-key-concurrency", 2, new Option("to", 100, "1 2 2 3"), CLEAR, QUEUE),
          policy("set-rate", 2, "1 2 50"),
          policy("set-limit", 2, "1"),
          new Verb("resize-limit", 1, new Option("to", 100, "1 2")));

  private static final List<Verb> CALLS =
      List.of(
          new Verb(
              "enqueue",
              24,
              ID,
              ORDER,
              QUEUE,
              TYPE,
              TENANT,
              new Option("priority", 15, "high low"),
              new Option("delay", 15, TIMES),
              new Option("expires", 20, TIMES),
              new Option("run-again", 35, ""),
              new Option("bytes", 15, "700 3000"),
              new Option("headers", 10, "3000 9000"),
              BESIDE),
          new Verb(
              "poll",
              12,
              QUEUE,
              TYPE,
              new Option("max", 30, "2 4"),
              new Option("wait", 30, "200 1100 1100"),
              new Option("lease", 40, TIMES),
              new Option("worker", 30, "v w"),
              new Option("receive", 10, ""),
              BESIDE),
          new Verb(
              "work",
              4,
              QUEUE,
              TYPE,
              new Option("wait", 100, "30 200 1100"),
              new Option("lease", 60, TIMES),
              new Option("worker", 30, "v w"),
              BESIDE),
          new Verb("complete", 10, new Option("result", 50, "0 0 3000"), BACK, BESIDE),
          new Verb("fail", 14, new Option("in", 30, "0 " + TIMES), BACK, BESIDE),
          new Verb("bury", 8, BACK, BESIDE),
          new Verb("extend", 9, new Option("for", 50, TIMES), BACK, BESIDE),
          new Verb("release", 5, BACK, BESIDE),
          new Verb("snooze", 6, new Option("for", 100, TIMES), BACK, BESIDE),
          new Verb("forward", 4, QUEUE, BACK, BESIDE),
          new Verb("look", 16, ID, ORDER, QUEUE, new Option("await", 15, "200 1100 3000"), BESIDE),
          new Verb("cancel", 6, ID, ORDER, new Option("by-key", 35, ""), QUEUE, BESIDE),
          new Verb("purge", 5, BULK),
          new Verb("retry-now", 8, BULK),
          new Verb("redrive", 7, BULK),
          new Verb("delete-dead", 4, BULK),
          new Verb("list-dead", 3, QUEUE, TYPE, TENANT, OLDER, NEWER),
          new Verb("list-waiting", 3, QUEUE, TYPE, TENANT, OLDER, NEWER),
          new Verb("count-unfinished", 2, QUEUE, TYPE),
          new Verb("count-dead", 2, QUEUE, TYPE),
          new Verb("wait", 12, new Option("for", 100, "1 5 30 300 1100 2500")),
          new Verb("slow-reads", 2, new Option("by", 100, "0 5 30")),
          new Verb("spill", 5),
          new Verb("restart", 2, BESIDE),
          new Verb("failover", 2, BESIDE),
          new Verb("power-cut", 2, BESIDE),
          new Verb("split", 1, BESIDE),
          new Verb("move", 1, BESIDE),
          new Verb("restore", 2));

  /** A verb mostly comes after the one that gives it something to act on. */
  private static final Map<String, String> PREPARED_BY =
      Map.of(
          "complete",
          "poll",
          "fail",
          "poll",
          "bury",
          "poll",
          "extend",
          "poll",
          "release",
          "poll",
          "snooze",
          "poll",
          "poll",
          "enqueue",
          "retry-now",
          "fail",
          "redrive",
          "bury",
          "delete-dead",
          "bury");

  private static final List<Verb> VERBS = Stream.concat(POLICIES.stream(), CALLS.stream()).toList();

  private static final Set<String> FEATURES =
      VERBS.stream()
          .flatMap(verb ->
              new Step(verb.name, verb.options.stream().map(Option::name).toList()).features())
          .collect(Collectors.toUnmodifiableSet());

  /** Shows where every job has got to. */
  static final List<Step> ENDING =
      Stream.of(
              "list-waiting",
              "list-dead",
              "poll max=4 wait=1100",
              "count-unfinished",
              "look",
              "enqueue")
          .map(Step::parse)
          .toList();

  private final RandomGenerator random;
  private final Predicate<String> allowed;

  /** Each script leaves some features out and favours others, so that rare ones meet often. */
  private final Map<String, Integer> emphasis = new HashMap<>();

  private Grammar(long seed, Predicate<String> allowed) {
    random = new SplittableRandom(seed);
    this.allowed = allowed;
  }

  /** As {@link Step#features} names them. */
  public static Set<String> features() {
    return FEATURES;
  }

  /** The script of this seed, among those that have only the allowed features. */
  public static Script draw(long seed, Predicate<String> allowed) {
    Grammar grammar = new Grammar(seed, allowed);
    List<Step> steps = new ArrayList<>(grammar.drawSteps(POLICIES, grammar.random.nextInt(5)));
    if (!steps.isEmpty()) {
      steps.add(Step.parse("wait for=1100"));
    }
    steps.addAll(grammar.drawSteps(VERBS, grammar.random.nextInt(20, 70)));
    ENDING.stream().filter(step -> step.features().allMatch(allowed)).forEach(steps::add);
    return new Script(seed, steps);
  }

  static void check(Step step) {
    List<String> unknown = step.features().filter(each -> !FEATURES.contains(each)).toList();
    if (!unknown.isEmpty()
        && !step.toString().equals(FIND_QUEUE)
        && !DISASTERS.contains(step.toString())) {
      throw new IllegalArgumentException("scripts have no '" + unknown.getFirst() + "': " + step);
    }
  }

  private List<Step> drawSteps(List<Verb> verbs, int count) {
    List<Verb> urn = new ArrayList<>();
    for (Verb verb : verbs) {
      int least = verb.name.equals("enqueue") ? 1 : 0;
      int weight = verb.weight * Math.max(least, emphasisOf(verb.name));
      urn.addAll(Collections.nCopies(allowed.test(verb.name) ? weight : 0, verb));
    }
    List<Step> steps = new ArrayList<>();
    while (steps.size() < count && !urn.isEmpty()) {
      addPrepared(anyOf(urn), steps);
    }
    return steps;
  }

  private void addPrepared(Verb verb, List<Step> steps) {
    String before = PREPARED_BY.get(verb.name.equals("work") ? "poll" : verb.name);
    if (before != null && allowed.test(before) && random.nextInt(3) > 0) {
      boolean works =
          before.equals("poll") && allowed.test("work") && random.nextInt(4) < emphasisOf("work");
      String name = works ? "work" : before;
      VERBS.stream().filter(any -> any.name.equals(name)).forEach(any -> addPrepared(any, steps));
    }
    steps.add(drawStep(verb));
  }

  private Step drawStep(Verb verb) {
    List<String> words = new ArrayList<>();
    for (Option option : verb.options) {
      int percent =
          option.percent == 100 ? 100 : Math.min(85, option.percent * emphasisOf(option.name));
      if (random.nextInt(100) < percent && allowed.test(verb.name + " " + option.name)) {
        String value = anyOf(List.of(option.values.split(" ")));
        words.add(value.isEmpty() ? option.name : option.name + "=" + value);
      }
    }
    return new Step(verb.name, words);
  }

  private int emphasisOf(String name) {
    return emphasis.computeIfAbsent(name, _ -> anyOf(List.of(0, 1, 1, 3)));
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static Verb policy(String name, int weight, String values) {
    return new Verb(name, weight, new Option("to", 100, values), CLEAR, QUEUE, TYPE);
  }
}
