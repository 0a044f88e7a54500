package io.tidewater.transport;

import io.netty.channel.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * One of a transport's threads, and the sockets that it owns. It reads peers at once and clients at
 * its {@link Pace}, lets a guest work on what came, and writes the results. Thread-safe.
 */
public final class IoThread {
  /** Work that shares the thread. */
  public interface Guest {
    /** Follows each round of reads, and must not throw. Other threads are woken after it. */
    void work();

    /** Asked before the thread blocks. Whatever makes it true later must call {@link #wake}. */
    boolean hasWork();

    /** When it must work again, at the latest. */
    long dueNanos();
  }

  private final EventLoop loop;
  private final Rounds rounds;

  IoThread(EventLoop loop, Rounds rounds) {
    this.loop = loop;
    this.rounds = rounds;
  }

  public EventLoop loop() {
    return loop;
  }

  public Pace pace() {
    return rounds.pace();
  }

  /** Null ends the last guest's stay. */
  public void host(@Nullable Guest guest) {
    rounds.host(guest);
    loop.execute(() -> {});
  }

  /** Runs the listener on this thread after each beat's reads, and once more when beats stop. */
  public void onBeat(Runnable listener) {
    rounds.onBeat(listener);
  }

  public void wake() {
    rounds.wakeup();
  }

  Rounds rounds() {
    return rounds;
  }
}
