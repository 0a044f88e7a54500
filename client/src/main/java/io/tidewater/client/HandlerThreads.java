package io.tidewater.client;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The threads for blocking handlers: virtual from Java 21 on, and pooled daemons before. */
final class HandlerThreads {
  private static final Executor THREADS = create();

  private HandlerThreads() {}

  static void execute(Runnable task) {
    THREADS.execute(task);
  }

  private static Executor create() {
    if (Runtime.version().feature() < 21) {
      return Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "tidewater-handler");
        thread.setDaemon(true);
        return thread;
      });
    }
    try {
      return (Executor) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this Java should have virtual threads", e);
    }
  }
}
