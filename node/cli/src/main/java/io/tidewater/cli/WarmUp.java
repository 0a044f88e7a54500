package io.tidewater.cli;

import io.tidewater.server.Server;
import io.tidewater.server.rehearsal.Rehearsal;
import java.io.FilterOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Runs the {@link Rehearsal} beside a starting node, and keeps its lines out of the node's log. The
 * node is given no role meanwhile, where another can keep it.
 *
 * <p>A rehearsal may always use a core that the node does not need. It may use any while the node
 * stands by in a busy cluster, since no job waits for a follower that is a little slow. See
 * journal/warm-return.md.
 */
final class WarmUp {
  /** It takes a core for some seconds, and the compiler takes more. */
  private static final int CORES_TO_SPARE_ONE = 4;

  private static final long HEAP_BYTES_MIN = 1L << 30;

  /** The other nodes do this one's work meanwhile. */
  private static final Duration STANDING_BY_MAX = Duration.ofSeconds(20);

  private static final Duration READY_CHECK_GAP = Duration.ofMillis(100);

  private WarmUp() {}

  static void start(Server server) {
    if (Runtime.getRuntime().maxMemory() < HEAP_BYTES_MIN) {
      server.endWarming();
      return;
    }
    Thread rehearsal =
        Thread.ofPlatform()
            .daemon()
            .name("rehearsal")
            .unstarted(() -> {
              try {
                rehearse(server);
              } finally {
                server.endWarming();
              }
            });
    PrintStream err = System.err;
    // A failure here says nothing about the node, and must not stop it.
    rehearsal.setUncaughtExceptionHandler(
        (_, failure) -> err.println("tidewater: the warm-up ended early: " + failure));
    OutputStream filtered =
        new FilterOutputStream(err) {
          @Override
          public void write(byte[] bytes, int offset, int length) {
            if (!Thread.currentThread().equals(rehearsal)) {
              err.write(bytes, offset, length);
            }
          }
        };
    System.setErr(new PrintStream(filtered, true, err.charset()));
    rehearsal.start();
  }

  private static void rehearse(Server server) {
    boolean isLarge = Runtime.getRuntime().availableProcessors() >= CORES_TO_SPARE_ONE;
    while (!isLarge && !server.isReady()) {
      // Catching up comes first, and brings the map that says whether it stands by.
      LockSupport.parkNanos(READY_CHECK_GAP.toNanos());
    }
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    var core = new SpareCore(System::nanoTime, threads::getCurrentThreadCpuTime);
    long deadlineNanos = System.nanoTime() + STANDING_BY_MAX.toNanos();
    BooleanSupplier goesOn =
        () ->
            (isLarge && core.remains())
                || (System.nanoTime() - deadlineNanos < 0 && server.standsBy());
    if (goesOn.getAsBoolean()) {
      Rehearsal.run(goesOn);
    }
  }
}
