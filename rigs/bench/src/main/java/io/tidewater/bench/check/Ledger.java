package io.tidewater.bench.check;

import io.tidewater.bench.log.Records;
import io.tidewater.bench.log.Records.Answer;
import io.tidewater.bench.log.Table;
import io.tidewater.bench.plan.Arrivals;
import io.tidewater.bench.plan.Catalog;
import io.tidewater.bench.plan.Payloads;
import io.tidewater.bench.plan.Send;
import io.tidewater.bench.plan.Ticks;
import io.tidewater.bench.plan.Traits;
import io.tidewater.bench.plan.Turn;
import io.tidewater.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/** The plan joined with the records, in arrays indexed by send number. Times are ticks. */
public final class Ledger {
  private static final int REPLAYED_AT_ONCE = 1 << 18;

  final Workload workload;
  final Records records;
  final int sends;
  final int[] groupOfType;
  final int[] plannedAt;
  final int[] dueAt;
  final int[] type;
  final int[] sentAt;

  /** Empty if the workload has no order keys, and so is {@link #keyFreeAt}. */
  final int[] orderKey;

  final int[] answeredAt;
  final BitSet originals = new BitSet();
  final long corruptedRuns;
  final long savedPayloadBytes;

  // The checker fills in the rest. A send that was merged into another's job is not in jobs.
  final boolean[] jobs;
  final int[] startedAt;
  final int[] finishedAt;
  final int[] keyFreeAt;
  final Map<Integer, Integer> extraRuns = new ConcurrentHashMap<>();

  private final Turn[] turns;
  private final byte[] answers;

  /** One more than the row of each send's last run, or zero. */
  private final AtomicIntegerArray lastRun;

  private final int[] runBefore;

  record Run(int worker, int attempt, int startedAt, int endedAt, boolean failed, int confirmedAt) {
    boolean confirmed() {
      return confirmedAt != Ticks.NEVER;
    }
  }

  public Ledger(Workload workload, Records records) {
    this.workload = workload;
    this.records = records;
    sends = Arrivals.count(workload);
    groupOfType = workload.groupOfType();
    plannedAt = new int[sends];
    dueAt = new int[sends];
    type = new int[sends];
    turns =
        new Turn[workload.conditions().stream().anyMatch(each -> each.among() != null) ? sends : 0];
    answers = new byte[sends];
    boolean hasKeys = workload.groups().stream().anyMatch(group -> group.order().share() > 0);
    orderKey = filled(hasKeys ? sends : 0, Traits.NO_KEY);
    keyFreeAt = new int[orderKey.length];
    sentAt = filled(sends, Ticks.NEVER);
    answeredAt = filled(sends, Ticks.NEVER);
    startedAt = filled(sends, Ticks.NEVER);
    finishedAt = filled(sends, Ticks.NEVER);
    jobs = new boolean[sends];
    lastRun = new AtomicIntegerArray(sends);
    runBefore = new int[records.runs.rows()];
    joinSends();
    corruptedRuns = joinRuns();
    savedPayloadBytes = replayPlan();
  }

  private static int[] filled(int length, int value) {
    int[] array = new int[length];
    Span.covering(length).forEach(span -> Arrays.fill(array, span.from(), span.to(), value));
    return array;
  }

  private void joinSends() {
    Table table = records.sends;
    IntStream.range(0, table.rows())
        .parallel()
        .forEach(row -> {
          int send = table.get(row, Records.SEND);
          sentAt[send] = table.get(row, Records.SENT_AT);
          answeredAt[send] = table.get(row, Records.ANSWERED_AT);
          answers[send] = (byte) table.get(row, Records.ANSWER);
        });
  }

  /** Returns how many were corrupted. */
  private long joinRuns() {
    return IntStream.range(0, runBefore.length)
        .parallel()
        .mapToLong(row -> {
          int send = records.runs.get(row, Records.SEND);
          if (send == Records.CORRUPTED) {
            return 1;
          }
          runBefore[row] = lastRun.getAndSet(send, row + 1) - 1;
          return 0;
        })
        .sum();
  }

  /** Returns the bytes that were saved. Only the arrivals must be drawn one after another. */
  private long replayPlan() {
    Catalog catalog = new Catalog(workload);
    long bytes = 0;
    List<Send> batch = new ArrayList<>();
    for (Arrivals arrivals = new Arrivals(workload); arrivals.hasNext(); batch.clear()) {
      while (arrivals.hasNext() && batch.size() < REPLAYED_AT_ONCE) {
        Send send = arrivals.next();
        originals.set(send.number(), send.number() == send.original());
        batch.add(send);
      }
      bytes += batch.parallelStream().mapToLong(send -> replay(send, catalog.traitsOf(send))).sum();
    }
    return bytes;
  }

  private int replay(Send send, Traits job) {
    int number = send.number();
    plannedAt[number] = Ticks.ofSeconds(send.atSeconds());
    dueAt[number] = Ticks.ofSeconds(job.dueSeconds());
    type[number] = job.type();
    if (turns.length > 0) {
      turns[number] = Turn.of(workload, send);
    }
    if (job.orderKey() != Traits.NO_KEY) {
      orderKey[number] = job.orderKey();
    }
    return answer(number) == Answer.SAVED ? job.payloadBytes() : 0;
  }

  Answer answer(int send) {
    return Answer.of(answers[send]);
  }

  /** The whole ID. */
  public String idOf(int send, Payloads names) {
    int key = orderKey.length == 0 ? Traits.NO_KEY : orderKey[send];
    return names.id(originals.previousSetBit(send), key);
  }

  int group(int send) {
    return groupOfType[type[send]];
  }

  /** Only if a condition asks about these. */
  Turn turn(int send) {
    return turns[send];
  }

  /** The number after the last send of the ID whose first send is given. */
  int endOfId(int original) {
    int next = originals.nextSetBit(original + 1);
    return next < 0 ? sends : next;
  }

  /** In order of their starts. */
  List<Run> runsOf(int send) {
    Table table = records.runs;
    List<Run> runs = new ArrayList<>(1);
    for (int row = lastRun.get(send) - 1; row >= 0; row = runBefore[row]) {
      runs.add(
          new Run(
              table.get(row, Records.WORKER),
              table.get(row, Records.ATTEMPT),
              table.get(row, Records.STARTED_AT),
              table.get(row, Records.ENDED_AT),
              table.get(row, Records.FAILED) == 1,
              table.get(row, Records.CONFIRMED_AT)));
    }
    if (runs.size() > 1) {
      runs.sort(Comparator.comparingInt(Run::startedAt).thenComparingInt(Run::attempt));
    }
    return runs;
  }

  /** From the planned send to its success. */
  int enqueueTicks(int send) {
    return answer(send).accepted() ? answeredAt[send] - plannedAt[send] : Ticks.NEVER;
  }

  /** How far the generator fell behind its plan. */
  int lagTicks(int send) {
    return sentAt[send] == Ticks.NEVER ? Ticks.NEVER : sentAt[send] - plannedAt[send];
  }

  int waitTicks(int job) {
    return sinceDue(job, startedAt[job]);
  }

  int finishTicks(int job) {
    return sinceDue(job, finishedAt[job]);
  }

  private int sinceDue(int job, int at) {
    return at == Ticks.NEVER ? Ticks.NEVER : Math.max(0, at - waitsFrom(job));
  }

  int waitsFrom(int job) {
    return keyFreeAt.length == 0 ? dueAt[job] : Math.max(dueAt[job], keyFreeAt[job]);
  }
}
