package io.tidewater.client;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads for blocking handlers. They are the operating system's, which shares the cores among
 * them. A virtual thread that computes keeps its core, and the other handlers wait for it.
 */
final class HandlerThreads {
  /** Far more than there are cores, and far fewer than a process may have. */
  private static final int PLATFORM_THREADS_MAX = 4_096;

  private static final Executor THREADS = create();

  private HandlerThreads() {}

  static void execute(Runnable task) {
    THREADS.execute(task);
  }

  private static Executor create() {
    if (Runtime.version().feature() < 21) {
      return Executors.newCachedThreadPool(HandlerThreads::daemon);
    }
    Executor overflow = virtualThreads();
    return new ThreadPoolExecutor(
        0,
        PLATFORM_THREADS_MAX,
        1,
        TimeUnit.MINUTES,
        new SynchronousQueue<>(),
        HandlerThreads::daemon,
        (task, pool) -> overflow.execute(task));
  }

  private static Thread daemon(Runnable task) {
    Thread thread = new Thread(task, "tidewater-handler");
    thread.setDaemon(true);
    return thread;
  }

  private static Executor virtualThreads() {
    try {
      return (Executor) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this Java should have virtual threads", e);
    }
  }
}
