package io.tidewater.log.store.files;

import io.tidewater.platform.Background;
import java.util.ArrayDeque;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Lets a checkpoint wait for the reads that began before it, so that readers need no locks or
 * retries.
 */
public final class ReadGate {
  private record Waiter(long ticket, Runnable action) {}

  private final Background background;
  private final TreeSet<Long> inFlight = new TreeSet<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long nextTicket;

  public ReadGate(Background background) {
    this.background = background;
  }

  /**
   * The read counts as in flight until {@code done} returns, so a read that it starts overlaps it.
   */
  public <T> void run(Background.Pool pool, Background.Task<T> task, Consumer<T> done) {
    long ticket = nextTicket++;
    inFlight.add(ticket);
    background.run(
        pool,
        task,
        result -> {
          done.accept(result);
          inFlight.remove(ticket);
          release();
        });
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
