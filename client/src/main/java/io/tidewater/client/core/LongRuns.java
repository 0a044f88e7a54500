package io.tidewater.client.core;

import io.tidewater.protocol.message.WorkerRequest.LongJobs;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * A worker's jobs that have run for a while, and may be hung. A dispatcher that did not start them
 * is told of them, or it would give their type the slots that were being kept for healthy ones.
 */
record LongRuns(List<Lease> leases) {
  static final long MILLIS_MIN = 1_000;

  /** The types of those that the dispatcher started, by lease, in case it has forgotten them. */
  Map<Long, String> startedBy(int dispatcher) {
    Map<Long, String> types = new TreeMap<>();
    leases.stream()
        .filter(lease -> lease.dispatcher() == dispatcher)
        .forEach(lease -> types.put(lease.delivery().lease().leaseId(), typeOf(lease)));
    return types;
  }

  /**
   * Those of other dispatchers that fill slots of this one's part of the worker.
   *
   * @param slotsBeside the worker's slots outside that part
   * @param sharers among how many the worker divides its slots
   * @param isLeft whether the worker no longer takes jobs from a dispatcher
   */
  List<Lease> foreignTo(int dispatcher, int slotsBeside, int sharers, IntPredicate isLeft) {
    List<Lease> foreign =
        leases.stream()
            .filter(lease -> lease.dispatcher() != dispatcher)
            .sorted(Comparator.comparing(lease -> !isLeft.test(lease.dispatcher())))
            .toList();
    int orphans = (int) foreign.stream().filter(lease -> isLeft.test(lease.dispatcher())).count();
    return foreign.subList(
        0, Math.max(foreign.size() - slotsBeside, (orphans + sharers - 1) / sharers));
  }

  /** {@code slotsWithheld} are those of the dispatcher's part that it is not being offered. */
  static LongJobs describe(List<Lease> foreign, int slotsWithheld) {
    Map<String, Integer> byType = new TreeMap<>();
    foreign.forEach(lease -> byType.merge(typeOf(lease), 1, Integer::sum));
    return new LongJobs(byType, Math.max(0, foreign.size() - slotsWithheld));
  }

  private static String typeOf(Lease lease) {
    return lease.delivery().job().type();
  }
}
