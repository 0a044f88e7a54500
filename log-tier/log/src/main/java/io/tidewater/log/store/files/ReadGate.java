package io.tidewater.log.store.files;

import io.tidewater.platform.Background;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Lets a checkpoint wait for the reads that began before it, so that readers need no locks or
 * retries.
 */
public final class ReadGate {
  private static final int BATCH_READS_MAX = 16;

  private record Waiter(long ticket, Runnable action) {}

  private final Background background;
  private final TreeSet<Long> inFlight = new TreeSet<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final List<Background.Task<Runnable>> batch = new ArrayList<>();
  private long nextTicket;

  public ReadGate(Background background) {
    this.background = background;
  }

  /**
   * The read counts as in flight until {@code done} returns, so a read that it starts overlaps it.
   */
  public <T> void run(Background.Pool pool, Background.Task<T> task, Consumer<T> done) {
    background.run(pool, enter(task, done), Runnable::run);
  }

  /**
   * Like {@link #run} in {@link Background.Pool#READ}, as one task with the reads that are asked
   * for at about the same time. Most of a drain's reads take less than waking a thread does.
   */
  public <T> void runInBatch(Background.Task<T> task, Consumer<T> done) {
    batch.add(enter(task, done));
    if (batch.size() == BATCH_READS_MAX) {
      startBatch();
    } else if (batch.size() == 1) {
      background.later(this::startBatch);
    }
  }

  private void startBatch() {
    if (batch.isEmpty()) {
      return;
    }
    List<Background.Task<Runnable>> reads = List.copyOf(batch);
    batch.clear();
    background.run(
        Background.Pool.READ,
        () -> {
          List<Runnable> endings = new ArrayList<>(reads.size());
          for (Background.Task<Runnable> read : reads) {
            endings.add(read.run());
          }
          return endings;
        },
        endings -> endings.forEach(Runnable::run));
  }

  /** Returns the read, whose result is to be run on the state-machine thread. */
  private <T> Background.Task<Runnable> enter(Background.Task<T> task, Consumer<T> done) {
    Runnable leave = hold();
    return () -> {
      T result = task.run();
      return () -> {
        done.accept(result);
        leave.run();
      };
    };
  }

  /** Counts as a read in flight until the returned action is run. */
  public Runnable hold() {
    long ticket = nextTicket++;
    inFlight.add(ticket);
    return () -> {
      inFlight.remove(ticket);
      release();
    };
  }

  public void afterReadsInFlight(Runnable action) {
    waiters.add(new Waiter(nextTicket, action));
    release();
  }

  /** Also waits for the reads that those in flight lead to. */
  public void whenIdle(Runnable action) {
    if (inFlight.isEmpty()) {
      action.run();
    } else {
      afterReadsInFlight(() -> whenIdle(action));
    }
  }

  private void release() {
    while (!waiters.isEmpty()
        && (inFlight.isEmpty() || inFlight.first() >= waiters.element().ticket())) {
      waiters.remove().action().run();
    }
  }
}
