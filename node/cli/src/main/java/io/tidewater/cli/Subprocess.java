package io.tidewater.cli;

import io.tidewater.client.JobFailure;
import io.tidewater.client.LeasedJob;
import io.tidewater.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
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

  /** Twice the longest valid trace header. Linux starts no program with a variable of 128 KiB. */
  private static final int VARIABLE_BYTES_MAX = 32 << 10;

  /** Where the command's standard output goes. */
  enum Output {
    SHARED,
    TO_ERRORS,
    RESULT,
    FOLLOW_UPS
  }

  private final String program;
  private final Output output;
  private final Sentinel sentinel;
  private final Process process;
  private final ByteArrayOutputStream result = new ByteArrayOutputStream(0);
  private final AtomicLong writesBegun = new AtomicLong();
  private final AtomicLong writesEnded = new AtomicLong();
  private final List<Thread> pumps = new ArrayList<>();
  private volatile byte[] errorEnds = {};
  private volatile boolean resultIsWhole;

  /**
   * Starts the command.
   *
   * @throws IOException if the command cannot be started
   */
  Subprocess(List<String> command, LeasedJob job, Output output, Sentinel sentinel)
      throws IOException {
    program = command.getFirst();
    this.output = output;
    this.sentinel = sentinel;
    ProcessBuilder builder = new ProcessBuilder(Sessions.inOwn(command));
    describe(job, builder.environment());
    try (CommandPipe errors = new CommandPipe();
        CommandPipe out = new CommandPipe()) {
      builder.redirectError(errors.writeEnd()).redirectOutput(out.writeEnd());
      pump(errors, pipe -> copy(pipe, true));
      switch (output) {
        case SHARED -> builder.redirectOutput(ProcessBuilder.Redirect.INHERIT);
        case TO_ERRORS -> pump(out, pipe -> copy(pipe, false));
        case RESULT, FOLLOW_UPS -> pump(out, this::keepResult);
      }
      process = start(builder, job.payload());
    }
    sentinel.watch(process);
  }

  /** All the input is there beforehand, or this process's death would look like its end. */
  private static Process start(ProcessBuilder builder, byte[] input) throws IOException {
    try (CommandPipe pipe = new CommandPipe()) {
      if (pipe.tryFill(input)) {
        return builder.redirectInput(pipe.readEnd()).start();
      }
    }
    Path file = Files.createTempFile("tidewater-", ".payload");
    try {
      return builder.redirectInput(Files.write(file, input).toFile()).start();
    } finally {
      var _ = file.toFile().delete();
    }
  }

  private static void describe(LeasedJob job, Map<String, String> environment) {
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
        .forEach((name, value) -> environment.put(name, variableOf(value)));
    environment.put("TIDEWATER_JOB_BATCH", job.part().map(id -> id.batch().toString()).orElse(""));
    environment.put(
        "TIDEWATER_JOB_PART", job.part().map(id -> Integer.toString(id.part())).orElse(""));
    environment.put(
        "TIDEWATER_JOB_PROGRESS",
        job.progress()
            .map(parts ->
                "%d %d %d %d"
                    .formatted(parts.parts(), parts.completed(), parts.dead(), parts.cancelled()))
            .orElse(""));
    // The launcher sets LC_ALL for Java's sake, and says here what it was.
    String locale = System.getProperty("tidewater.locale");
    if (locale != null) {
      environment.compute("LC_ALL", (_, _) -> locale.isEmpty() ? null : locale);
    }
  }

  private static String variableOf(String value) {
    String text = value.replace("\0", "\\x00");
    return text.getBytes(StandardCharsets.UTF_8).length > VARIABLE_BYTES_MAX ? "" : text;
  }

  private interface Copy {
    void from(InputStream pipe) throws IOException;
  }

  private void pump(CommandPipe pipe, Copy copy) throws IOException {
    InputStream in = pipe.openForReading();
    pumps.add(
        Thread.ofPlatform()
            .daemon()
            .start(() -> {
              try (in) {
                copy.from(in);
              } catch (IOException e) {
                // Only a result must be whole, and result() sees to that.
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
      result.write(buffer, 0, result.size() > keptBytesMax() ? 0 : read);
    }
    resultIsWhole = true;
  }

  /** JSON may take six bytes for one of a payload. */
  private int keptBytesMax() {
    return output == Output.RESULT ? Limits.RESULT_BYTES_MAX : 8 * Limits.PAYLOAD_BYTES_MAX;
  }

  /** Throws a permanent failure if it is too long. */
  byte[] result() {
    if (!resultIsWhole) {
      throw JobFailure.retry("the command's output could not be read");
    }
    if (result.size() > keptBytesMax()) {
      throw JobFailure.permanent(
          (output == Output.RESULT ? "result" : "the follow-ups")
              + " must be at most "
              + keptBytesMax()
              + " bytes, and the command wrote more");
    }
    return result.toByteArray();
  }

  /**
   * Returns the exit code, once any result has been read to its end. An interrupt kills the command
   * and whatever it has started.
   *
   * @throws IOException if the command turns out not to have started, or has failed with no reader
   *     for its output
   * @throws JobFailure a release, if it may have been told to stop, when no exit code can be
   *     trusted
   */
  int await() throws InterruptedException, IOException {
    boolean undisturbed;
    try {
      process.waitFor();
      if (output == Output.RESULT || output == Output.FOLLOW_UPS) {
        pumps.getLast().join();
      }
      awaitOutput();
    } catch (InterruptedException e) {
      Sessions.kill(process);
      throw e;
    } finally {
      undisturbed = sentinel.forget(process);
    }
    if (!undisturbed) {
      throw JobFailure.release();
    }
    int code = process.exitValue();
    if (code != 0 && output == Output.SHARED && StandardOutput.hasLostItsReader()) {
      throw new IOException("cannot write to standard output");
    }
    if (code == 126 || code == 127) {
      var refusal = Sessions.refusalIn(errors(), program);
      if (refusal.isPresent()) {
        throw new IOException(refusal.get());
      }
    }
    return code;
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
