package io.tidewater.client;

import io.tidewater.client.core.Chain;
import io.tidewater.client.core.Demand;
import io.tidewater.client.core.Failure;
import io.tidewater.client.core.Lease;
import io.tidewater.client.core.Subscription;
import io.tidewater.protocol.Outcome;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a worker's handlers for the jobs that its subscription starts. */
final class Runs implements Subscription.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

  /** Keeps a job that no thread would take from coming straight back. */
  private static final Duration NO_THREAD_SNOOZE = Duration.ofSeconds(1);

  /** While there is no room for its follow-ups, a job keeps its slot for so many seconds. */
  private static final int FOLLOW_UP_TRIES = 10;

  /** A handler of any kind. */
  sealed interface Action {}

  record Blocking(Handler handler) implements Action {}

  record Async(AsyncHandler handler) implements Action {}

  record Bulk(BulkHandler handler, int max, long waitMillis) implements Action {}

  private final Engine engine;
  private final Function<String, @Nullable Action> actions;
  private final Executor executor;
  private final Worker.@Nullable Listener listener;
  private final int stuckMax;
  private final Chain<Run> runs = new Chain<>();

  /** Those that were given up on, and still hold their threads. */
  private final Set<Run> stuck = new HashSet<>();

  private final Map<String, BulkCall> fillingByType = new HashMap<>();
  private @Nullable Subscription subscription;
  private boolean isStopping;

  /**
   * Every method but this is for the core's thread.
   *
   * @param stuckMax the worker stops once so many handlers are stuck
   */
  Runs(
      Engine engine,
      Function<String, @Nullable Action> actions,
      Executor executor,
      int stuckMax,
      Worker.@Nullable Listener listener) {
    this.engine = engine;
    this.actions = actions;
    this.executor = executor;
    this.stuckMax = stuckMax;
    this.listener = listener;
  }

  Subscription subscribe(Demand demand) {
    subscription = engine.core().subscribe(demand, this);
    return subscription;
  }

  Subscription subscription() {
    return Objects.requireNonNull(subscription);
  }

  /** Takes no more jobs, and gives back those that have not started. */
  void stop() {
    isStopping = true;
    subscription().stop();
    fillingByType.values().forEach(BulkCall::giveBack);
    fillingByType.clear();
  }

  /** Tells every handler to stop, at no cost to its job. */
  void cutShort() {
    runs.forEach(run -> run.cut(Run.Cut.SHUTDOWN));
  }

  /** Completes once the handlers that run now have ended. */
  CompletableFuture<Boolean> handlersEnded() {
    return CompletableFuture.allOf(
            runs.stream().map(run -> run.ended).toArray(CompletableFuture<?>[]::new))
        .thenApply(all -> true);
  }

  /** Gives back the jobs of the handlers that took no notice of {@link #cutShort}. */
  void giveUp() {
    runs.stream().map(run -> run.lease).toList().forEach(this::writeOff);
  }

  @Override
  public void start(Lease lease) {
    Run run = new Run(lease);
    runs.add(run);
    lease.attach(run);
    Action action = actions.apply(run.job.type());
    if (action instanceof Async async) {
      if (lease.canExpire()) {
        tellOfStart(lease, () -> begin(lease, run, async.handler));
      } else {
        begin(lease, run, async.handler);
      }
    } else if (action instanceof Blocking blocking) {
      lease.awaitThread();
      execute(lease, run, blocking.handler);
    } else if (action instanceof Bulk bulk) {
      lease.awaitThread();
      gather(run, bulk);
    } else {
      ended(lease, run, JobFailure.release());
    }
  }

  private void gather(Run run, Bulk bulk) {
    String type = run.job.type();
    BulkCall call =
        fillingByType.computeIfAbsent(
            type,
            first ->
                new BulkCall(
                    engine,
                    subscription(),
                    bulk.handler,
                    (each, thrown) -> ended(each.lease, each, thrown)));
    int size = call.add(run);
    if (isStopping) {
      stop();
    } else if (size == bulk.max) {
      perform(type, call);
    } else if (size == 1) {
      // A job that waits for a thread for as long as it may run goes back.
      long waitMillis = Math.min(bulk.waitMillis, run.lease.delivery().maxRunMillis() / 2);
      engine.after(TimeUnit.MILLISECONDS.toNanos(waitMillis), () -> perform(type, call));
    }
  }

  private void perform(String type, BulkCall call) {
    try {
      if (fillingByType.remove(type, call)) {
        HandlerThreads.execute(call::perform);
      }
    } catch (Throwable refusal) {
      LOG.warn("No thread would run a bulk call, so its jobs go back", refusal);
      call.giveBack();
    }
  }

  private void begin(Lease lease, Run run, AsyncHandler handler) {
    if (!subscription().isFresh(lease)) {
      onceChecked(lease, run, () -> begin(lease, run, handler));
      return;
    }
    try {
      run.begin(handler).whenComplete((value, thrown) -> ended(lease, run, thrown));
    } catch (Throwable thrown) {
      ended(lease, run, thrown);
    }
  }

  private void execute(Lease lease, Run run, Handler handler) {
    try {
      executor.execute(() -> {
        if (engine.isOwnThread() && !subscription().isFresh(lease)) {
          engine.run(() -> onceChecked(lease, run, () -> execute(lease, run, handler)));
        } else {
          ended(lease, run, run.call(new Gate(lease), handler));
        }
      });
    } catch (Throwable refusal) {
      LOG.warn("No thread would run {}, so it goes back", run.job, refusal);
      ended(lease, run, JobFailure.snooze(NO_THREAD_SNOOZE));
    }
  }

  private void onceChecked(Lease lease, Run run, Runnable start) {
    subscription()
        .check(
            lease,
            mayStart -> {
              if (mayStart) {
                start.run();
              } else {
                ended(lease, run, JobFailure.release());
              }
            });
  }

  /** The word leaves before the handler runs, since that may end the process. */
  private void tellOfStart(Lease lease, Runnable told) {
    subscription().tellOfStart(lease);
    engine.afterWrite(told);
  }

  /** It keeps its thread while it waits, as another turn in the executor's queue would age it. */
  private final class Gate implements Run.Gate {
    private final Lease lease;

    Gate(Lease lease) {
      this.lease = lease;
    }

    @Override
    public void awaitFresh() throws InterruptedException, ExecutionException {
      while (!subscription().isFresh(lease) && !engine.isOwnThread()) {
        CompletableFuture<Boolean> mayStart = new CompletableFuture<>();
        engine.run(() -> subscription().check(lease, mayStart::complete));
        if (!mayStart.get()) {
          throw JobFailure.release();
        }
      }
    }

    @Override
    public void awaitTelling() throws InterruptedException {
      CountDownLatch told = new CountDownLatch(1);
      engine.run(() -> tellOfStart(lease, told::countDown));
      if (!engine.isOwnThread()) {
        told.await();
      }
    }
  }

  @Override
  public void overran(Lease lease) {
    if (lease.attachment() instanceof Run run && runs.contains(run)) {
      LOG.warn("{} has run longer than max_run_ms, and is being stopped", run.job);
      run.cut(Run.Cut.OVERRAN);
    }
  }

  @Override
  public void stuck(Lease lease) {
    writeOff(lease);
    if (stuck.size() >= stuckMax) {
      subscription()
          .stop(
              new Failure(
                  Failure.STUCK,
                  stuck.size() + " handlers are stuck, and only a restart frees their threads",
                  false));
    }
  }

  @Override
  public void putOff(String reason) {
    LOG.warn("A dispatcher has put this worker off: {}", reason);
  }

  @Override
  public void confirmed(Lease lease, Outcome outcome, Outcome.Status status) {
    try {
      if (listener != null) {
        listener.confirmed(new LeasedJob(lease), outcome.action(), status);
      }
    } catch (Throwable e) {
      LOG.warn("A worker's listener failed", e);
    }
  }

  /** Settles a job whose handler runs on, and so frees its slot. */
  private void writeOff(Lease lease) {
    if (!(lease.attachment() instanceof Run run && runs.remove(run))) {
      return;
    }
    Throwable whereabouts = run.whereabouts();
    if (run.holdsThread()) {
      stuck.add(run);
    }
    LOG.error("The worker gives up on {}. Stuck threads: {}", run.job, stuck.size(), whereabouts);
    if (run.hasBegun()) {
      JobFailure failure = run.failureOf(whereabouts);
      subscription().writeOff(lease, failure.action(), String.valueOf(failure.getMessage()));
    } else {
      subscription().giveBack(lease);
    }
  }

  /** On whichever thread the handler ended. */
  private void ended(Lease lease, Run run, @Nullable Throwable ofHandler) {
    Throwable thrown = run.job.failure() != null ? run.job.failure() : ofHandler;
    // The application may shut its executor down before it closes the worker.
    if (executor instanceof ExecutorService pool
        && pool.isShutdown()
        && (run.leftInterrupted() || (thrown != null && !(thrown instanceof JobFailure)))) {
      run.cut(Run.Cut.SHUTDOWN);
    }
    JobFailure failure = thrown == null ? run.failureOfReturn() : run.failureOf(thrown);
    run.ended.complete(true);
    engine.run(() -> {
      // The lease lives until its outcome is confirmed, and must not keep the expanded payload.
      lease.attach(null);
      if (!runs.remove(run)) {
        stuck.remove(run);
      }
      if (failure == null && !run.job.followUps().isEmpty()) {
        completeWithFollowUps(lease, run.job, FOLLOW_UP_TRIES);
      } else if (failure == null) {
        subscription().complete(lease, run.job.result());
      } else if (!run.hasBegun() && failure.retryInMillis() <= 0) {
        subscription().giveBack(lease);
      } else {
        String error = String.valueOf(failure.getMessage());
        subscription().finish(lease, failure.action(), error, failure.retryInMillis());
      }
    });
  }

  /**
   * The lease is renewed meanwhile. A plain completion must follow only an answer from the shard.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure is passed on.
  private void completeWithFollowUps(Lease lease, LeasedJob job, int triesLeft) {
    Outcome completion =
        Outcome.of(lease.delivery().lease(), Outcome.Action.COMPLETE).withResult(job.result());
    engine
        .core()
        .followUp(completion, job.followUps())
        .whenComplete((made, thrown) -> {
          Failure failure = thrown == null ? null : Failure.of(thrown);
          String code = failure == null ? Failure.UNAVAILABLE : failure.code();
          if (thrown == null) {
            if (made.ids().isEmpty() && !made.isInDoubt()) {
              LOG.info(
                  "{} was cancelled, or is finished by another run, so this one enqueues nothing",
                  job);
            }
            subscription().complete(lease, job.result());
          } else if (failure != null
              && (code.equals(Failure.INVALID) || code.equals(Failure.FORBIDDEN))) {
            subscription().finish(lease, Outcome.Action.FAIL, failure.reason(), Outcome.BY_POLICY);
          } else if (code.equals(Failure.QUOTA_EXHAUSTED) && triesLeft > 1) {
            engine.after(
                TimeUnit.SECONDS.toNanos(1),
                () -> completeWithFollowUps(lease, job, triesLeft - 1));
          } else {
            // Its slot must be free for the jobs that can make room. If a try has worked, this is
            // stale.
            if (!code.equals(Failure.CLOSED)) {
              LOG.warn(
                  "The follow-ups of {} may not be saved ({}), so it may run again", job, code);
            }
            subscription()
                .finish(
                    lease, Outcome.Action.RELEASE, "", TimeUnit.SECONDS.toMillis(FOLLOW_UP_TRIES));
          }
        });
  }
}
