package io.tidewater.bench.load;

import io.tidewater.bench.log.Records;
import io.tidewater.bench.log.Table;
import io.tidewater.bench.plan.Draws;
import io.tidewater.bench.plan.Stamp;
import io.tidewater.bench.plan.Ticks;
import io.tidewater.bench.workload.Workload.Group;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One worker's handler. It calls downstreams and sleeps on timers, holding a slot but no thread.
 */
final class Hand {
  private final int worker;
  private final Queue<Runnable> frozenSteps = new ArrayDeque<>();
  private volatile boolean frozen;
  private volatile boolean crashed;

  Hand(int worker) {
    this.worker = worker;
  }

  void crash() {
    crashed = true;
  }

  void freeze() {
    frozen = true;
  }

  void wake(Timers timers) {
    timers.at(
        0,
        () -> {
          frozen = false;
          for (int left = frozenSteps.size(); left > 0; left--) {
            frozenSteps.remove().run();
          }
        });
  }

  void start(Stage stage, Broker.Delivery job) {
    long nowNanos = stage.clock.nanos();
    int now = (int) (nowNanos / Ticks.NANOS);
    Stamp stamp = stage.payloads.verify(job.id(), job.type(), job.payload());
    int send = stamp == null ? Records.CORRUPTED : stamp.send();
    int row =
        stage.records.runs.append(send, worker, job.attempt(), now, Ticks.NEVER, 0, Ticks.NEVER);
    if (stamp == null) {
      job.finish(false, () -> {});
      return;
    }
    Run run = new Run(stage, job, stamp, row, nowNanos / 1e9);
    if (job.attempt() == 1) {
      stage.longestWaits.get(run.groupIndex).accumulate((long) now - stamp.dueTicks());
    }
    run.advance(nowNanos);
  }

  /** One attempt. Its steps are each call in turn, the sleep, and the report. */
  private final class Run implements Runnable {
    private final Stage stage;
    private final Broker.Delivery job;
    private final int row;
    private final int groupIndex;
    private final int[] calls;
    private final long sleepNanos;
    private final boolean fails;
    private int callsMade;

    Run(Stage stage, Broker.Delivery job, Stamp stamp, int row, double startSeconds) {
      this.stage = stage;
      this.job = job;
      this.row = row;
      groupIndex = stage.groupOfType[stamp.type()];
      Group group = stage.workload.groups().get(groupIndex);
      calls = group.calls();
      sleepNanos = (long) stamp.handlerTicks() * Ticks.NANOS;
      long attempt = (long) stamp.send() << 32 | job.attempt();
      fails =
          stamp.poison()
              || Draws.FAILURE.of(stage.workload.seed(), attempt).nextDouble()
                  < group.fail().at(startSeconds);
    }

    void advance(long nowNanos) {
      long at = nowNanos;
      while (callsMade < calls.length && at <= nowNanos) {
        int line = calls[callsMade++];
        at = stage.downstreams.call(line, nowNanos);
        stage.records.calls.append(line, groupIndex, Ticks.ofSeconds(at / 1e9));
      }
      stage.timers.at(callsMade < calls.length ? at : at + sleepNanos, this);
    }

    @Override
    public void run() {
      if (crashed) {
        return;
      }
      if (frozen) {
        frozenSteps.add(this);
      } else if (callsMade < calls.length) {
        advance(stage.clock.nanos());
      } else {
        Table runs = stage.records.runs;
        runs.set(row, Records.FAILED, fails ? 1 : 0);
        runs.set(row, Records.ENDED_AT, stage.clock.ticks());
        job.finish(fails, this::confirmed);
      }
    }

    private void confirmed() {
      stage.records.runs.set(row, Records.CONFIRMED_AT, stage.clock.ticks());
      if (!fails || job.attempt() >= stage.workload.attemptsMax()) {
        stage.finished.increment();
      }
    }
  }
}
