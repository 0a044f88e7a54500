package io.tidewater.server.runtime;

import io.tidewater.platform.ThreadTimes;
import io.tidewater.transport.IoThread;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** How much of the time the busiest of a node's loops runs or waits for a core. */
final class BusyMeter {
  private static final class Watched {
    final ThreadTimes times = ThreadTimes.ofThisThread();
    long busyNanos = times.read().busyNanos();
  }

  private final List<Watched> threads = new CopyOnWriteArrayList<>();
  private long takenAtNanos = System.nanoTime();

  void watch(IoThread thread) {
    thread.loop().execute(() -> threads.add(new Watched()));
  }

  /** From 0 to 1, since the last call. For one thread only. */
  double takeShare() {
    long mostNanos = 0;
    for (Watched thread : threads) {
      long busyNanos = thread.times.read().busyNanos();
      // A reading fails while the process is out of file descriptors.
      if (busyNanos > thread.busyNanos) {
        mostNanos = Math.max(mostNanos, busyNanos - thread.busyNanos);
        thread.busyNanos = busyNanos;
      }
    }
    long elapsedNanos = System.nanoTime() - takenAtNanos;
    takenAtNanos += elapsedNanos;
    return Math.min(1, (double) mostNanos / Math.max(1, elapsedNanos));
  }
}
