package io.tidewater.cli;

import java.io.Console;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Shows on standard error how a long command is getting on. A quick one shows nothing. */
final class Progress implements AutoCloseable {
  private final boolean terminal =
      Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private final long startNanos = System.nanoTime();
  private volatile boolean shown;

  /** {@code count} is read from another thread. */
  Progress(String what, LongSupplier count) {
    long periodMillis = terminal ? 250 : 5_000;
    var _ =
        timer.scheduleAtFixedRate(
            () -> show(what, count.getAsLong()), 1_000, periodMillis, TimeUnit.MILLISECONDS);
  }

  private void show(String what, long count) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    shown = true;
    System.err.printf(
        Locale.ROOT,
        "%,d %s (%,.0f a second)%s",
        count,
        what,
        count / seconds,
        terminal ? "\033[K\r" : "\n");
  }

  @Override
  public void close() {
    timer.close();
    if (terminal && shown) {
      System.err.print("\033[K");
    }
  }
}
