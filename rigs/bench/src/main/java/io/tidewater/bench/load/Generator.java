package io.tidewater.bench.load;

import io.tidewater.bench.log.Records;
import io.tidewater.bench.plan.Catalog;
import io.tidewater.bench.plan.Payloads;
import io.tidewater.bench.plan.Roster;
import io.tidewater.bench.plan.Roster.Move;
import io.tidewater.bench.plan.Roster.Step;
import io.tidewater.bench.workload.Workload;
import io.tidewater.transport.IoThread;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One process's share of a workload: its clients connect, start at a given moment, and stop. */
public final class Generator {
  private static final Duration CONNECT_TIME_MAX = Duration.ofSeconds(90);

  private final Workload workload;
  private final Broker broker;
  private final String queue;
  private final Payloads payloads;
  private final Catalog catalog;
  private final Downstreams downstreams;
  private final List<Step> steps;
  private final List<List<String>> typesOfPool;
  private final Broker.@Nullable Producer[] producers;
  private final Map<Integer, Crew> crews = new ConcurrentHashMap<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile @Nullable Stage stage;

  private record Crew(Broker.Worker client, Hand hand, IoThread thread) {}

  /** Connects every producer and the first workers, and returns once they are ready. */
  public Generator(Workload workload, long run, Part part, Broker broker, Downstreams downstreams)
      throws InterruptedException, IOException {
    this.workload = workload;
    this.broker = broker;
    this.downstreams = downstreams;
    queue = Payloads.queueOf(run);
    payloads = new Payloads(workload.seed(), run, workload.typeCount(), broker.needsText());
    catalog = new Catalog(workload);
    typesOfPool = workload.pools().stream().map(this::typesOf).toList();
    steps = Roster.of(workload).stream().filter(step -> part.owns(step.worker())).toList();
    producers = new Broker.Producer[workload.producers()];
    for (int producer = 0; producer < producers.length; producer++) {
      producers[producer] =
          part.owns(producer) ? broker.clusterOf(producer).connectProducer(queue) : null;
    }
    steps.stream().filter(step -> step.atSeconds() == Roster.BEFORE).forEach(this::join);
    try {
      CompletableFuture.allOf(
              clients().map(Broker.Client::connected).toArray(CompletableFuture<?>[]::new))
          .get(CONNECT_TIME_MAX.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("the workload's clients could not all connect: " + e, e);
    }
  }

  private List<String> typesOf(Workload.Pool pool) {
    if (pool.groups().length == workload.groups().size()) {
      return List.of();
    }
    // Sorted by name, so that the order says nothing about groups.
    return Arrays.stream(pool.groups())
        .mapToObj(workload.groups()::get)
        .flatMapToInt(g -> IntStream.range(g.firstType(), g.firstType() + g.types()))
        .mapToObj(payloads::typeName)
        .sorted()
        .toList();
  }

  private Stream<Broker.Client> clients() {
    return Stream.concat(
        Arrays.stream(producers).filter(Objects::nonNull),
        crews.values().stream().map(Crew::client));
  }

  private Stage stage() {
    return Objects.requireNonNull(stage, "the run has not started");
  }

  public void start(RunClock clock) {
    Stage started = new Stage(workload, payloads, downstreams, clock);
    stage = started;
    Thread.Builder builder = Thread.ofPlatform().daemon();
    threads.add(
        builder.name("pacer").start(new Pacer(started, catalog, producers, broker.clusters())));
    threads.add(builder.name("fleet").start(this::changeFleet));
  }

  private void changeFleet() {
    try {
      for (Step step : steps) {
        if (step.atSeconds() != Roster.BEFORE) {
          stage().clock.sleepUntil(step.atSeconds());
          if (step.move() == Move.JOIN) {
            join(step);
          } else {
            change(Objects.requireNonNull(crews.get(step.worker())), step.move());
          }
        }
      }
    } catch (InterruptedException _) {
      // The run ended before its last change.
    }
  }

  private void join(Step step) {
    Hand hand = new Hand(step.worker(), workload.pools().get(step.pool()));
    int slots = workload.pools().get(step.pool()).slots();
    IoThread thread = broker.nextThread();
    Broker.Worker client =
        broker
            .clusterOf(step.worker())
            .connectWorker(
                thread,
                queue,
                typesOfPool.get(step.pool()),
                slots,
                job -> hand.start(stage(), stage().sceneOn(thread), job));
    crews.put(step.worker(), new Crew(client, hand, thread));
  }

  private void change(Crew crew, Move move) {
    switch (move) {
      case STOP -> crew.client().stop();
      case CRASH -> {
        crew.hand().crash();
        crew.client().abort();
      }
      case FREEZE -> {
        crew.hand().freeze();
        crew.client().freeze();
      }
      case WAKE -> {
        crew.client().wake();
        crew.hand().wake(stage().sceneOn(crew.thread()).time());
      }
      case JOIN -> throw new IllegalArgumentException("a worker joins only once");
    }
  }

  public Progress progress() {
    return stage().progress();
  }

  /** Disconnects every client and returns what they saw. */
  public Records stop() throws InterruptedException {
    for (Thread thread : threads) {
      thread.interrupt();
      thread.join();
    }
    stage().stopTimers();
    clients().forEach(Broker.Client::abort);
    return stage().records;
  }
}
