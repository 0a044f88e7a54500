package io.tidewater.chaos.check;

import static io.tidewater.chaos.check.Faults.SECOND;
import static io.tidewater.chaos.history.Promise.INTACT;
import static io.tidewater.chaos.history.Promise.NOTHING_LOST;
import static io.tidewater.chaos.history.Promise.ORDER;
import static io.tidewater.chaos.history.Promise.PROMPT;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import io.tidewater.chaos.history.Event.KeyedCancel;
import io.tidewater.chaos.history.Event.KeyedRun;
import io.tidewater.chaos.history.Event.KeyedSend;
import io.tidewater.chaos.history.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;

/** Checks that the jobs of an order key start in turn, and that each gets its turn in time. */
record OrderChecks(History history, Verdict verdict, Faults faults) {
  /** Its runs are in order of arrival. */
  private record Keyed(KeyedSend send, List<KeyedRun> runs, long cancelledAt) {
    long sequence() {
      return runs.getFirst().sequence();
    }

    long startedAt() {
      return runs.getFirst().end();
    }

    /** Before then it surely kept its place. */
    long finishedAfter() {
      return runs.stream()
          .filter(KeyedRun::finishes)
          .mapToLong(KeyedRun::reportedAt)
          .reduce(cancelledAt, Math::min);
    }

    /** Each lease shows that it had its place then, whatever had been reported before. */
    long inLineUntil(Faults faults) {
      return runs.stream()
          .mapToLong(run -> faults.leasedAfter(run.via(), run.start(), run.end()))
          .reduce(finishedAfter(), Math::max);
    }
  }

  OrderChecks(History history, Verdict verdict) {
    this(history, verdict, history.faults);
  }

  void run() {
    Map<Long, List<KeyedRun>> runs =
        history.all(KeyedRun.class).stream()
            .sorted(comparingLong(KeyedRun::end))
            .collect(groupingBy(KeyedRun::send));
    Map<Long, Long> cancels =
        history.all(KeyedCancel.class).stream()
            .collect(toMap(KeyedCancel::send, KeyedCancel::time));
    history.all(KeyedSend.class).stream()
        .map(send ->
            new Keyed(
                send,
                runs.getOrDefault(send.send(), List.of()),
                cancels.getOrDefault(send.send(), Job.NEVER)))
        .collect(groupingBy(job -> List.of(job.send.queue(), job.send.key())))
        .values()
        .forEach(this::checkLine);
  }

  private void checkLine(List<Keyed> line) {
    line.forEach(this::checkJob);
    List<Keyed> ran =
        line.stream()
            .filter(job -> !job.runs.isEmpty())
            .sorted(comparingLong(Keyed::sequence))
            .toList();
    int concurrency = line.getFirst().send.concurrency();
    checkSequences(ran);
    checkTurns(ran, concurrency);
    checkOverlaps(ran, concurrency);
    if (concurrency == 1 && line.stream().noneMatch(job -> job.send.mayBePaused())) {
      for (int next = 1; next < ran.size(); next++) {
        checkPrompt(ran.get(next - 1), ran.get(next));
      }
    }
  }

  private void checkJob(Keyed job) {
    verdict.expect(
        NOTHING_LOST,
        !job.send.accepted() || job.finishedAfter() != Job.NEVER,
        "a job with an order key never finished",
        () -> List.of(job));
    verdict.expect(
        INTACT,
        job.runs.stream().allMatch(run -> run.intact() && run.sequence() == job.sequence()),
        "a job's key, sequence, tenant or priority changed",
        () -> List.of(job));
  }

  /** The other rules go by the sequences, so those must be the order of saving. */
  private void checkSequences(List<Keyed> ran) {
    Keyed sentLast = null;
    for (Keyed job : ran) {
      Keyed before = sentLast;
      if (before != null && job.send.accepted()) {
        verdict.expect(
            ORDER,
            job.send.end() >= before.send.start() && job.sequence() > before.sequence(),
            "sequences do not rise in the order of saving",
            () -> List.of(before, job));
      }
      sentLast = before == null || job.send.start() > before.send.start() ? job : before;
    }
  }

  private void checkTurns(List<Keyed> ran, int concurrency) {
    PriorityQueue<Keyed> lastToFinish =
        new PriorityQueue<>(comparingLong(job -> job.inLineUntil(faults)));
    for (Keyed job : ran) {
      if (lastToFinish.size() == concurrency) {
        verdict.expect(
            ORDER,
            lastToFinish.element().inLineUntil(faults) <= job.startedAt(),
            "a job started out of turn",
            () -> List.of(lastToFinish, job));
      }
      lastToFinish.add(job);
      if (lastToFinish.size() > concurrency) {
        lastToFinish.remove();
      }
    }
  }

  private void checkOverlaps(List<Keyed> ran, int concurrency) {
    List<KeyedRun> held = new ArrayList<>();
    for (KeyedRun run :
        ran.stream()
            .flatMap(job -> job.runs.stream())
            .sorted(comparingLong(KeyedRun::end))
            .toList()) {
      held.add(run);
      held.removeIf(each -> heldUntil(each) <= run.end());
      verdict.expect(
          ORDER, held.size() <= concurrency, "too many jobs of one key ran at once", () -> held);
    }
  }

  private long heldUntil(KeyedRun run) {
    return Math.min(
        run.reportedAt(),
        faults.leasedAfter(run.via(), run.start(), run.end()) + 1_000 * Kind.LEASE_MILLIS);
  }

  /** A fault may have swallowed a lease that is on record, which must then run out. */
  private void checkPrompt(Keyed before, Keyed job) {
    long free = Math.max(before.runs.getLast().reportedAt(), job.send.end());
    long calm = faults.firstCalmSecond(free);
    long due =
        faults.isCalm(before.runs.getLast().end(), free + SECOND)
            ? free + SECOND
            : calm + 1_000 * Kind.LEASE_MILLIS + 2 * SECOND;
    if (job.send.accepted() && before.cancelledAt == Job.NEVER && faults.isCalm(calm + 1, due)) {
      verdict.expect(
          PROMPT,
          job.startedAt() <= due,
          "a job waited though its key was free",
          () -> List.of(before, job, faults.during(free, job.startedAt())));
    }
  }
}
