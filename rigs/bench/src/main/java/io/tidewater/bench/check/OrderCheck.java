package io.tidewater.bench.check;

import io.tidewater.bench.check.Ledger.Run;
import io.tidewater.bench.check.Tally.Kind;
import io.tidewater.bench.plan.Ticks;
import io.tidewater.bench.plan.Traits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks that the jobs of each order key ran one at a time, in the order of their saving. */
final class OrderCheck {
  private record Start(int send, Run run) {}

  private final Ledger ledger;
  private final Tally tally;
  private final int skewTicks;
  private final int leaseTicks;

  OrderCheck(Ledger ledger, Tally tally, int skewTicks) {
    this.ledger = ledger;
    this.tally = tally;
    this.skewTicks = skewTicks;
    leaseTicks = Ticks.ofSeconds(ledger.workload.leaseSeconds());
  }

  /** It also tells the ledger when each job's key became free. */
  void check() {
    int[] keys = ledger.orderKey;
    long[] byKey =
        IntStream.range(0, keys.length)
            .filter(send -> keys[send] != Traits.NO_KEY)
            .mapToLong(send -> (long) keys[send] << Integer.SIZE | send)
            .toArray();
    Arrays.parallelSort(byKey);
    List<Start> starts = new ArrayList<>();
    for (int i = 0; i < byKey.length; i++) {
      int send = (int) byKey[i];
      ledger.runsOf(send).forEach(run -> starts.add(new Start(send, run)));
      if (i + 1 == byKey.length || keys[(int) byKey[i + 1]] != keys[send]) {
        starts.sort(Comparator.comparingInt(start -> start.run().startedAt()));
        checkTurns(starts);
        checkOrder(starts);
        starts.clear();
      }
    }
  }

  /** A job keeps its key from its first run to its last. */
  private void checkTurns(List<Start> starts) {
    Set<Integer> begun = new HashSet<>();
    Start last = null;
    for (Start start : starts) {
      boolean isFirstRun = begun.add(start.send());
      if (last != null && start.run().startedAt() + skewTicks < heldUntil(last.run())) {
        tally.add(Kind.OVERLAPPING, start.send());
      } else if (last != null && last.send() != start.send() && !isFirstRun) {
        tally.add(Kind.OUT_OF_ORDER, last.send());
      }
      if (last != null && isFirstRun) {
        // With no end to go by, the job before it ran out its lease.
        int endedAt = last.run().endedAt();
        ledger.keyFreeAt[start.send()] =
            endedAt == Ticks.NEVER ? last.run().startedAt() + leaseTicks : endedAt;
      }
      last = start;
    }
  }

  /** A long run may have lost its lease, which began a while before the run did. */
  private int heldUntil(Run run) {
    return run.endedAt() - run.startedAt() < leaseTicks / 2
        ? run.endedAt()
        : run.startedAt() + leaseTicks / 2;
  }

  /** Of two sends that were on their way together, either may have been saved first. */
  private void checkOrder(List<Start> starts) {
    long earliestSaved = Long.MAX_VALUE;
    for (Start start : starts.reversed()) {
      if (earliestSaved < (long) ledger.sentAt[start.send()] - skewTicks) {
        tally.add(Kind.OUT_OF_ORDER, start.send());
      }
      earliestSaved = Math.min(earliestSaved, ledger.answeredAt[start.send()]);
    }
  }
}
