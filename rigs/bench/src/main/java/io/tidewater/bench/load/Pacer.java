package io.tidewater.bench.load;

import io.tidewater.bench.log.Records;
import io.tidewater.bench.log.Records.Answer;
import io.tidewater.bench.log.Table;
import io.tidewater.bench.plan.Arrivals;
import io.tidewater.bench.plan.Catalog;
import io.tidewater.bench.plan.Send;
import io.tidewater.bench.plan.Stamp;
import io.tidewater.bench.plan.Ticks;
import io.tidewater.bench.plan.Traits;
import io.tidewater.bench.plan.Turn;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Makes each send of this process's producers at its planned time, and waits for no answer. */
final class Pacer implements Runnable {
  /** Past this, a stalled queue would run the generator out of memory, so sends go unanswered. */
  private static final long UNANSWERED_BYTES_MAX = Runtime.getRuntime().maxMemory() / 3;

  private static final long QUANTUM_NANOS = 500_000;

  private final Stage stage;
  private final Catalog catalog;
  private final Broker.@Nullable Producer[] producers;
  private final int clusters;
  private final Arrivals arrivals;
  private final AtomicLong unansweredBytes = new AtomicLong();

  /** {@code producers} is null where a producer belongs to another process. */
  Pacer(Stage stage, Catalog catalog, Broker.@Nullable Producer[] producers, int clusters) {
    this.clusters = clusters;
    this.stage = stage;
    this.catalog = catalog;
    this.producers = producers;
    arrivals = new Arrivals(stage.workload);
  }

  @Override
  public void run() {
    while (arrivals.hasNext() && !Thread.currentThread().isInterrupted()) {
      Send send = arrivals.next();
      Broker.Producer producer = producers[producerOf(send)];
      if (producer != null) {
        long atNanos = (long) Math.ceil(send.atSeconds() * 1e9);
        for (long left; (left = atNanos - stage.clock.nanos()) > 0; ) {
          if (Thread.currentThread().isInterrupted()) {
            return;
          }
          LockSupport.parkNanos(Math.max(left, QUANTUM_NANOS));
        }
        send(send, producer);
      }
    }
  }

  /** Only the cluster that has a job knows a repeat of it, so the ID picks among neighbours. */
  private int producerOf(Send send) {
    int neighbour = send.producer() - send.producer() % clusters + send.original() % clusters;
    return neighbour < producers.length ? neighbour : neighbour - clusters;
  }

  private void send(Send send, Broker.Producer producer) {
    Table sends = stage.records.sends;
    Traits job = catalog.traitsOf(send);
    if (unansweredBytes.get() > UNANSWERED_BYTES_MAX) {
      sends.append(send.number(), stage.clock.ticks(), Ticks.NEVER, Answer.NONE.code);
      return;
    }
    int dueTicks = Ticks.ofSeconds(job.dueSeconds());
    int bytes = job.payloadBytes();
    byte[] payload =
        stage.payloads.make(
            new Stamp(
                send.number(),
                send.original(),
                job.type(),
                dueTicks,
                job.handlerTicks(),
                job.poison()),
            bytes,
            stage.workload.groups().get(send.group()).compressible());
    unansweredBytes.addAndGet(bytes);
    stage.open.increment();
    int plannedTicks = Ticks.ofSeconds(send.atSeconds());
    int row = sends.append(send.number(), stage.clock.ticks(), Ticks.NEVER, Answer.NONE.code);
    producer.send(
        stage.payloads.id(send.original(), job.orderKey()),
        stage.payloads.typeName(job.type()),
        Turn.of(stage.workload, send).standing(),
        payload,
        job.dueSeconds() > send.atSeconds() ? stage.clock.wallMillisAt(job.dueSeconds()) : 0,
        answer -> {
          int now = stage.clock.ticks();
          sends.set(row, Records.ANSWERED_AT, now);
          sends.set(row, Records.ANSWER, answer.code);
          unansweredBytes.addAndGet(-bytes);
          stage.slowestEnqueue.accumulate(now - plannedTicks);
          stage.saved.add(answer == Answer.SAVED ? 1 : 0);
          stage.open.decrement();
        });
  }
}
