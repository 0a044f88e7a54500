package io.tidewater.bench.load;

import io.tidewater.bench.log.Records;
import io.tidewater.bench.log.Table;
import io.tidewater.bench.plan.Draws;
import io.tidewater.bench.plan.Stamp;
import io.tidewater.bench.plan.Ticks;
import io.tidewater.bench.workload.Workload;
import io.tidewater.bench.workload.Workload.Group;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One worker's handler. It calls downstreams and sleeps on timers, holding a slot but no thread.
 * The generator runs it in real time, and the dispatcher's model in simulated time.
 */
public final class Hand {
  /** What the handlers of one process share. */
  public record Scene(
      Workload workload, int[] groupOfType, Downstreams downstreams, Time time, Records records) {}

  /** Takes an attempt's outcome, and runs {@code confirmed} if the queue says that it took it. */
  public interface Ending {
    void report(boolean failed, Runnable confirmed);
  }

  private final int worker;
  private final Workload.Pool pool;
  private final Queue<Runnable> frozenSteps = new ArrayDeque<>();
  private volatile boolean frozen;
  private volatile boolean crashed;

  public Hand(int worker, Workload.Pool pool) {
    this.worker = worker;
    this.pool = pool;
  }

  void crash() {
    crashed = true;
  }

  void freeze() {
    frozen = true;
  }

  void wake(Time time) {
    time.at(
        0,
        () -> {
          frozen = false;
          for (int left = frozenSteps.size(); left > 0; left--) {
            frozenSteps.remove().run();
          }
        });
  }

  void start(Stage stage, Scene scene, Broker.Delivery job) {
    int now = stage.clock.ticks();
    Stamp stamp = stage.payloads.verify(job.id(), job.type(), job.payload());
    if (stamp == null) {
      record(stage.records, Records.CORRUPTED, job.attempt(), now);
      job.finish(false, () -> {});
      return;
    }
    if (job.attempt() == 1) {
      stage
          .longestWaits
          .get(stage.groupOfType[stamp.type()])
          .accumulate((long) now - stamp.dueTicks());
    }
    start(
        scene,
        stamp,
        job.attempt(),
        (failed, confirmed) ->
            job.finish(
                failed,
                () -> {
                  confirmed.run();
                  if (!failed || job.attempt() >= stage.workload.attemptsMax()) {
                    stage.finished.increment();
                  }
                }));
  }

  public void start(Scene scene, Stamp stamp, int attempt, Ending ending) {
    long nowNanos = scene.time.nanos();
    int row = record(scene.records, stamp.send(), attempt, (int) (nowNanos / Ticks.NANOS));
    new Run(scene, stamp, attempt, ending, row, nowNanos / 1e9).advance(nowNanos);
  }

  private int record(Records records, int send, int attempt, int now) {
    return records.runs.append(send, worker, attempt, now, Ticks.NEVER, 0, Ticks.NEVER);
  }

  /** One attempt. Its steps are each call in turn, the sleep, and the report. */
  private final class Run implements Runnable {
    private final Scene scene;
    private final Ending ending;
    private final int row;
    private final int groupIndex;
    private final int[] calls;
    private long sleepNanos;
    private boolean fails;
    private int callsMade;

    Run(Scene scene, Stamp stamp, int attempt, Ending ending, int row, double startSeconds) {
      this.scene = scene;
      this.ending = ending;
      this.row = row;
      groupIndex = scene.groupOfType[stamp.type()];
      Group group = scene.workload.groups().get(groupIndex);
      calls = group.calls();
      double slowBy = group.slowBy().at(startSeconds) * pool.slowBy().at(startSeconds);
      sleepNanos = (long) (slowBy * stamp.handlerTicks() * Ticks.NANOS);
      var draws = Draws.FAILURE.of(scene.workload.seed(), (long) stamp.send() << 32 | attempt);
      fails = draws.nextDouble() < group.fail().at(startSeconds) || stamp.poison();
      if (draws.nextDouble() < pool.fail().at(startSeconds)) {
        giveUp();
      }
    }

    private void giveUp() {
      fails = true;
      callsMade = calls.length;
      sleepNanos = 0;
    }

    void advance(long nowNanos) {
      long at = nowNanos;
      while (callsMade < calls.length && at <= nowNanos) {
        int line = calls[callsMade++];
        Collapsing collapsing = scene.downstreams.collapsing(line);
        if (collapsing != null) {
          collapsing.call(scene.time, served -> answered(line, served));
          return;
        }
        at = scene.downstreams.call(line, nowNanos);
        scene.records.calls.append(line, groupIndex, Ticks.ofSeconds(at / 1e9));
      }
      scene.time.at(callsMade < calls.length ? at : at + sleepNanos, this);
    }

    private void answered(int line, boolean served) {
      if (served) {
        scene.records.calls.append(line, groupIndex, ticks());
      } else {
        giveUp();
      }
      long now = scene.time.nanos();
      scene.time.at(callsMade < calls.length ? now : now + sleepNanos, this);
    }

    @Override
    public void run() {
      if (crashed) {
        return;
      }
      if (frozen) {
        frozenSteps.add(this);
      } else if (callsMade < calls.length) {
        advance(scene.time.nanos());
      } else {
        Table runs = scene.records.runs;
        runs.set(row, Records.FAILED, fails ? 1 : 0);
        runs.set(row, Records.ENDED_AT, ticks());
        ending.report(fails, () -> runs.set(row, Records.CONFIRMED_AT, ticks()));
      }
    }

    private int ticks() {
      return (int) (scene.time.nanos() / Ticks.NANOS);
    }
  }
}
