package io.tidewater.bench.check;

import io.tidewater.bench.check.Ledger.Run;
import io.tidewater.bench.check.Leftovers.Found;
import io.tidewater.bench.check.Tally.Kind;
import io.tidewater.bench.log.Records.Answer;
import io.tidewater.bench.plan.Roster;
import io.tidewater.bench.plan.Ticks;
import io.tidewater.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Decides what became of every send. Each send has a payload of its own, so a run or a leftover
 * tells which of an ID's sends became the job.
 */
final class Checker {
  /** About so many completed jobs, spread over the run, have their results looked up. */
  private static final int RESULTS_CHECKED = 10_000;

  private static final int LOOKED_UP_AT_ONCE = 10_000;

  /** Any of these fails a run, whatever is found after it. */
  private static final List<Kind> FAILURES =
      List.of(Kind.LOST, Kind.OVERDUE, Kind.REFUSED, Kind.UNANSWERED);

  private final Ledger ledger;
  private final Workload workload;
  private final int skewTicks;
  private final int deadline;
  private final Map<Integer, Found> dead = new HashMap<>();
  private final BitSet held = new BitSet();
  private final Map<Integer, Integer> silencedAt = new HashMap<>();

  /**
   * A send and its runs.
   *
   * @param confirmedAt when the queue said that the job was finished
   */
  private record Life(
      int send, List<Run> runs, int firstEndAt, int confirmedAt, boolean completed) {}

  /** {@code skewTicks} is how far apart the clocks of different machines may be. */
  static Tally check(Ledger ledger, Leftovers leftovers, int skewTicks) {
    return new Checker(ledger, skewTicks).check(leftovers);
  }

  private Checker(Ledger ledger, int skewTicks) {
    this.ledger = ledger;
    this.skewTicks = skewTicks;
    workload = ledger.workload;
    deadline = Ticks.ofSeconds(workload.deadlineSeconds());
    for (Roster.Step step : Roster.of(workload)) {
      switch (step.move()) {
        case CRASH, FREEZE -> silencedAt.put(step.worker(), Ticks.ofSeconds(step.atSeconds()));
        case WAKE -> silencedAt.remove(step.worker());
        case JOIN, STOP -> {}
      }
    }
  }

  private Tally check(Leftovers leftovers) {
    Tally tally = new Tally();
    tally.addUnnamed(Kind.CORRUPTED, ledger.corruptedRuns);
    forIntact(leftovers.deadLetters(), dead::put, tally);
    List<Findings> findings = Span.covering(ledger.sends).map(this::judgeSettled).toList();
    findings.forEach(some -> tally.addAll(some.tally()));
    int[] inDoubt = findings.stream().flatMapToInt(some -> Arrays.stream(some.inDoubt())).toArray();
    judgeInDoubt(judgeListed(inDoubt, leftovers, tally), leftovers, tally);
    leftovers
        .withoutResult(findings.stream().flatMap(some -> some.sample().stream()).toList())
        .forEach(send -> tally.add(Kind.CORRUPTED, send));
    new OrderCheck(ledger, tally, skewTicks).check();
    return tally;
  }

  /**
   * What the records alone say of some IDs, each given by its first send.
   *
   * @param inDoubt those that must be looked up
   * @param sample completed ones whose results are to be checked
   */
  private record Findings(Tally tally, int[] inDoubt, List<Integer> sample) {}

  private Findings judgeSettled(Span span) {
    Tally tally = new Tally();
    IntStream.Builder inDoubt = IntStream.builder();
    List<Integer> sample = new ArrayList<>();
    int first = span.from() == 0 ? 0 : ledger.endOfId(span.from() - 1);
    for (int original = first; original < span.to(); original = ledger.endOfId(original)) {
      List<Life> lives = livesOf(original);
      if (original % (1 + ledger.sends / RESULTS_CHECKED) == 0
          && lives.size() == 1
          && lives.getFirst().completed()) {
        sample.add(original);
      }
      if (isSettled(lives)) {
        judge(lives, tally);
      } else {
        inDoubt.add(original);
      }
    }
    return new Findings(tally, inDoubt.build().toArray(), sample);
  }

  /** Judges the IDs whose jobs a listing shows, and returns those that must still be looked up. */
  private int[] judgeListed(int[] originals, Leftovers leftovers, Tally tally) {
    if (originals.length == 0) {
      return originals;
    }
    // A job that is not intact names no ID, so its look-up is what counts it.
    for (Found job : leftovers.waiting()) {
      if (job.stamp() != null) {
        held.set(job.stamp().send());
      }
    }
    IntStream.Builder unlisted = IntStream.builder();
    for (int original : originals) {
      if (IntStream.range(original, ledger.endOfId(original)).anyMatch(held::get)) {
        judge(livesOf(original), tally);
      } else {
        unlisted.add(original);
      }
    }
    return unlisted.build().toArray();
  }

  /**
   * Each batch is spread over the whole run, so that those that there is time for are a fair
   * sample.
   */
  private void judgeInDoubt(int[] originals, Leftovers leftovers, Tally tally) {
    int batches = Math.ceilDiv(originals.length, LOOKED_UP_AT_ONCE);
    int done = 0;
    for (; done < batches && (leftovers.hasTimeLeft() || !hasFailed(tally)); done++) {
      List<Integer> batch =
          IntStream.iterate(done, i -> i < originals.length, i -> i + batches)
              .mapToObj(i -> originals[i])
              .toList();
      forIntact(leftovers.unfinished(batch), (send, _) -> held.set(send), tally);
      batch.forEach(original -> judge(livesOf(original), tally));
    }
    int firstLeft = done;
    Span.covering(originals.length)
        .map(span -> {
          Tally some = new Tally();
          IntStream.range(span.from(), span.to())
              .filter(i -> i % batches >= firstLeft)
              .forEach(i -> livesOf(originals[i]).forEach(life -> leaveUnchecked(life, some)));
          return some;
        })
        .toList()
        .forEach(tally::addAll);
  }

  private static boolean hasFailed(Tally tally) {
    return FAILURES.stream().anyMatch(kind -> tally.count(kind) > 0);
  }

  /** With no look-up, only the queue's answer says which of an ID's sends became a job. */
  private void leaveUnchecked(Life life, Tally tally) {
    int send = life.send();
    countRefusal(send, tally);
    if (becameJob(life) || ledger.answer(send) == Answer.SAVED) {
      tally.add(Kind.SAVED, send);
      tally.add(life.confirmedAt() == Ticks.NEVER ? Kind.UNCHECKED : fateOf(life, tally), send);
      checkRuns(life, tally);
    } else if (ledger.answer(send) == Answer.DUPLICATE) {
      tally.add(Kind.DUPLICATES, send);
      return;
    }
    ledger.jobs[send] = true;
  }

  private void countRefusal(int send, Tally tally) {
    Answer answer = ledger.answer(send);
    if (!answer.accepted()) {
      tally.add(answer == Answer.REFUSED ? Kind.REFUSED : Kind.UNANSWERED, send);
    }
  }

  private static void forIntact(List<Found> jobs, BiConsumer<Integer, Found> action, Tally tally) {
    for (Found job : jobs) {
      if (job.stamp() == null) {
        tally.addUnnamed(Kind.CORRUPTED, 1);
      } else {
        action.accept(job.stamp().send(), job);
      }
    }
  }

  private List<Life> livesOf(int original) {
    List<Life> lives = new ArrayList<>(1);
    for (int send = original, end = ledger.endOfId(original); send < end; send++) {
      List<Run> runs = ledger.runsOf(send);
      int firstEndAt = Ticks.NEVER;
      int completedAt = Ticks.NEVER;
      int lastFailureAt = Ticks.NEVER;
      for (Run run : runs) {
        firstEndAt = Math.min(firstEndAt, run.endedAt());
        if (!run.failed()) {
          completedAt = Math.min(completedAt, run.confirmedAt());
        } else if (run.attempt() >= workload.attemptsMax()) {
          lastFailureAt = Math.min(lastFailureAt, run.confirmedAt());
        }
      }
      Found letter = completedAt == Ticks.NEVER ? dead.get(send) : null;
      int diedAt =
          letter == null || lastFailureAt != Ticks.NEVER ? lastFailureAt : letter.diedAtTicks();
      lives.add(
          new Life(
              send,
              runs,
              firstEndAt,
              letter == null ? completedAt : diedAt,
              completedAt != Ticks.NEVER));
    }
    return lives;
  }

  private boolean isSettled(List<Life> lives) {
    for (Life life : lives) {
      if (life.confirmedAt() == Ticks.NEVER && (becameJob(life) || !isMerged(life, lives))) {
        return false;
      }
    }
    return true;
  }

  private boolean becameJob(Life life) {
    return !life.runs().isEmpty()
        || held.get(life.send())
        || (ledger.jobs[life.send()] && ledger.answer(life.send()).accepted())
        || dead.containsKey(life.send());
  }

  /** Whether another send's job may have been unfinished while this one was on its way. */
  private boolean isMerged(Life life, List<Life> lives) {
    return ledger.answer(life.send()).accepted()
        && lives.stream()
            .anyMatch(other ->
                other.send() != life.send()
                    && becameJob(other)
                    && ledger.sentAt[other.send()] - skewTicks <= ledger.answeredAt[life.send()]
                    && ledger.sentAt[life.send()] - skewTicks <= other.confirmedAt());
  }

  private void judge(List<Life> lives, Tally tally) {
    for (Life life : lives) {
      int send = life.send();
      countRefusal(send, tally);
      if (!becameJob(life) && isMerged(life, lives)) {
        tally.add(Kind.DUPLICATES, send);
        continue;
      }
      if (ledger.answer(send).accepted() || becameJob(life)) {
        tally.add(Kind.SAVED, send);
        tally.add(fateOf(life, tally), send);
        checkRuns(life, tally);
      }
      // A send that was never saved stays a job, which is infinitely late.
      ledger.jobs[send] = true;
      if (lives.size() > 1 && isDoubled(life, lives)) {
        tally.add(Kind.DOUBLED, send);
      }
    }
  }

  private boolean isDoubled(Life life, List<Life> lives) {
    for (Life earlier : lives.subList(0, life.send() - lives.getFirst().send())) {
      long bothAccepted =
          Math.max(ledger.answeredAt[life.send()], ledger.answeredAt[earlier.send()]);
      // With no run to go by, the ID was free again only once its job was dead.
      int freeAt =
          IntStream.of(
                  life.firstEndAt(),
                  earlier.firstEndAt(),
                  life.confirmedAt(),
                  earlier.confirmedAt())
              .min()
              .orElseThrow();
      if (ledger.answer(life.send()).accepted()
          && ledger.answer(earlier.send()).accepted()
          && becameJob(earlier)
          && bothAccepted + skewTicks < freeAt) {
        return true;
      }
    }
    return false;
  }

  private Kind fateOf(Life life, Tally tally) {
    int send = life.send();
    if (life.confirmedAt() != Ticks.NEVER) {
      ledger.finishedAt[send] = life.confirmedAt();
      if (!life.completed() && diedTooSoon(life)) {
        tally.add(Kind.DEAD_TOO_SOON, send);
      }
      boolean late = life.confirmedAt() > deadline && ledger.dueAt[send] <= deadline;
      return late ? Kind.OVERDUE : life.completed() ? Kind.COMPLETED : Kind.DEAD;
    }
    if (held.get(send)) {
      return ledger.dueAt[send] > deadline ? Kind.HELD_FOR_LATER : Kind.OVERDUE;
    }
    // The job is gone, and no completion was confirmed. One may have been on its way.
    Kind fate = Kind.LOST;
    for (Run run : life.runs()) {
      if (!run.failed() && run.endedAt() != Ticks.NEVER) {
        Integer silenced = silencedAt.get(run.worker());
        if (silenced != null) {
          ledger.finishedAt[send] = Math.max(silenced, run.endedAt());
          return Kind.COMPLETED;
        }
        fate = ledger.dueAt[send] > deadline ? Kind.COMPLETED : Kind.OVERDUE;
      }
    }
    return fate;
  }

  /** An attempt that no handler reported can only be a lost lease, and that takes its time. */
  private boolean diedTooSoon(Life life) {
    long failures = life.runs().stream().filter(Run::failed).count();
    long unreported = workload.attemptsMax() - failures;
    double shortestLife =
        unreported * workload.leaseSeconds()
            + workload.retrySeconds().stream()
                .mapToDouble(Double::doubleValue)
                .sorted()
                .limit(Math.max(0, failures - 1))
                .sum();
    long lived =
        (long) life.confirmedAt() - ledger.dueAt[life.send()] + skewTicks + Ticks.PER_MILLI;
    return Objects.requireNonNull(dead.get(life.send())).attempts() < workload.attemptsMax()
        || (unreported > 0 && lived < Ticks.ofSeconds(shortestLife));
  }

  private void checkRuns(Life life, Tally tally) {
    int send = life.send();
    List<Run> runs = life.runs();
    if (runs.isEmpty()) {
      return;
    }
    ledger.startedAt[send] = runs.getFirst().startedAt();
    if (ledger.startedAt[send] + skewTicks < ledger.dueAt[send]) {
      tally.add(Kind.EARLY_STARTS, send);
    }
    int retries = 0;
    for (int later = 1; later < runs.size(); later++) {
      Run run = runs.get(later);
      List<Run> failures =
          runs.subList(0, later).stream()
              .filter(
                  earlier -> earlier.failed() && earlier.endedAt() - skewTicks <= run.startedAt())
              .toList();
      if (retries < failures.size()) {
        retries++;
      } else {
        tally.add(Kind.EXTRA_RUNS, send);
        ledger.extraRuns.merge(send, 1, Integer::sum);
      }
      if (failures.stream().anyMatch(failure -> isEarlyRetry(failure, run))) {
        tally.add(Kind.EARLY_RETRIES, send);
      }
    }
  }

  /** A failure that the queue never took, such as a stale one, starts no wait. */
  private boolean isEarlyRetry(Run failure, Run run) {
    if (!failure.confirmed() || failure.attempt() >= workload.attemptsMax()) {
      return false;
    }
    // A worker that wakes may start what it was sent long ago. That is an extra run, not a retry.
    if (run.attempt() < failure.attempt()) {
      return false;
    }
    int wait = Ticks.ofSeconds(workload.retrySeconds().get(Math.max(0, failure.attempt() - 1)));
    return (run.attempt() > failure.attempt()
            || run.startedAt() - skewTicks > failure.confirmedAt())
        && run.startedAt() - failure.endedAt() + skewTicks < wait;
  }
}
