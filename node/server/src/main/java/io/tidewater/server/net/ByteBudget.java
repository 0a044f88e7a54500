package io.tidewater.server.net;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bytes that many connections share, and the connections that wait for some. Thread-safe. While
 * there is room no call on an enqueue's path takes the lock, so the log's thread never waits for an
 * I/O thread that has lost its core.
 */
final class ByteBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final Set<Runnable> waiting = new LinkedHashSet<>();
  private volatile boolean awaited;

  ByteBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Always succeeds, as the bytes have arrived already. */
  void take(long bytes) {
    usedBytes.addAndGet(bytes);
  }

  /** Takes the bytes if any room is left. Otherwise runs {@code retry} once some is. */
  boolean takeOrWait(long bytes, Runnable retry) {
    if (bytes == 0 && usedBytes.get() < limitBytes) {
      return true;
    }
    synchronized (this) {
      // Set first, so that a release which the next line misses sees it.
      awaited = true;
      if (usedBytes.get() >= limitBytes) {
        waiting.add(retry);
        return false;
      }
      awaited = !waiting.isEmpty();
      usedBytes.addAndGet(bytes);
      return true;
    }
  }

  boolean isAwaited() {
    return awaited;
  }

  /** Call it with no lock held: those who waited retry within the call, oldest first. */
  void release(long bytes) {
    if (usedBytes.addAndGet(-bytes) < limitBytes) {
      wake();
    }
  }

  /** Likewise, whether or not there is room. */
  void wake() {
    if (!awaited) {
      return;
    }
    List<Runnable> woken;
    synchronized (this) {
      woken = List.copyOf(waiting);
      waiting.clear();
      awaited = false;
    }
    woken.forEach(Runnable::run);
  }
}
