package io.tidewater.model.script;

import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Answer.Offer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Call.Action;
import io.tidewater.model.history.Call.Taker;
import io.tidewater.model.history.Cargo;
import io.tidewater.model.history.Exchange;
import io.tidewater.model.history.Name;
import io.tidewater.model.history.Standing;
import io.tidewater.model.rules.Mismatch;
import io.tidewater.model.rules.Model;
import io.tidewater.model.rules.Undecided;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns steps into calls, sends them through a door, and records what comes back. */
public final class Player {
  private static final CompletableFuture<?> DONE = CompletableFuture.completedFuture(true);

  private final Script script;
  private final Door door;
  private final CompletableFuture<Boolean> timeIsUp = new CompletableFuture<>();
  private final String prefix;
  private final List<CompletableFuture<?>> sent = new ArrayList<>();
  private final List<Exchange> history = new ArrayList<>();
  private final List<Offer> leases = new ArrayList<>();
  private final List<Offer> unreported = new ArrayList<>();
  private final Set<Offer> ofWorkers = new HashSet<>();
  private final Map<String, Name> keysSeen = new LinkedHashMap<>();
  private volatile int skipBelow;

  /** With a prefix for its queues and its workers, a script can share a cluster with others. */
  public Player(Script script, Door door, String prefix) {
    this.prefix = prefix;
    this.script = script;
    this.door = door;
  }

  /** The model's verdict on what has been played, amid these upsets with negative numbers. */
  public synchronized Trial judge(List<Exchange> upsets) {
    List<Model.Meeting> meetings = new ArrayList<>();
    try {
      Model.check(
          Stream.concat(history.stream(), upsets.stream()).toList(),
          door.skewMillis(),
          meetings::add);
      return new Trial(script, List.copyOf(history), meetings, true, null);
    } catch (Undecided e) {
      return new Trial(script, List.copyOf(history), meetings, false, null);
    } catch (Mismatch e) {
      return failedWith(e);
    }
  }

  /** For a run that ended early, as when a node threw. */
  public synchronized Trial failedWith(Throwable failure) {
    return new Trial(script, List.copyOf(history), List.of(), false, failure);
  }

  /** Completes once every step has its answer. */
  public CompletableFuture<?> play() {
    CompletableFuture<?> done = DONE;
    List<String> limited =
        script.steps().stream()
            .filter(step -> step.verb().equals("set-limit"))
            .map(this::queueOf)
            .distinct()
            .toList();
    for (String queue : limited) {
      done = done.thenCompose(_ -> defineLimit(queue, -1 - 100_000 * limited.indexOf(queue)));
    }
    for (int number : IntStream.range(0, script.steps().size()).toArray()) {
      Step step = script.steps().get(number);
      done =
          done.thenCompose(_ ->
              number < skipBelow
                  ? DONE.thenApply(_ -> true)
                  : prepare(step).thenCompose(_ -> take(step, number)).thenApply(_ -> true));
    }
    return done.thenCompose(_ -> allAnswered()).thenCompose(_ -> dismissWorkers());
  }

  /** They would renew their leases for ever. The history is over, and does not have these calls. */
  private synchronized CompletableFuture<?> dismissWorkers() {
    return CompletableFuture.allOf(
        unreported.stream()
            .filter(ofWorkers::contains)
            .map(offer -> door.send(new Call.Report(offer, Action.RELEASE, null, "")))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** For a drawn script whose time is up. */
  public void skipToEnding() {
    skipBelow = script.steps().size() - Grammar.ENDING.size();
    timeIsUp.complete(true);
  }

  private CompletableFuture<?> prepare(Step step) {
    return switch (step.verb()) {
      case "wait" -> door.sleep(step.number("for", 1_100));
      case "count-unfinished", "count-dead" -> door.sleep(1_001);
      case "accept-loss" -> allAnswered();
      case "restore", "merge", "salvage" -> allAnswered().thenRun(this::forgetCluster);
      // So that the bound surely covers all earlier steps' jobs, without lying in the future.
      case String _ when needsBound(step) && allAnswered().isDone() ->
          CompletableFuture.anyOf(door.sleep(2 * door.skewMillis() + 1), timeIsUp);
      default -> DONE;
    };
  }

  private synchronized CompletableFuture<?> take(Step step, int number) {
    Call call = callOf(step, number);
    if (call == null) {
      return DONE;
    }
    CompletableFuture<?> answered = send(number, call);
    sent.add(answered);
    return step.has("&") ? DONE : answered;
  }

  private synchronized CompletableFuture<?> allAnswered() {
    return CompletableFuture.allOf(sent.toArray(CompletableFuture<?>[]::new));
  }

  /** Null if the step calls nothing, as when it needs a lease or a key and there is none. */
  private synchronized @Nullable Call callOf(Step step, int number) {
    String verb = step.verb();
    String queue = queueOf(step);
    Name name = new Name(queue, nameOf(queue, step.text("id", "a")).id(), step.text("order"));
    return switch (verb) {
      case "enqueue" ->
          new Call.Enqueue(
              name,
              step.text("type", "t"),
              Cargo.payload(number, (int) step.number("bytes", 0), (int) step.number("headers", 0)),
              step.number("delay", 0),
              step.number("expires"),
              step.has("run-again"),
              new Standing(step.text("tenant"), step.text("priority", "normal")));
      case "poll", "work" ->
          new Call.Poll(
              queue,
              step.text("type"),
              (int) step.number("max", 1),
              step.number("wait", 0),
              step.number("lease"),
              // A worker's name holds across queues, so scripts must not share one.
              step.has("worker") ? prefix + step.text("worker") : null,
              verb.equals("work")
                  ? Taker.WORKER
                  : step.has("receive") ? Taker.RECEIVER : Taker.POLLER);
      case "complete", "release" ->
          report(
              step,
              named(Action.class, verb),
              null,
              step.has("result") ? "r" + number + ".".repeat((int) step.number("result", 0)) : "");
      case "fail", "bury" ->
          report(step, named(Action.class, verb), step.number("in"), "e" + number);
      case "extend" -> report(step, Action.EXTEND, step.number("for"), "");
      case "snooze" -> report(step, Action.RELEASE, step.number("for", 60_000), "");
      case "forward" ->
          report(step, Action.COMPLETE, null, "") instanceof Call.Report report
              ? new Call.Forward(
                  report.offer(),
                  new Name(queue, "moved" + number, report.offer().name().orderKey()))
              : null;
      case "wait" -> null;
      case "look" -> new Call.LookUp(name, step.number("await", 0));
      case "cancel" ->
          new Call.Cancel(
              name, step.has("by-key") && !keysOf(name).isEmpty() ? keysOf(name).getLast() : null);
      case "purge", "retry-now", "redrive", "delete-dead" -> {
        Call.Filter filter = filterOf(step, queue);
        yield List.of().equals(filter.keys())
            ? null
            : new Call.Bulk(named(Call.Sweep.class, verb), filter, step.has("dry-run"));
      }
      case "list-dead", "list-waiting" ->
          new Call.Listing(verb.equals("list-dead"), filterOf(step, queue));
      case "count-unfinished", "count-dead" ->
          new Call.Statistic(
              queue, step.text("type", "t"), named(Call.Figure.class, verb.substring(6)));
      case "find-queue" -> new Call.FindQueue(queue);
      case "resize-limit" -> new Call.SetLimit(queue, (int) step.number("to", 1));
      case "slow-reads" -> new Call.SlowReads(step.number("by", 30));
      case String _ when verb.startsWith("set-") ->
          new Call.SetPolicy(
              queue,
              step.text("type", "*"),
              named(Call.Field.class, verb.substring(4)),
              step.has("clear") ? null : numbers(step.text("to")),
              queue);
      default -> new Call.Disturb(named(Call.Upset.class, verb));
    };
  }

  /** On the newest lease that no step has ended, or on that which is so many back among all. */
  private @Nullable Call report(Step step, Action action, @Nullable Long millis, String text) {
    List<Offer> among = step.has("back") ? leases : unreported;
    int index = among.size() - (int) step.number("back", 1);
    if (index < 0) {
      return null;
    }
    Offer offer = among.get(index);
    // All that a handler can do is to end, once.
    if (ofWorkers.contains(offer)
        && (action == Action.EXTEND
            || step.verb().equals("forward")
            || !unreported.contains(offer))) {
      return null;
    }
    if (action != Action.EXTEND) {
      unreported.remove(offer);
    }
    return new Call.Report(offer, action, millis, text);
  }

  private Call.Filter filterOf(Step step, String queue) {
    long now = door.nowNanos() / 1_000_000;
    long from = now - step.number("newer", now);
    long to =
        step.has("older") || needsBound(step)
            ? now - door.skewMillis() - step.number("older", 0)
            : Long.MAX_VALUE;
    String id = step.text("keys");
    if (id == null) {
      return new Call.Filter(queue, step.text("type"), step.text("tenant"), null, from, to);
    }
    return new Call.Filter(
        queue,
        null,
        step.text("tenant"),
        keysOf(nameOf(queue, id), /* anyOrderKey= */ true),
        from,
        to);
  }

  private List<String> keysOf(Name name) {
    return keysOf(name, false);
  }

  private List<String> keysOf(Name name, boolean anyOrderKey) {
    return keysSeen.entrySet().stream()
        .filter(seen -> {
          Name own = seen.getValue();
          return name.equals(anyOrderKey ? new Name(own.queue(), own.id()) : own);
        })
        .map(Map.Entry::getKey)
        .toList();
  }

  private String queueOf(Step step) {
    return prefix + step.text("queue", "q") + door.queueSuffix();
  }

  private static boolean needsBound(Step step) {
    return List.of("purge", "delete-dead").contains(step.verb())
        && !step.has("keys")
        && !step.has("dry-run");
  }

  /** A policy may name it only once it is sure to exist. Retries' numbers stay below upsets'. */
  private CompletableFuture<Answer> defineLimit(String queue, int number) {
    return send(number, new Call.SetLimit(queue, 1))
        .thenCompose(answer ->
            answer instanceof Answer.Unknown
                ? defineLimit(queue, number - 1_000)
                : CompletableFuture.completedFuture(answer));
  }

  private CompletableFuture<Answer> send(int number, Call call) {
    long startNanos = door.nowNanos();
    return door.send(call)
        .thenApply(answer -> {
          record(number, startNanos, call, answer);
          return answer;
        });
  }

  private synchronized void record(int number, long startNanos, Call call, Answer answer) {
    long lateNanos = answer instanceof Answer.Unknown ? door.lateMillis() * 1_000_000 : 0;
    long endNanos = Math.max(startNanos + 1, door.nowNanos() + lateNanos);
    history.add(new Exchange(number, startNanos, endNanos, call, answer));
    if (answer instanceof Answer.Jobs(var jobs)) {
      jobs.forEach(job -> keysSeen.put(job.key(), job.name()));
    } else if (answer instanceof Answer.Offers(var offers)) {
      leases.addAll(offers);
      unreported.addAll(offers);
      if (((Call.Poll) call).taker() == Taker.WORKER) {
        ofWorkers.addAll(offers);
      }
      for (Offer offer : offers) {
        if (offer.key() != null) {
          keysSeen.put(offer.key(), offer.name());
        }
      }
    }
  }

  /** Keys and leases mean nothing to another cluster. */
  private synchronized void forgetCluster() {
    leases.clear();
    unreported.clear();
    keysSeen.clear();
  }

  /** The index holds only short IDs, and leaves longer ones in their jobs' records. */
  private Name nameOf(String queue, String word) {
    return new Name(queue, door.idPrefixOf(queue) + (word.equals("long") ? word.repeat(15) : word));
  }

  private static @Nullable List<Long> numbers(@Nullable String text) {
    if (text == null) {
      return null;
    }
    return text.equals("none") ? List.of() : Stream.of(text.split(",")).map(Long::valueOf).toList();
  }

  private static <E extends Enum<E>> E named(Class<E> type, String word) {
    return Enum.valueOf(type, word.toUpperCase(Locale.ROOT).replace('-', '_'));
  }
}
