package io.tidewater.bench.load;

import io.tidewater.bench.log.Records;
import io.tidewater.bench.plan.Payloads;
import io.tidewater.bench.workload.Workload;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** What the producers and workers of one process share while a run lasts. */
final class Stage {
  final Workload workload;
  final Payloads payloads;
  final Hand.Scene scene;
  final RunClock clock;
  final Timers timers;
  final int[] groupOfType;
  final Records records = new Records();
  final LongAdder saved = new LongAdder();
  final LongAdder finished = new LongAdder();
  final LongAdder open = new LongAdder();
  final LongAccumulator slowestEnqueue = new LongAccumulator(Math::max, 0);
  final List<LongAccumulator> longestWaits;

  Stage(Workload workload, Payloads payloads, Downstreams downstreams, RunClock clock) {
    this.workload = workload;
    this.payloads = payloads;
    this.clock = clock;
    timers = new Timers(clock);
    groupOfType = workload.groupOfType();
    scene = new Hand.Scene(workload, groupOfType, downstreams, timers, records);
    longestWaits = workload.groups().stream().map(_ -> new LongAccumulator(Math::max, 0)).toList();
  }

  Progress progress() {
    return new Progress(
        saved.sum(),
        finished.sum(),
        open.sum(),
        slowestEnqueue.getThenReset(),
        longestWaits.stream().mapToLong(LongAccumulator::getThenReset).toArray());
  }
}
