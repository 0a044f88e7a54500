package io.tidewater.client;

import io.tidewater.client.core.Demand;
import io.tidewater.client.core.Failure;
import io.tidewater.client.core.Subscription;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.WorkerTag;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the jobs of one queue. It renews their leases, reports their outcomes and follows the queue
 * through failovers by itself. Its threads are daemons: {@link #join} keeps a process alive.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach the caller through the futures.
public final class Worker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

  /** How long interrupted handlers get to end, and then how long their outcomes get to arrive. */
  private static final Duration LAST_CHANCE = Duration.ofSeconds(2);

  /** Each stuck handler costs a thread and whatever it holds, so there must be an end to them. */
  private static final int STUCK_MAX = 64;

  /** Hears of outcomes on the client's I/O thread, and so must not block. */
  @FunctionalInterface
  public interface Listener {
    /**
     * The cluster has answered, also for a job that was given back unstarted.
     *
     * @param status {@code OK}: it is durable; {@code STALE}: the lease had ended
     */
    void confirmed(LeasedJob job, Outcome.Action action, Outcome.Status status);
  }

  private final Engine engine;
  private final Runs runs;
  private final Duration grace;
  private final CompletableFuture<@Nullable Void> ready = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> stopped = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> graceOver = new CompletableFuture<>();
  private final CompletableFuture<?> closed;

  private Worker(Engine engine, Runs runs, Duration grace) {
    this.engine = engine;
    this.runs = runs;
    this.grace = grace;
    closed =
        graceOver
            .thenCompose(over -> allow(runs::cutShort))
            .thenCompose(over -> allow(runs::giveUp))
            .thenRun(() -> engine.run(this::abandon));
  }

  /** Completes once a dispatcher knows of this worker, and fails if it is turned away. */
  public CompletableFuture<@Nullable Void> ready() {
    return ready.copy();
  }

  /**
   * Takes no more jobs and gives back those not started. The future completes once the running ones
   * have ended and their outcomes are confirmed.
   */
  public CompletableFuture<@Nullable Void> stop() {
    beginStop();
    return stopped.copy();
  }

  /**
   * Waits until the worker has stopped.
   *
   * @throws TidewaterException if the cluster turned it away, too many of its handlers are stuck,
   *     or it closed before their outcomes were confirmed
   */
  public void join() {
    engine.await(() -> stopped);
  }

  /**
   * Stops, and waits for running jobs. After {@link Builder#grace} their handlers are interrupted,
   * and the jobs go back without using an attempt.
   */
  @Override
  public void close() {
    engine.checkMayBlock();
    closeAll(List.of(this));
  }

  /** Their grace runs side by side. An interrupt of the caller ends it early. */
  static void closeAll(List<Worker> workers) {
    for (Worker worker : workers) {
      worker.beginStop();
      worker.stoppedOrAfter(worker.grace).thenRun(() -> worker.graceOver.complete(null));
    }
    for (Worker worker : workers) {
      try {
        worker.closed.get();
      } catch (InterruptedException e) {
        workers.forEach(each -> each.graceOver.complete(null));
        worker.closed.join();
        Thread.currentThread().interrupt();
      } catch (ExecutionException e) {
        throw new IllegalStateException(e.getCause());
      }
    }
  }

  private void beginStop() {
    engine.run(runs::stop);
  }

  private void abandon() {
    runs.subscription().abandon(Failure.CLOSED, "the worker closed with jobs unconfirmed");
  }

  /** Takes a step towards stopping, and gives it time to work. */
  private CompletableFuture<Boolean> allow(Runnable step) {
    engine.run(step);
    return stoppedOrAfter(LAST_CHANCE);
  }

  private CompletableFuture<Boolean> stoppedOrAfter(Duration limit) {
    return stopped
        .handle((value, thrown) -> true)
        .completeOnTimeout(false, TimeUnit.MILLISECONDS.convert(limit), TimeUnit.MILLISECONDS);
  }

  /** A worker that is turned away has lost its leases, and its process may exit once it stops. */
  private CompletableFuture<Boolean> endHandlers() {
    runs.cutShort();
    return runs.handlersEnded()
        .completeOnTimeout(false, LAST_CHANCE.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void start(Demand demand, Set<Worker> registry) {
    stopped.whenComplete((value, thrown) -> {
      registry.remove(this);
      if (thrown instanceof TidewaterException e && !e.code().equals(Failure.CLOSED)) {
        LOG.error("A worker has stopped: {}", e.getMessage());
      }
    });
    // Subscribing is queued first, so that a stop by the client finds a subscription.
    engine.run(() -> {
      Subscription subscription = runs.subscribe(demand);
      Engine.forward(subscription.ready(), ready);
      subscription
          .stopped()
          .handle((value, thrown) -> endHandlers())
          .thenCompose(ended -> ended)
          .thenRun(() -> Engine.forward(subscription.stopped(), stopped));
    });
    registry.add(this);
  }

  /** A worker's handlers and options. */
  public static final class Builder {
    private final Engine engine;
    private final String queue;
    private final Set<Worker> registry;
    private final Hooked hooked;
    private final Map<String, Runs.Action> byType = new LinkedHashMap<>();
    private Runs.@Nullable Action fallback;
    private List<String> fallbackTypes = List.of();
    private String name = ProcessName.DEFAULT;
    private int chosenSlots;
    private long leaseMillis;
    private Duration grace = Duration.ofSeconds(30);
    private @Nullable Executor executor;
    private @Nullable Listener listener;

    Builder(Engine engine, String queue, Set<Worker> registry, Hooked hooked) {
      this.hooked = hooked;
      this.engine = engine;
      this.queue = queue;
      this.registry = registry;
    }

    /** Handles one type. The worker is sent only the types that it has a handler for. */
    public Builder on(String type, Handler handler) {
      return add(type, new Runs.Blocking(hooked.blocking(handler)));
    }

    public Builder onAsync(String type, AsyncHandler handler) {
      return add(type, new Runs.Async(hooked.async(handler)));
    }

    /**
     * Gives the handler up to {@code max} jobs of the type, once it has so many or one has waited
     * for {@code wait}. Each keeps its own lease, slot and outcome. Neither {@link #executor} nor a
     * {@link HandlerHook} applies to it.
     */
    public Builder onBulk(String type, int max, Duration wait, BulkHandler handler) {
      if (max < 1 || wait.isNegative()) {
        throw new IllegalArgumentException("max must be at least 1 and wait at least 0");
      }
      return add(type, new Runs.Bulk(handler, max, wait.toMillis()));
    }

    /** Handles every type that has no handler of its own. See also {@link #types}. */
    public Builder onAny(Handler handler) {
      fallback = new Runs.Blocking(hooked.blocking(handler));
      return this;
    }

    public Builder onAnyAsync(AsyncHandler handler) {
      fallback = new Runs.Async(hooked.async(handler));
      return this;
    }

    /** Narrows {@link #onAny} or {@link #onAnyAsync} to these types. Empty means all. */
    public Builder types(Collection<String> types) {
      fallbackTypes = List.copyOf(types);
      return this;
    }

    /** What listings call it. The default is {@code $HOSTNAME} and the process's ID. */
    public Builder name(String text) {
      name = Objects.requireNonNull(text, "name");
      return this;
    }

    /**
     * How many jobs may run at once. The default is 16, and twice each bulk handler's {@code max}.
     */
    public Builder slots(int count) {
      if (count < 1) {
        throw new IllegalArgumentException("slots must be at least 1, got " + count);
      }
      chosenSlots = count;
      return this;
    }

    /** How long a job stays with this worker if it goes silent. The default is the policy's. */
    public Builder lease(Duration length) {
      if (length.toMillis() < 1) {
        throw new IllegalArgumentException("lease must be at least 1 ms, got " + length);
      }
      leaseMillis = length.toMillis();
      return this;
    }

    /** How long {@link Worker#close} lets running jobs go on. The default is 30 seconds. */
    public Builder grace(Duration length) {
      grace = Objects.requireNonNull(length, "grace");
      return this;
    }

    /** Where blocking handlers run. The default is a pooled thread each. */
    public Builder executor(Executor threads) {
      executor = threads;
      return this;
    }

    public Builder onConfirmed(Listener confirmations) {
      listener = confirmations;
      return this;
    }

    /** Returns at once; see {@link Worker#ready}. */
    public Worker start() {
      Runs.Action other = fallback;
      if (other == null && (byType.isEmpty() || !fallbackTypes.isEmpty())) {
        throw new IllegalStateException("a worker needs a handler for each type: call on or onAny");
      }
      int slots = slots();
      var tag =
          new WorkerTag(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE), name, "", slots);
      Demand demand = new Demand(queue, subscribedTypes(), slots, leaseMillis).with(tag);
      String problem = demand.check();
      if (problem != null) {
        throw new IllegalArgumentException(problem);
      }
      Map<String, Runs.Action> own = Map.copyOf(byType);
      // The application's executor may have no more threads than there are slots.
      int stuckMax = executor == null ? Math.max(slots, STUCK_MAX) : slots;
      Runs runs =
          new Runs(
              engine,
              type -> own.containsKey(type) ? own.get(type) : other,
              executor == null ? HandlerThreads::execute : executor,
              stuckMax,
              listener);
      Worker worker = new Worker(engine, runs, grace);
      worker.start(demand, registry);
      return worker;
    }

    private int slots() {
      int slots = 16;
      for (Runs.Action action : byType.values()) {
        int max = action instanceof Runs.Bulk bulk ? bulk.max() : 0;
        if (chosenSlots > 0 && chosenSlots < max) {
          throw new IllegalArgumentException(
              "slots must be at least " + max + ", got " + chosenSlots);
        }
        // One call fills while another runs.
        slots += 2 * max;
      }
      return chosenSlots > 0 ? chosenSlots : slots;
    }

    private List<String> subscribedTypes() {
      if (fallback != null && (fallbackTypes.isEmpty() || byType.isEmpty())) {
        return fallbackTypes;
      }
      return Stream.concat(byType.keySet().stream(), fallbackTypes.stream()).distinct().toList();
    }

    private Builder add(String type, Runs.Action action) {
      if (byType.putIfAbsent(type, action) != null) {
        throw new IllegalArgumentException("type " + type + " has a handler already");
      }
      return this;
    }
  }
}
