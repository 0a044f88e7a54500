package io.tidewater.cli;

import io.tidewater.client.JobFailure;
import io.tidewater.client.LeasedJob;
import io.tidewater.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** One run of a worker's command: the job goes in by standard input and the environment. */
final class Subprocess {
  /** Each end has more than an error keeps, so the seam between the two is never seen. */
  private static final int ERROR_END_BYTES = 4 * Limits.ERROR_CHARS_MAX;

  /**
   * What the command wrote last may still be in its pipes, which its own children can hold open.
   */
  private static final Duration DRAIN_PATIENCE = Duration.ofSeconds(1);

  /** A pipe that gives nothing for this long after the exit is held open by such a child. */
  private static final Duration QUIET = Duration.ofMillis(100);

  /** These empty two full pipes. Any more are a child's. */
  private static final int WRITES_AFTER_EXIT_MAX = 20;

  /** Where the command's standard output goes. */
  enum Output {
    SHARED,
    TO_ERRORS,
    RESULT
  }

  private final Process process;
  private final ByteArrayOutputStream result = new ByteArrayOutputStream(0);
  private final AtomicLong writesBegun = new AtomicLong();
  private final AtomicLong writesEnded = new AtomicLong();
  private final List<Thread> pumps = new ArrayList<>();
  private volatile byte[] errorEnds = {};

  /**
   * Starts the command.
   *
   * @throws IOException if the command cannot be started
   */
  Subprocess(List<String> command, LeasedJob job, Output output) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.redirectOutput(
        output == Output.SHARED ? ProcessBuilder.Redirect.INHERIT : ProcessBuilder.Redirect.PIPE);
    Map<String, String> environment = builder.environment();
    Map.of(
            "TIDEWATER_JOB_ID", job.id(),
            "TIDEWATER_JOB_QUEUE", job.queue(),
            "TIDEWATER_JOB_TYPE", job.type(),
            "TIDEWATER_JOB_KEY", job.key().toString(),
            "TIDEWATER_JOB_ATTEMPT", Integer.toString(job.attempt()),
            "TIDEWATER_JOB_ORDER_KEY", job.orderKey().orElse(""),
            "TIDEWATER_JOB_SEQUENCE",
                job.sequence().isEmpty() ? "" : Long.toString(job.sequence().getAsLong()),
            "TRACEPARENT", job.headers().getOrDefault("traceparent", ""),
            "TRACESTATE", job.headers().getOrDefault("tracestate", ""))
        .forEach((name, value) -> environment.put(name, value.replace("\0", "\\x00")));
    // The launcher sets LC_ALL for Java's sake, and says here what it was.
    String locale = System.getProperty("tidewater.locale");
    if (locale != null) {
      environment.compute("LC_ALL", (_, _) -> locale.isEmpty() ? null : locale);
    }
    process = builder.start();
    pump(() -> {
      try (OutputStream in = process.getOutputStream()) {
        in.write(job.payload());
      }
    });
    pump(() -> copy(process.getErrorStream(), true));
    if (output == Output.RESULT) {
      pump(() -> keepResult(process.getInputStream()));
    } else if (output == Output.TO_ERRORS) {
      pump(() -> copy(process.getInputStream(), false));
    }
  }

  private interface Copy {
    void run() throws IOException;
  }

  private void pump(Copy copy) {
    pumps.add(
        Thread.ofPlatform()
            .daemon()
            .start(() -> {
              try {
                copy.run();
              } catch (IOException e) {
                // A command need not read its input, and its exit code tells how it fared.
              }
            }));
  }

  private void copy(InputStream pipe, boolean isErrors) throws IOException {
    byte[] buffer = new byte[8 << 10];
    for (int read; (read = pipe.read(buffer)) > 0; ) {
      writesBegun.incrementAndGet();
      System.err.write(buffer, 0, read);
      writesEnded.incrementAndGet();
      if (!isErrors) {
        continue;
      }
      byte[] all =
          ByteBuffer.allocate(errorEnds.length + read).put(errorEnds).put(buffer, 0, read).array();
      if (all.length > 2 * ERROR_END_BYTES) {
        System.arraycopy(all, all.length - ERROR_END_BYTES, all, ERROR_END_BYTES, ERROR_END_BYTES);
      }
      errorEnds = Arrays.copyOf(all, Math.min(all.length, 2 * ERROR_END_BYTES));
    }
  }

  private void keepResult(InputStream pipe) throws IOException {
    byte[] buffer = new byte[8 << 10];
    for (int read; (read = pipe.read(buffer)) > 0; ) {
      result.write(buffer, 0, result.size() > Limits.RESULT_BYTES_MAX ? 0 : read);
    }
  }

  /** Throws a permanent failure if it is too long. */
  byte[] result() throws InterruptedException {
    drain();
    if (result.size() > Limits.RESULT_BYTES_MAX) {
      throw JobFailure.permanent(
          "result must be at most "
              + Limits.RESULT_BYTES_MAX
              + " bytes, and the command wrote more");
    }
    return result.toByteArray();
  }

  /** Returns the exit code. An interrupt kills the command and whatever it has started. */
  int await() throws InterruptedException {
    try {
      int code = process.waitFor();
      awaitOutput();
      return code;
    } catch (InterruptedException e) {
      List<ProcessHandle> descendants = process.descendants().toList();
      // Process.destroyForcibly would wait to close an input that a child holds and does not read.
      process.toHandle().destroyForcibly();
      descendants.forEach(ProcessHandle::destroyForcibly);
      throw e;
    }
  }

  /**
   * Holds the slot while output is being copied, or a slow reader would fall ever further behind.
   */
  private void awaitOutput() throws InterruptedException {
    long lastWrite = writesEnded.get() + WRITES_AFTER_EXIT_MAX;
    for (Thread pump : pumps) {
      long ended = writesEnded.get();
      while (!pump.join(QUIET) && writesBegun.get() > ended && ended < lastWrite) {
        ended = writesEnded.get();
      }
    }
  }

  /** For a command that has exited. */
  void drain() throws InterruptedException {
    for (Thread pump : pumps) {
      pump.join(DRAIN_PATIENCE);
    }
  }

  /** The start and the end of what it wrote to standard error. */
  String errors() throws InterruptedException {
    drain();
    return new String(errorEnds, StandardCharsets.UTF_8).strip();
  }
}
