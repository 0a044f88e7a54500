package io.tidewater.bench.run;

import io.tidewater.bench.load.Broker;
import io.tidewater.bench.log.Records.Answer;
import io.tidewater.bench.plan.Payloads;
import io.tidewater.client.JobFailure;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Standing;
import io.tidewater.transport.IoThread;
import io.tidewater.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tidewater's public client. Clients share I/O threads, but no connection and no batch. Producers
 * have threads of their own, as they would have machines.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Receipts never fail, and a stop is not awaited.
final class TidewaterBroker implements Broker {

  private final Tidewater.Builder producers;
  private final Tidewater.Builder workers;
  private final Transport workersThreads;

  private final List<TidewaterBroker> pool;
  private final @Nullable Integer resultBytes;

  private TidewaterBroker(
      Tidewater.Builder producers,
      Tidewater.Builder workers,
      Transport workersThreads,
      List<TidewaterBroker> pool,
      @Nullable Integer resultBytes) {
    this.resultBytes = resultBytes;
    this.producers = producers;
    this.workers = workers;
    this.workersThreads = workersThreads;
    this.pool = pool;
  }

  static Broker of(Endpoint endpoint, int threads, @Nullable Integer resultBytes) {
    var forProducers = new Transport(Math.ceilDiv(threads, 2));
    var forWorkers = Transport.ofCrowd(threads);
    List<Tidewater.Builder> producers = endpoint.clients();
    List<Tidewater.Builder> workers = endpoint.clients();
    List<TidewaterBroker> pool = new ArrayList<>();
    for (int i = 0; i < endpoint.clusters(); i++) {
      pool.add(
          new TidewaterBroker(
              producers.get(i).transport(forProducers),
              workers.get(i),
              forWorkers,
              pool,
              resultBytes));
    }
    return pool.getFirst();
  }

  @Override
  public int clusters() {
    return pool.size();
  }

  @Override
  public Broker clusterOf(int client) {
    return pool.get(client % pool.size());
  }

  @Override
  public Broker.Producer connectProducer(String queue) {
    Tidewater client = producers.build();
    return new Sender(client, queue, client.connected());
  }

  @Override
  public IoThread nextThread() {
    return workersThreads.nextThread();
  }

  @Override
  public Broker.Worker connectWorker(
      IoThread thread, String queue, List<String> types, int slots, Consumer<Delivery> handler) {
    Tidewater client = workers.transport(workersThreads, thread.loop()).build();
    // Handlers start and confirmations arrive on the client's one thread.
    Map<Attempt, Running> unconfirmed = new HashMap<>();
    var worker =
        client
            .worker(queue)
            .types(types)
            .slots(slots)
            .onAnyAsync(job -> {
              Running running = new Running(job);
              running.earlier = unconfirmed.put(new Attempt(job.key(), job.attempt()), running);
              if (resultBytes != null) {
                job.setResult(Payloads.resultOf(job.id(), resultBytes));
              }
              handler.accept(running);
              return running.outcome;
            })
            .onConfirmed((job, action, status) -> {
              if (action == Outcome.Action.COMPLETE || action == Outcome.Action.FAIL) {
                settle(unconfirmed, new Attempt(job.key(), job.attempt()), status);
              }
            })
            .start();
    return new Taker(client, worker);
  }

  private record Attempt(JobKey key, int number) {}

  /** After a failover a worker can hold one attempt twice. The oldest that has ended is meant. */
  private static void settle(
      Map<Attempt, Running> unconfirmed, Attempt attempt, Outcome.Status status) {
    Running meant = null;
    Running later = null;
    for (Running run = unconfirmed.get(attempt), before = null;
        run != null;
        before = run, run = run.earlier) {
      if (run.outcome.isDone()) {
        meant = run;
        later = before;
      }
    }
    if (meant == null) {
      return;
    }
    if (later != null) {
      later.earlier = meant.earlier;
    } else if (meant.earlier != null) {
      unconfirmed.put(attempt, meant.earlier);
    } else {
      unconfirmed.remove(attempt);
    }
    if (status == Outcome.Status.OK) {
      meant.confirmed.run();
    }
  }

  private static final class Running implements Delivery {
    private final LeasedJob job;
    private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    private Runnable confirmed = () -> {};
    private @Nullable Running earlier;

    Running(LeasedJob job) {
      this.job = job;
    }

    @Override
    public String id() {
      return job.id();
    }

    @Override
    public String type() {
      return job.type();
    }

    @Override
    public byte[] payload() {
      return job.payload();
    }

    @Override
    public int attempt() {
      return job.attempt();
    }

    @Override
    public void finish(boolean failed, Runnable whenConfirmed) {
      confirmed = whenConfirmed;
      if (failed) {
        outcome.completeExceptionally(JobFailure.retry("planned by the workload"));
      } else {
        outcome.complete(true);
      }
    }
  }

  private record Sender(Tidewater client, String queue, CompletableFuture<?> connected)
      implements Broker.Producer {
    @Override
    public void send(
        String id,
        String type,
        @Nullable Standing standing,
        byte[] payload,
        long dueAtMillis,
        Consumer<Answer> answered) {
      submit(
          new NewJob(id, queue, type, 0, dueAtMillis, Map.of(), payload).with(standing), answered);
    }

    private void submit(NewJob job, Consumer<Answer> answered) {
      client
          .submit(job)
          .thenAccept(receipt -> {
            switch (receipt.result().status()) {
              case SAVED -> answered.accept(Answer.SAVED);
              case DUPLICATE -> answered.accept(Answer.DUPLICATE);
              case QUOTA_EXHAUSTED, INVALID, FORBIDDEN -> answered.accept(Answer.REFUSED);
              case UNKNOWN -> {
                if (!receipt.code().equals("closed")) {
                  submit(job, answered);
                }
              }
            }
          });
    }

    @Override
    public void abort() {
      client.abort();
    }
  }

  private record Taker(Tidewater client, io.tidewater.client.Worker worker)
      implements Broker.Worker {
    @Override
    public CompletableFuture<?> connected() {
      return worker.ready();
    }

    @Override
    public void abort() {
      client.abort();
    }

    @Override
    public void stop() {
      worker.stop().whenComplete((_, _) -> client.abort());
    }

    @Override
    public void freeze() {
      client.freeze();
    }

    @Override
    public void wake() {
      client.thaw();
    }
  }
}
