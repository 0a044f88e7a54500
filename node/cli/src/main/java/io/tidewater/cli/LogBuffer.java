package io.tidewater.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidewater.gateway.metrics.LogLines;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Takes the log's lines without ever waiting for their reader, as a pipe fills when its collector
 * stalls. Lines that do not fit are dropped whole and counted, and the log later says so.
 */
final class LogBuffer extends OutputStream {
  /** Half of this is for audit lines alone. */
  static final int BYTES_MAX = 4 << 20;

  private static final Duration PATIENCE_AT_EXIT = Duration.ofSeconds(1);
  private static final Pattern AUDIT = Pattern.compile("\\S+ INFO (audit|asked) - ");

  private final PrintStream target;
  private final LogLines counts;
  private final ByteArrayOutputStream partial = new ByteArrayOutputStream();

  /** The first stays here while it is being written. */
  private final ArrayDeque<byte[]> lines = new ArrayDeque<>();

  private long bytes;
  private long dropped;
  private long droppedAudit;
  private Instant firstDrop = Instant.EPOCH;
  private Instant lastDrop = Instant.EPOCH;

  LogBuffer(PrintStream target, LogLines counts) {
    this.target = target;
    this.counts = counts;
    Thread.ofPlatform().daemon().name("log-writer").start(this::writeOut);
  }

  /** Puts a buffer in front of standard error. */
  static LogBuffer install() {
    LogBuffer buffer = new LogBuffer(System.err, LogLines.OF_PROCESS);
    System.setErr(new PrintStream(buffer, true, System.err.charset()));
    Runtime.getRuntime().addShutdownHook(new Thread(buffer::drain));
    return buffer;
  }

  /**
   * For {@code work}. A command's output waits for its reader, but the thread that renews leases
   * must not wait behind it to warn. The logger keeps the stream that it starts with.
   */
  static void installForLogger() {
    PrintStream direct = System.err;
    var _ = install();
    System.setProperty("org.slf4j.simpleLogger.cacheOutputStream", "true");
    var _ = LoggerFactory.getILoggerFactory();
    System.setErr(direct);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] text, int offset, int length) {
    for (int at = offset; at < offset + length; at++) {
      partial.write(text[at]);
      if (text[at] == '\n') {
        offer(partial.toByteArray());
        partial.reset();
      }
    }
  }

  /**
   * Waits a moment for the last lines to be read, as a process must end whether or not they are.
   */
  synchronized void drain() {
    long endNanos = System.nanoTime() + PATIENCE_AT_EXIT.toNanos();
    try {
      while (!lines.isEmpty() && System.nanoTime() < endNanos) {
        TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void offer(byte[] line) {
    boolean isAudit = AUDIT.matcher(new String(line, ISO_8859_1)).lookingAt();
    if (bytes + line.length <= (isAudit ? BYTES_MAX : BYTES_MAX / 2)) {
      add(line);
    } else {
      lastDrop = Instant.now();
      firstDrop = dropped++ == 0 ? lastDrop : firstDrop;
      droppedAudit += isAudit ? 1 : 0;
      (isAudit ? counts.droppedAudit : counts.droppedOther).increment();
    }
  }

  private void add(byte[] line) {
    lines.add(line);
    bytes += line.length;
    counts.waiting.increment();
    notifyAll();
  }

  private void writeOut() {
    try {
      while (true) {
        target.writeBytes(awaitFirst());
        removeFirst();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized byte[] awaitFirst() throws InterruptedException {
    while (lines.isEmpty()) {
      wait();
    }
    return lines.element();
  }

  private synchronized void removeFirst() {
    bytes -= lines.remove().length;
    counts.waiting.decrement();
    if (dropped > 0 && bytes <= BYTES_MAX / 4) {
      add(
          "%s WARN audit - The log was not read in time, so %d lines from %s to %s were dropped, %d of them audit lines%n"
              .formatted(Instant.now(), dropped, firstDrop, lastDrop, droppedAudit)
              .getBytes(ISO_8859_1));
      dropped = 0;
      droppedAudit = 0;
    }
    notifyAll();
  }
}
