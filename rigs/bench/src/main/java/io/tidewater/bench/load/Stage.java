package io.tidewater.bench.load;

import io.tidewater.bench.log.Records;
import io.tidewater.bench.plan.Payloads;
import io.tidewater.bench.workload.Workload;
import io.tidewater.transport.IoThread;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** What the producers and workers of one process share while a run lasts. */
final class Stage {
  final Workload workload;
  final Payloads payloads;

  final RunClock clock;

  final int[] groupOfType;
  final Records records = new Records();
  final LongAdder saved = new LongAdder();
  final LongAdder finished = new LongAdder();
  final LongAdder open = new LongAdder();
  final LongAccumulator slowestEnqueue = new LongAccumulator(Math::max, 0);
  final List<LongAccumulator> longestWaits;
  private final Downstreams downstreams;
  private final Map<IoThread, Hand.Scene> scenes = new ConcurrentHashMap<>();

  Stage(Workload workload, Payloads payloads, Downstreams downstreams, RunClock clock) {
    this.workload = workload;
    this.payloads = payloads;
    this.clock = clock;
    this.downstreams = downstreams;
    groupOfType = workload.groupOfType();
    longestWaits = workload.groups().stream().map(_ -> new LongAccumulator(Math::max, 0)).toList();
  }

  Hand.Scene sceneOn(IoThread thread) {
    return scenes.computeIfAbsent(
        thread,
        _ -> {
          Timers timers = new Timers(clock, thread);
          thread.host(timers);
          return new Hand.Scene(workload, groupOfType, downstreams, timers, records);
        });
  }

  /** Returns once no handler can take another step. */
  void stopTimers() throws InterruptedException {
    for (IoThread thread : scenes.keySet()) {
      thread.loop().submit(() -> thread.host(null)).sync();
    }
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
