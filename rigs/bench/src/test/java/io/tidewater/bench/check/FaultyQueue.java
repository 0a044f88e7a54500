package io.tidewater.bench.check;

import io.tidewater.bench.load.Broker;
import io.tidewater.bench.log.Records.Answer;
import io.tidewater.bench.plan.Arrivals;
import io.tidewater.bench.plan.Payloads;
import io.tidewater.bench.plan.Ticks;
import io.tidewater.bench.workload.Workload;
import io.tidewater.protocol.Standing;
import io.tidewater.transport.IoThread;
import io.tidewater.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A queue in memory that takes all jobs, then runs them one by one, making one kind of mistake. */
final class FaultyQueue implements Broker, Leftovers {
  enum Fault {
    NONE,
    LOSES_A_JOB,
    LOSES_A_DELAYED_JOB,
    LOSES_A_DEAD_LETTER,
    NEVER_RUNS_A_JOB,
    DOUBLES_A_REPEATED_ID,
    RUNS_A_JOB_TWICE,
    STARTS_A_JOB_EARLY,
    RETRIES_EARLY,
    HAS_A_WORKER_START_AN_OLD_LEASE,
    GIVES_UP_EARLY,
    CORRUPTS_A_PAYLOAD,
    REFUSES_A_JOB,
    RUNS_THE_NEWEST_FIRST,
    STARTS_A_JOB_BESIDE_ITS_SUCCESSOR
  }

  private record Held(String id, String type, byte[] payload, boolean delayed) {}

  private record Offer(
      String id, String type, byte[] payload, int attempt, CompletableFuture<Boolean> failed)
      implements Delivery {
    @Override
    public void finish(boolean failure, Runnable confirmed) {
      confirmed.run();
      failed.complete(failure);
    }
  }

  private static final IoThread THREAD = new Transport(1).nextThread();

  private final Workload workload;
  private final Payloads payloads;
  private final List<Held> held = new ArrayList<>();
  private final List<Found> dead = new ArrayList<>();
  private final CountDownLatch unsent;
  private Consumer<Delivery> handler = _ -> {};
  private Fault fault;

  FaultyQueue(Workload workload, Payloads payloads, Fault fault) {
    this.workload = workload;
    this.payloads = payloads;
    this.fault = fault;
    unsent = new CountDownLatch(Arrivals.count(workload));
  }

  private boolean once(Fault mistake) {
    boolean now = fault == mistake;
    fault = now ? Fault.NONE : fault;
    return now;
  }

  private Answer enqueue(Held job) {
    if (held.stream().anyMatch(other -> other.id().equals(job.id()))
        && (job.delayed() || !once(Fault.DOUBLES_A_REPEATED_ID))) {
      return Answer.DUPLICATE;
    }
    if (once(Fault.REFUSES_A_JOB)) {
      return Answer.REFUSED;
    }
    held.add(job);
    return Answer.SAVED;
  }

  /** Delayed jobs are all due after the run, and stay. */
  void drain() throws InterruptedException {
    unsent.await();
    if (once(Fault.STARTS_A_JOB_BESIDE_ITS_SUCCESSOR)) {
      Held job = held.removeFirst();
      handler.accept(new Offer(job.id(), job.type(), job.payload(), 1, new CompletableFuture<>()));
    }
    List<Held> jobs = List.copyOf(held);
    for (Held job : once(Fault.RUNS_THE_NEWEST_FIRST) ? jobs.reversed() : jobs) {
      if (once(job.delayed() ? Fault.LOSES_A_DELAYED_JOB : Fault.LOSES_A_JOB)) {
        held.remove(job);
      } else if (job.delayed() ? once(Fault.STARTS_A_JOB_EARLY) : !once(Fault.NEVER_RUNS_A_JOB)) {
        held.remove(job);
        run(job);
      }
    }
  }

  private void run(Held job) throws InterruptedException {
    if (once(Fault.CORRUPTS_A_PAYLOAD)) {
      job.payload()[job.payload().length - 1] ^= 1;
    }
    for (int attempt = 1; fails(job, attempt) || once(Fault.RUNS_A_JOB_TWICE); attempt++) {
      if (attempt == workload.attemptsMax() || once(Fault.GIVES_UP_EARLY)) {
        // It claims to have used every attempt, which the checker must not take on trust.
        if (!once(Fault.LOSES_A_DEAD_LETTER)) {
          dead.add(found(job, workload.attemptsMax()));
        }
        return;
      }
      if (attempt == 2 && once(Fault.HAS_A_WORKER_START_AN_OLD_LEASE)) {
        Thread.sleep(1);
        fails(job, 1);
      }
      if (fault != Fault.RETRIES_EARLY) {
        Thread.sleep(Math.round(workload.retrySeconds().get(attempt - 1) * 1_000) + 1);
      }
    }
  }

  private boolean fails(Held job, int attempt) {
    Offer offer =
        new Offer(job.id(), job.type(), job.payload(), attempt, new CompletableFuture<>());
    handler.accept(offer);
    return offer.failed().join();
  }

  private Found found(Held job, int attempts) {
    return new Found(
        payloads.verify(job.id(), job.type(), job.payload()), attempts, Ticks.PER_SECOND);
  }

  @Override
  public List<Found> deadLetters() {
    return dead;
  }

  /** Only some, as when the time is up, so that the others are looked up. */
  @Override
  public List<Found> waiting() {
    return held.stream().limit(held.size() / 2).map(job -> found(job, 0)).toList();
  }

  @Override
  public List<Found> unfinished(List<Integer> originals) {
    List<String> ids = originals.stream().map(payloads::id).toList();
    return held.stream().filter(job -> ids.contains(job.id())).map(job -> found(job, 0)).toList();
  }

  @Override
  public Producer connectProducer(String queue) {
    return new AnyClient();
  }

  @Override
  public IoThread nextThread() {
    return THREAD;
  }

  @Override
  public Worker connectWorker(
      IoThread thread, String queue, List<String> types, int slots, Consumer<Delivery> handler) {
    this.handler = handler;
    return new AnyClient();
  }

  private final class AnyClient implements Producer, Worker {
    @Override
    public void send(
        String id,
        String type,
        @Nullable Standing standing,
        byte[] payload,
        long dueAtMillis,
        Consumer<Answer> answered) {
      answered.accept(enqueue(new Held(id, type, payload, dueAtMillis > 0)));
      unsent.countDown();
    }

    @Override
    public CompletableFuture<?> connected() {
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public void abort() {}

    @Override
    public void stop() {}

    @Override
    public void freeze() {}

    @Override
    public void wake() {}
  }
}
