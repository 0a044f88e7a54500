package io.tidewater.transport;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Gives a failure that an executor would swallow to the thread's handler of uncaught exceptions. A
 * node's handler ends the process. Under any other, the work goes on.
 */
public final class Uncaught {
  private Uncaught() {}

  /** An executor alone would never run the task again once it had thrown, and tell nobody. */
  public static void repeat(ScheduledExecutorService executor, long pauseMillis, Runnable task) {
    var unused =
        executor.scheduleWithFixedDelay(
            () -> {
              try {
                task.run();
              } catch (RuntimeException | Error e) {
                if (!executor.isShutdown()) {
                  report(e);
                }
              }
            },
            pauseMillis,
            pauseMillis,
            TimeUnit.MILLISECONDS);
  }

  static void report(Throwable failure) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
  }
}
