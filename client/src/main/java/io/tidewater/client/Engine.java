package io.tidewater.client;

import io.netty.channel.EventLoop;
import io.tidewater.client.core.ClientCore;
import io.tidewater.protocol.Clock;
import io.tidewater.transport.Transport;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link ClientCore} on one event loop, and lets any thread hand it work. */
@SuppressWarnings("FutureReturnValueIgnored") // Results are passed on to other futures.
final class Engine extends Timer {
  private static final Logger LOG = LoggerFactory.getLogger(Engine.class);
  private static final SecureRandom SEEDS = new SecureRandom();

  /** With many more, a caller's whole window goes as one batch, and each stage waits for it. */
  private static final int TASKS_PER_FLUSH_MAX = 512;

  private static final Clock CLOCK =
      new Clock() {
        @Override
        public long wallMillis() {
          return System.currentTimeMillis();
        }

        @Override
        public long monotonicNanos() {
          return System.nanoTime();
        }
      };

  @SuppressWarnings("NullAway") // The field holds null while nothing waits.
  private static final AtomicReferenceFieldUpdater<Engine, @Nullable Task> NEWEST =
      AtomicReferenceFieldUpdater.newUpdater(Engine.class, Task.class, "newest");

  private static final AtomicIntegerFieldUpdater<Engine> SCHEDULED =
      AtomicIntegerFieldUpdater.newUpdater(Engine.class, "scheduled");

  private static final class Task {
    final Runnable action;
    @Nullable Task next;

    Task(Runnable action) {
      this.action = action;
    }
  }

  private final EventLoop loop;
  private final Sockets sockets;
  private final ClientCore core;
  private final Runnable drain = this::drain;

  /** A loop that shuts down drops its own. */
  private final Set<Task> delayed = new HashSet<>();

  /**
   * A stack that any thread pushes on, and that a drain turns over into {@link #oldest}. As fields,
   * these cost no cache misses of their own.
   */
  private volatile @Nullable Task newest;

  private @Nullable Task oldest;
  private @Nullable List<Runnable> awaitingWrite;
  private volatile int scheduled;
  private volatile boolean frozen;
  private boolean draining;

  Engine(Tidewater.Builder options, Transport transport, EventLoop loop) {
    super(loop);
    this.loop = loop;
    sockets = new Sockets(transport, loop, options, this::run);
    core =
        new ClientCore(
            CLOCK,
            new SplittableRandom(SEEDS.nextLong()),
            sockets,
            options.servers,
            options.timeoutMillis);
    core.limitConnections(options.connectionsMax);
  }

  /** Only for use inside a task. */
  ClientCore core() {
    return core;
  }

  void run(Runnable task) {
    Task added = new Task(task);
    do {
      added.next = newest;
    } while (!NEWEST.compareAndSet(this, added.next, added));
    schedule();
  }

  /** Runs the task once the sockets have been given what the core has to send. For a task. */
  void afterWrite(Runnable task) {
    awaitingWrite = awaitingWrite == null ? new ArrayList<>() : awaitingWrite;
    awaitingWrite.add(task);
  }

  <T extends @Nullable Object> CompletableFuture<T> call(
      Function<ClientCore, CompletableFuture<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    run(() -> {
      try {
        forward(call.apply(core), result);
      } catch (RuntimeException | Error e) {
        result.completeExceptionally(e);
        throw e;
      }
    });
    return result;
  }

  static <T extends @Nullable Object> void forward(
      CompletableFuture<T> from, CompletableFuture<T> to) {
    from.whenComplete((value, thrown) -> {
      if (thrown == null) {
        to.complete(value);
      } else {
        to.completeExceptionally(TidewaterException.translate(thrown));
      }
    });
  }

  /** The value of a call that this makes, unless the wait for it would block the I/O thread. */
  <T extends @Nullable Object> T await(Supplier<CompletableFuture<T>> call) {
    return await(call, () -> null);
  }

  /** Likewise, for a call whose caller needs a job's ID if the wait is interrupted. */
  <T extends @Nullable Object> T await(
      Supplier<CompletableFuture<T>> call, Supplier<@Nullable String> jobId) {
    checkMayBlock();
    try {
      return call.get().get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TidewaterException.Unknown("interrupted", "the wait was interrupted", jobId.get());
    } catch (ExecutionException e) {
      if (e.getCause() instanceof TidewaterException known) {
        // Its own stack is the I/O thread's, which says nothing about the call.
        known.fillInStackTrace();
        throw known;
      }
      throw new CompletionException(e.getCause());
    }
  }

  boolean isOwnThread() {
    return loop.inEventLoop();
  }

  void checkMayBlock() {
    if (isOwnThread()) {
      throw new IllegalStateException(
          "a blocking call on the client's I/O thread would never end; use the async form");
    }
  }

  /** Runs the task after that time, or as soon as the core is closed. For a task. */
  void after(long nanos, Runnable action) {
    Task task = new Task(action);
    delayed.add(task);
    Runnable due = () -> run(() -> runOnce(task));
    try {
      loop.schedule(due, nanos, TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException e) {
      due.run();
    }
  }

  private void runOnce(Task task) {
    if (delayed.remove(task)) {
      task.action.run();
    }
  }

  void setFrozen(boolean frozen) {
    this.frozen = frozen;
    sockets.setReading(!frozen);
    schedule();
  }

  /** Completes once the connections are closing and every call has failed. */
  CompletableFuture<?> abort() {
    CompletableFuture<?> done =
        call(core -> {
          core.close();
          core.flush();
          return CompletableFuture.completedFuture(true);
        });
    if (frozen) {
      sockets.closeAll();
      setFrozen(false);
    }
    return done;
  }

  @Override
  void ring() {
    drain();
  }

  private void schedule() {
    if (scheduled == 0 && SCHEDULED.compareAndSet(this, 0, 1)) {
      try {
        loop.execute(drain);
      } catch (RejectedExecutionException e) {
        drainWithoutLoop();
      }
    }
  }

  /** The threads are gone, and callers must still get their failures. */
  private synchronized void drainWithoutLoop() {
    scheduled = 0;
    core.close();
    frozen = false;
    while (!draining && (oldest != null || newest != null)) {
      drain();
    }
  }

  private synchronized void drain() {
    scheduled = 0;
    if (frozen) {
      return;
    }
    draining = true;
    try {
      Runnable task;
      for (int i = 0; i < TASKS_PER_FLUSH_MAX && (task = takeTask()) != null; i++) {
        task.run();
      }
      core.tick();
    } catch (RuntimeException | Error e) {
      // Its state is now in doubt, and failing every call is better than leaving some to hang.
      LOG.error("The client failed, and is closing", e);
      core.close();
      core.flush();
    } finally {
      draining = false;
    }
    List<Runnable> written = awaitingWrite;
    if (written != null) {
      awaitingWrite = null;
      // Each connection has queued its write on the loop by now.
      written.forEach(task -> after(0, task));
    }
    if (core.isClosed()) {
      List<Task> due = List.copyOf(delayed);
      delayed.clear();
      due.forEach(task -> run(task.action));
    }
    ringBy(core.nextTickMillis());
    if (oldest != null || newest != null) {
      schedule();
    }
  }

  private @Nullable Runnable takeTask() {
    if (oldest == null && newest != null) {
      for (Task each = NEWEST.getAndSet(this, null); each != null; ) {
        Task older = each.next;
        each.next = oldest;
        oldest = each;
        each = older;
      }
    }
    Task first = oldest;
    if (first == null) {
      return null;
    }
    oldest = first.next;
    return first.action;
  }
}
