package io.tidewater.server.net;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Bytes that many connections share, and the connections that wait for some. Thread-safe. */
final class ByteBudget {
  private final long limitBytes;
  private final Set<Runnable> waiting = new LinkedHashSet<>();
  private long usedBytes;

  ByteBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Always succeeds, as the bytes have arrived already. */
  synchronized void take(long bytes) {
    usedBytes += bytes;
  }

  /** Takes the bytes if any room is left. Otherwise runs {@code retry} once some is. */
  synchronized boolean takeOrWait(long bytes, Runnable retry) {
    if (usedBytes >= limitBytes) {
      waiting.add(retry);
      return false;
    }
    usedBytes += bytes;
    return true;
  }

  synchronized boolean isAwaited() {
    return !waiting.isEmpty();
  }

  /** Call it with no lock held: those who waited retry within the call, oldest first. */
  void release(long bytes) {
    List<Runnable> woken;
    synchronized (this) {
      usedBytes -= bytes;
      if (waiting.isEmpty() || usedBytes >= limitBytes) {
        return;
      }
      woken = List.copyOf(waiting);
      waiting.clear();
    }
    woken.forEach(Runnable::run);
  }
}
