package io.tidewater.cli;

import io.tidewater.server.rehearsal.Rehearsal;
import java.io.FilterOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Runs the {@link Rehearsal} beside a starting node, and keeps its lines out of the node's log. */
final class WarmUp {
  /** It takes a core for some seconds, and the compiler takes more. */
  private static final int CORES_MIN = 4;

  private static final long HEAP_BYTES_MIN = 1L << 30;

  private WarmUp() {}

  static void startIfAffordable() {
    Runtime jvm = Runtime.getRuntime();
    if (jvm.availableProcessors() < CORES_MIN || jvm.maxMemory() < HEAP_BYTES_MIN) {
      return;
    }
    Thread rehearsal = Thread.ofPlatform().daemon().name("rehearsal").unstarted(WarmUp::rehearse);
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

  private static void rehearse() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    Rehearsal.run(new SpareCore(System::nanoTime, threads::getCurrentThreadCpuTime)::remains);
  }
}
