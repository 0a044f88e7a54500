package io.tidewater.model.script;

import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Answer.Offer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Call.Action;
import io.tidewater.model.history.Exchange;
import io.tidewater.model.history.Name;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns steps into calls, sends them through a door, and records what comes back. */
final class Player {
  private final Door door;
  private final List<CompletableFuture<?>> sent = new ArrayList<>();
  private final List<Exchange> history = new ArrayList<>();
  private final List<Offer> leases = new ArrayList<>();
  private final List<Offer> unreported = new ArrayList<>();
  private final Map<String, Name> keysSeen = new LinkedHashMap<>();

  Player(Door door) {
    this.door = door;
  }

  /** Each exchange is numbered by its step's place in the script. */
  synchronized List<Exchange> history() {
    return List.copyOf(history);
  }

  void play(List<Step> steps) {
    if (steps.stream().anyMatch(step -> step.verb().equals("set-limit"))) {
      door.await(send(-1, new Call.SetLimit(1)));
    }
    for (int number = 0; number < steps.size(); number++) {
      Step step = steps.get(number);
      if (step.verb().equals("wait")) {
        door.sleep(step.number("for", 1_100));
        continue;
      }
      if (step.verb().startsWith("count-")) {
        door.sleep(1_001);
      }
      if (step.verb().equals("restore")) {
        sent.forEach(door::await);
        forgetCluster();
      }
      Call call = callOf(step, number);
      if (call != null) {
        sent.add(send(number, call));
        if (!step.has("&")) {
          door.await(sent.getLast());
        }
      }
    }
    sent.forEach(door::await);
  }

  /** Null if the step needs a lease or a key, and there is none. */
  private synchronized @Nullable Call callOf(Step step, int number) {
    String verb = step.verb();
    String queue = step.text("queue", "q");
    Name name = new Name(queue, step.text("id", "a"));
    return switch (verb) {
      case "enqueue" ->
          new Call.Enqueue(
              name,
              step.text("type", "t"),
              "p" + number + ".".repeat((int) step.number("bytes", 0)),
              step.number("delay", 0),
              step.number("expires"),
              step.has("run-again"));
      case "poll" ->
          new Call.Poll(
              queue,
              step.text("type"),
              (int) step.number("max", 1),
              step.number("wait", 0),
              step.number("lease"),
              step.text("worker"),
              step.has("receive"));
      case "complete", "release" -> report(step, named(Action.class, verb), null, "");
      case "fail", "bury" ->
          report(step, named(Action.class, verb), step.number("in"), "e" + number);
      case "extend" -> report(step, Action.EXTEND, step.number("for"), "");
      case "snooze" -> report(step, Action.RELEASE, step.number("for", 60_000), "");
      case "look" -> new Call.LookUp(name);
      case "cancel" -> new Call.Cancel(name);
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
      case "resize-limit" -> new Call.SetLimit((int) step.number("to", 1));
      case "slow-reads" -> new Call.SlowReads(step.number("by", 30));
      case String _ when verb.startsWith("set-") ->
          new Call.SetPolicy(
              queue,
              step.text("type", "*"),
              named(Call.Field.class, verb.substring(4)),
              step.has("clear") ? null : numbers(step.text("to")));
      default -> new Call.Disturb(named(Call.Upset.class, verb));
    };
  }

  /** On the newest lease that no step has ended, or on that which is so many back among all. */
  private @Nullable Call report(Step step, Action action, @Nullable Long millis, String error) {
    List<Offer> among = step.has("back") ? leases : unreported;
    int index = among.size() - (int) step.number("back", 1);
    if (index < 0) {
      return null;
    }
    Offer offer = among.get(index);
    if (action != Action.EXTEND) {
      unreported.remove(offer);
    }
    return new Call.Report(offer, action, millis, error);
  }

  private Call.Filter filterOf(Step step, String queue) {
    long now = door.nowNanos() / 1_000_000;
    long from = now - step.number("newer", now);
    long to = now + door.skewMillis() + 1 - step.number("older", 0);
    String id = step.text("keys");
    if (id == null) {
      return new Call.Filter(queue, step.text("type"), null, from, to);
    }
    Name name = new Name(queue, id);
    List<String> keys =
        keysSeen.keySet().stream().filter(key -> name.equals(keysSeen.get(key))).toList();
    return new Call.Filter(queue, null, keys, from, to);
  }

  private CompletableFuture<?> send(int number, Call call) {
    long startNanos = door.nowNanos();
    return door.send(call).thenAccept(answer -> record(number, startNanos, call, answer));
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
