package io.tidewater.server.runtime;

import io.tidewater.platform.Component;
import io.tidewater.transport.IoThreads;
import io.tidewater.transport.Pace;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/** Runs state machines, on one thread at a time, and has the inbox through which all reach them. */
public final class NodeLoop implements Executor {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Component.TICK_MILLIS);
  private static final long REST_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Component.RESTING_TICK_MILLIS) - TICK_NANOS;
  private static final long ALARM_SLACK_NANOS = 100_000;
  private static final int EVENTS_PER_ROUND_MAX = 4_096;
  private static final long DRAINING_NANOS_MIN = 400_000;
  private static final long DRAINING_NANOS_MAX = 3_000_000;

  private final Pace pace;
  private final MpscUnboundedArrayQueue<Runnable> inbox = new MpscUnboundedArrayQueue<>(4_096);
  private final MpscUnboundedArrayQueue<Runnable> draining = new MpscUnboundedArrayQueue<>(4_096);
  private final AtomicBoolean asleep = new AtomicBoolean();
  private volatile @Nullable Thread thread;
  private volatile boolean stopped;

  /** Set while an I/O thread runs the rounds. */
  private volatile @Nullable IoThreads host;

  private @Nullable ThreadSharing sharing;
  private long nextTickNanos = System.nanoTime();
  private long wakeAtNanos;
  private boolean flushIsAsked;
  private long flushByNanos;
  private long turnNanos = DRAINING_NANOS_MIN;
  private long ownThreadNanos;

  public NodeLoop(Pace pace) {
    this.pace = pace;
  }

  private void wake() {
    if (asleep.get() && asleep.compareAndSet(true, false)) {
      rouse();
    }
  }

  private void rouse() {
    IoThreads threads = host;
    if (threads != null) {
      threads.wake();
    } else {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void execute(Runnable event) {
    execute(false, event);
  }

  public Pace pace() {
    return pace;
  }

  /**
   * {@code isDraining} marks a worker's message or a read of the backlog. A backlog drains as fast
   * as this thread can go, so these take turns with enqueues and consensus instead of standing in
   * line ahead of them.
   */
  public void execute(boolean isDraining, Runnable event) {
    (isDraining ? draining : inbox).offer(event);
    wake();
  }

  /** Ends {@link #run} after its present round. */
  public void stop() {
    stopped = true;
    rouse();
  }

  /** The I/O threads whose connections feed this loop. Call it before {@link #run}. */
  public void share(IoThreads threads, int cores) {
    sharing = new ThreadSharing(threads, cores);
  }

  /**
   * Drives the node until it is stopped or throws. While the load is light its rounds run on an I/O
   * thread, and the calling thread only waits.
   */
  public void run(Component node) {
    thread = Thread.currentThread();
    Guest guest = new Guest(node);
    while (!stopped) {
      long startNanos = System.nanoTime();
      round(node, startNanos);
      ownThreadNanos += System.nanoTime() - startNanos;
      if (sharing != null && sharing.wantsHosting()) {
        guest.stay(sharing.threads());
      } else {
        pace.awaitNextRound(startNanos);
        sleepUntil(wakeAtNanos);
      }
    }
  }

  private void round(Component node, long startNanos) {
    // Events go first, so that after a pause timeouts see what arrived meanwhile.
    int events = inbox.drain(Runnable::run, EVENTS_PER_ROUND_MAX);
    long turnStartNanos = System.nanoTime();
    events += takeDrainingTurn(turnStartNanos + turnNanos);
    long turnTookNanos = System.nanoTime() - turnStartNanos;
    pace.count(events, startNanos);
    if (startNanos - nextTickNanos >= 0) {
      node.tick();
      nextTickNanos = startNanos + TICK_NANOS;
      if (sharing != null) {
        sharing.review(startNanos, ownThreadNanos);
      }
    }
    flushIsAsked = false;
    node.flush();
    // Under a flood of enqueues, draining still gets about half of the thread.
    turnNanos =
        Math.clamp(
            System.nanoTime() - startNanos - turnTookNanos, DRAINING_NANOS_MIN, DRAINING_NANOS_MAX);
    // Waking for ticks is most of what an idle node does.
    wakeAtNanos = nextTickNanos + (node.isAtRest() ? REST_NANOS : 0);
    if (flushIsAsked && flushByNanos - wakeAtNanos < 0) {
      wakeAtNanos = flushByNanos;
    }
  }

  /** Only within a flush, and each flush that still wants it must ask again. */
  void flushWithin(long nanos) {
    long byNanos = System.nanoTime() + nanos;
    if (!flushIsAsked || byNanos - flushByNanos < 0) {
      flushByNanos = byNanos;
    }
    flushIsAsked = true;
  }

  private boolean hasEvents() {
    return !inbox.isEmpty() || !draining.isEmpty() || stopped;
  }

  /** Like {@link #run} on a new thread, whose failure is thrown from the other loop. */
  public AutoCloseable runBeside(NodeLoop other, String name, Component node) {
    Thread started =
        Thread.ofPlatform()
            .daemon()
            .name(name)
            .uncaughtExceptionHandler((_, failure) ->
                other.execute(() -> {
                  throw new IllegalStateException("the " + name + " thread failed", failure);
                }))
            .start(() -> run(node));
    return () -> {
      stop();
      started.join();
    };
  }

  private int takeDrainingTurn(long endNanos) {
    int events = 0;
    for (int taken = 1; taken > 0 && System.nanoTime() - endNanos < 0; events += taken) {
      taken = draining.drain(Runnable::run, 4);
    }
    return events;
  }

  private void sleepUntil(long deadlineNanos) {
    asleep.set(true);
    if (!hasEvents()) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
    asleep.set(false);
  }

  /** The loop as an I/O thread runs it. Writing {@link #host} hands its state over. */
  private final class Guest implements IoThreads.Guest {
    private final Component node;
    private @Nullable Throwable failure;
    private @Nullable Future<?> alarm;
    private long alarmNanos;

    Guest(Component node) {
      this.node = node;
    }

    /** Returns once the loop is to run on its own thread again. */
    void stay(IoThreads threads) {
      threads.host(this);
      host = threads;
      // A task also starts the thread, if it has had none.
      threads.first().execute(threads::wake);
      while (host != null) {
        LockSupport.park();
      }
      if (failure instanceof Error error) {
        throw error;
      }
      if (failure != null) {
        throw (RuntimeException) failure;
      }
    }

    @Override
    public boolean hasWork() {
      if (host == null) {
        return false;
      }
      asleep.set(true);
      return hasEvents() || alarm == null || alarm.isDone();
    }

    @Override
    public void work() {
      IoThreads threads = host;
      if (threads == null) {
        return;
      }
      asleep.set(false);
      try {
        round(node, System.nanoTime());
        setAlarm(threads);
      } catch (RuntimeException | Error e) {
        failure = e;
      }
      if (failure != null || stopped || !Objects.requireNonNull(sharing).wantsHosting()) {
        host = null;
        LockSupport.unpark(thread);
      }
    }

    private void setAlarm(IoThreads threads) {
      if (alarm == null || alarm.isDone() || wakeAtNanos - alarmNanos < -ALARM_SLACK_NANOS) {
        if (alarm != null) {
          alarm.cancel(false);
        }
        alarmNanos = wakeAtNanos;
        long nanos = wakeAtNanos - System.nanoTime();
        alarm = threads.first().schedule(() -> {}, nanos, TimeUnit.NANOSECONDS);
      }
    }
  }
}
