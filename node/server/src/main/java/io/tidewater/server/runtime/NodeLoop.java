package io.tidewater.server.runtime;

import io.tidewater.platform.Component;
import io.tidewater.transport.IoThread;
import io.tidewater.transport.Pace;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * Runs state machines on an I/O thread, between its reads and its writes. It has the inbox through
 * which all reach them.
 *
 * <p>An enqueue passes through four rounds on two nodes, and nothing is written until a round ends.
 * So work that can wait gets short rounds of its own, while the inbox is empty.
 */
public final class NodeLoop implements Executor {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Component.TICK_MILLIS);
  private static final long REST_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Component.RESTING_TICK_MILLIS) - TICK_NANOS;
  private static final int EVENTS_PER_ROUND_MAX = 4_096;
  private static final long TURN_NANOS_MAX = 3_000_000;

  /** For a thread that is short of CPU. It is still far from any failure detector's patience. */
  private static final long STARVED_TURN_NANOS_MAX = 30_000_000;

  private final IoThread thread;
  private final Pace pace;
  private final long turnNanosMin;
  private final long putOffNanosMax;
  private final MpscUnboundedArrayQueue<Runnable> inbox = new MpscUnboundedArrayQueue<>(4_096);
  private final MpscUnboundedArrayQueue<Runnable> draining = new MpscUnboundedArrayQueue<>(4_096);
  private final AtomicBoolean beat = new AtomicBoolean();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile boolean stopped;

  private long nextTickNanos = System.nanoTime();
  private long wakeAtNanos = nextTickNanos;
  private long beatAtNanos = nextTickNanos;
  private boolean gathering;
  private boolean flushIsAsked;
  private long flushByNanos;
  private long flushNanos;
  private double squaredRoundNanos;
  private long roundsSinceNanos = nextTickNanos;
  private boolean isPutOff;
  private long putOffAtNanos;
  private long turnNanosMax = TURN_NANOS_MAX;

  /**
   * It follows the beat of {@code clients}, the threads that read its clients.
   *
   * @param turnNanosMin how long draining may keep other events and the flush waiting
   * @param putOffNanosMax how long other events may keep draining and ticks waiting
   */
  NodeLoop(IoThread thread, List<IoThread> clients, long turnNanosMin, long putOffNanosMax) {
    this.putOffNanosMax = putOffNanosMax;
    this.turnNanosMin = turnNanosMin;
    this.thread = thread;
    pace = clients.getFirst().pace();
    clients.forEach(each -> each.onBeat(this::beat));
  }

  private void beat() {
    beat.set(true);
    thread.wake();
  }

  /** The present time between two reads of its clients, or 0 if they are read at once. */
  public long beatNanos() {
    return pace.beatNanos();
  }

  @Override
  public void execute(Runnable event) {
    inbox.offer(event);
    thread.wake();
  }

  /** For what is not worth a round of its own. It waits for the next beat at most. */
  public void executeOnBeat(Runnable event) {
    inbox.offer(event);
    wakeUnlessBeating();
  }

  /**
   * Likewise, for a worker's message or a read of the backlog. A backlog drains as fast as this
   * thread can go, so these take turns with the other events instead of standing ahead of them.
   */
  public void executeDraining(Runnable event) {
    draining.offer(event);
    wakeUnlessBeating();
  }

  /** Like {@link #executeDraining}, but an idle thread does not wait for its beat. */
  public void executeWhenFree(Runnable event) {
    draining.offer(event);
    thread.wake();
  }

  private void wakeUnlessBeating() {
    if (beatNanos() == 0) {
      thread.wake();
    }
  }

  /** Drives the work until this loop is stopped or it throws, and then completes the result. */
  public CompletableFuture<Void> start(Component work) {
    thread.host(new Guest(work));
    return ended;
  }

  /** Ends it after its present round. */
  public void stop() {
    stopped = true;
    thread.wake();
  }

  private void round(Component work, long startNanos) {
    boolean isBeat = beat.getAndSet(false);
    beatAtNanos = isBeat ? startNanos : beatAtNanos;
    // A thread that reads clients may be held up, and must not hold up the log.
    gathering = !isBeat && startNanos - beatAtNanos < 2 * beatNanos();
    // Events go first, so that after a pause timeouts see what arrived meanwhile.
    boolean isUrgent = inbox.drain(Runnable::run, EVENTS_PER_ROUND_MAX) > 0 || isBeat;
    if (!draining.isEmpty() || startNanos - nextTickNanos >= 0) {
      putOffAtNanos = isPutOff ? putOffAtNanos : startNanos;
      isPutOff = isUrgent && startNanos - putOffAtNanos < putOffNanosMax;
      if (!isPutOff) {
        // Under a flood of enqueues, draining still gets about half of the thread.
        long putOffNanos = startNanos - putOffAtNanos;
        long owedNanos = isUrgent ? Math.max(putOffNanos, flushNanos) : 0;
        takeDrainingTurn(
            Math.clamp(owedNanos + System.nanoTime() - startNanos, turnNanosMin, turnNanosMax));
        // One long round is a hiccup. If all are long, short turns starve pulls and credit.
        turnNanosMax = Math.clamp(putOffNanos, TURN_NANOS_MAX, STARVED_TURN_NANOS_MAX);
        tickIfDue(work, startNanos);
      }
    }
    flushIsAsked = false;
    long flushStartNanos = System.nanoTime();
    work.flush();
    flushNanos = System.nanoTime() - flushStartNanos;
    squaredRoundNanos += Math.pow((double) (flushStartNanos + flushNanos - startNanos), 2);
    // Waking for ticks is most of what an idle node does. In a busy one they ride on beats.
    wakeAtNanos = nextTickNanos + (work.isAtRest() ? REST_NANOS : beatNanos());
    if (flushIsAsked && flushByNanos - wakeAtNanos < 0) {
      wakeAtNanos = flushByNanos;
    }
  }

  private void tickIfDue(Component work, long nowNanos) {
    if (nowNanos - nextTickNanos >= 0) {
      work.tick();
      // A tick that waited for a beat does not delay the next.
      nextTickNanos = nowNanos + TICK_NANOS - Math.min(nowNanos - nextTickNanos, beatNanos());
    }
  }

  private void takeDrainingTurn(long turnNanos) {
    long startNanos = System.nanoTime();
    long tookNanos = 0;
    while (tookNanos < turnNanos && draining.drain(Runnable::run, 1) > 0) {
      tookNanos = System.nanoTime() - startNanos;
    }
  }

  /**
   * The length of the round in progress, averaged over the time since the last call. A request
   * waits that long for its round to begin and its reply's to end. For this loop's thread.
   */
  public long takeMeanRoundNanos() {
    long nowNanos = System.nanoTime();
    long meanNanos = (long) (squaredRoundNanos / Math.max(1, nowNanos - roundsSinceNanos));
    squaredRoundNanos = 0;
    roundsSinceNanos = nowNanos;
    return meanNanos;
  }

  /** Whether this round falls between two beats. */
  boolean isGathering() {
    return gathering;
  }

  /** Only within a flush, and each flush that still wants it must ask again. */
  void flushWithin(long nanos) {
    long byNanos = System.nanoTime() + nanos;
    if (!flushIsAsked || byNanos - flushByNanos < 0) {
      flushByNanos = byNanos;
    }
    flushIsAsked = true;
  }

  private final class Guest implements IoThread.Guest {
    private final Component work;

    Guest(Component work) {
      this.work = work;
    }

    @Override
    public boolean hasWork() {
      return !inbox.isEmpty() || !draining.isEmpty() || isPutOff || beat.get() || stopped;
    }

    @Override
    public long dueNanos() {
      return wakeAtNanos;
    }

    @Override
    public void work() {
      long nowNanos = System.nanoTime();
      try {
        if (stopped) {
          thread.host(null);
          ended.complete(null);
        } else if (hasWork() || nowNanos - wakeAtNanos >= 0) {
          round(work, nowNanos);
        }
      } catch (RuntimeException | Error e) {
        thread.host(null);
        ended.completeExceptionally(e);
      }
    }
  }
}
