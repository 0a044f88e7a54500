package io.tidewater.cli;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import io.tidewater.client.TidewaterException;
import io.tidewater.gateway.json.BadJsonException;
import io.tidewater.gateway.json.JobForms;
import io.tidewater.gateway.json.JobReader;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Standing;
import io.tidewater.protocol.Text;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "enqueue",
    header = "Enqueue one job, or a file of JSON Lines.",
    description = {
      "Each line is a job as HTTP takes it, in UTF-8:",
      "  {\"type\": \"mail.send\", \"payload\": \"...\", \"id\": \"a1\", \"delay_ms\": 500}",
      "A bad line is named and skipped, and the exit code is then 1."
    })
final class EnqueueCommand extends ClientCommand {
  /** A file that starts with so many bad lines is of some other format. */
  private static final int BAD_OPENING_LINES_MAX = 10;

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "JSON Lines. Standard input if it is - or left out.")
  private @Nullable Path file;

  @Option(
      names = {"-q", "--queue"},
      paramLabel = "NAME",
      description = "For jobs that name none (default: ${DEFAULT-VALUE}).")
  private String queue = Tidewater.DEFAULT_QUEUE;

  @Option(
      names = {"-t", "--type"},
      paramLabel = "NAME",
      description = "For jobs that name none.")
  private @Nullable String type;

  @Option(names = "--header", paramLabel = "NAME=VALUE", description = "For jobs that lack it.")
  private Map<String, String> headers = new LinkedHashMap<>();

  @Option(
      names = "--delay",
      paramLabel = "DURATION",
      description = "For jobs with no delay or due time.")
  private Duration delay = Duration.ZERO;

  @Option(
      names = "--expires-in",
      paramLabel = "DURATION",
      description = "For jobs with none: how long after it falls due a job may still start.")
  private @Nullable Duration expiresIn;

  @Option(
      names = "--tenant",
      paramLabel = "NAME",
      description = "For jobs that name none. Within a type, tenants take turns.")
  private @Nullable String tenant;

  @Option(
      names = "--priority",
      paramLabel = "LEVEL",
      description = "For jobs that name none: high, normal or low.")
  private Priority priority = Priority.NORMAL;

  @Option(
      names = "--run-again",
      description =
          "An unfinished job with the same ID takes the new payload, and runs again if it has started.")
  private boolean runsAgain;

  @Option(
      names = "--max-delay",
      paramLabel = "DURATION",
      description =
          "With --run-again: edits put a job off no later than so long after the first that has not run.")
  private @Nullable Duration maxDelay;

  @Option(
      names = "--order-key",
      paramLabel = "KEY",
      description = "For jobs with none. A queue's jobs with one key run in order, one at a time.")
  private @Nullable String orderKey;

  @Option(
      names = {"-p", "--payload"},
      paramLabel = "TEXT",
      description = "Enqueue one job with this payload, and print its ID.")
  private @Nullable String payload;

  @Option(
      names = "--payload-file",
      paramLabel = "FILE",
      description = "The same, with this file's bytes (- for standard input).")
  private @Nullable Path payloadFile;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "That one job's ID (default: generated).")
  private @Nullable String id;

  @Mixin private BatchOptions batch = new BatchOptions();

  private long jobsRead;

  @Override
  boolean run(Tidewater client) throws IOException, InterruptedException {
    if (Stream.of(file, payload, payloadFile).filter(Objects::nonNull).count() > 1) {
      throw UserError.misuse("give only one of FILE, --payload and --payload-file");
    }
    if (expiresIn != null && expiresIn.toMillis() < 1) {
      throw UserError.misuse("--expires-in must be at least 1ms");
    }
    batch.check(payload != null || payloadFile != null);
    if (payload != null) {
      return enqueueOne(client, payload.getBytes(StandardCharsets.UTF_8));
    }
    if (payloadFile != null) {
      try (InputStream in = open(payloadFile)) {
        byte[] bytes = in.readNBytes(Limits.PAYLOAD_BYTES_MAX);
        if (in.read() >= 0) {
          throw new UserError(
              "payload must be at most "
                  + Limits.PAYLOAD_BYTES_MAX
                  + " bytes, and "
                  + payloadFile
                  + " has more");
        }
        return enqueueOne(client, bytes);
      }
    }
    if (id != null) {
      throw UserError.misuse(
          "--id needs --payload or --payload-file; in JSON Lines each job has its own");
    }
    try (InputStream in = open(file)) {
      return enqueueAll(client, new JsonLines(in));
    }
  }

  private static InputStream open(@Nullable Path path) throws IOException {
    return path == null || path.toString().equals("-") ? System.in : Files.newInputStream(path);
  }

  private boolean enqueueOne(Tidewater client, byte[] bytes) {
    if (type == null) {
      throw UserError.misuse("a job needs a --type");
    }
    JobRequest job = JobRequest.of(type, bytes).queue(queue).delay(delay).priority(priority);
    job = tenant == null ? job : job.tenant(tenant);
    for (var header : headers.entrySet()) {
      job = job.header(header.getKey(), header.getValue());
    }
    job = expiresIn == null ? job : job.expiresIn(expiresIn);
    job = runsAgain ? job.runAgainIfRunning() : job;
    job = maxDelay == null ? job : job.maxDelay(maxDelay);
    job = orderKey == null ? job : job.orderKey(orderKey);
    Receipt receipt;
    try {
      receipt = client.enqueue(batch.addTo(id == null ? job : job.id(id)));
    } catch (TidewaterException.Unknown e) {
      reportUnknown(Objects.requireNonNull(e.jobId()), String.valueOf(e.getMessage()));
      return false;
    }
    if (receipt.batch() == null && batch.makesFinalJob()) {
      throw new UserError("a job with this ID is saved already, and has no parts");
    }
    output.print(
        JobForms.of(receipt.id(), receipt.result()),
        Text.printable(Objects.requireNonNullElse(receipt.batch(), receipt.id())));
    if (receipt.status() == Receipt.Status.DUPLICATE) {
      output.note(
          "A job with this ID is saved already, "
              + (runsAgain ? "and has taken this payload." : "so no second one was made."));
    }
    return true;
  }

  /** A script would take a bare ID on standard output for a receipt. */
  private void reportUnknown(String jobId, String message) {
    var result = EnqueueResult.failed(EnqueueResult.Status.UNKNOWN, message);
    output.note("tidewater: the job " + Text.printable(Upload.describeUnknown(jobId, result)));
    if (output.isJson()) {
      output.print(JobForms.of(jobId, result), "");
    }
  }

  private boolean enqueueAll(Tidewater client, JsonLines lines)
      throws IOException, InterruptedException {
    JobReader reader =
        new JobReader(
            queue, type, headers, delay.toMillis(), new Standing(tenant, priority), orderKey);
    Upload upload = new Upload(client, output);
    JsonLines.Line line;
    try (var _ = new Progress("saved", upload::saved);
        upload) {
      int badOpeningLines = 0;
      boolean anyGood = false;
      while ((line = lines.next()) != null
          && !upload.isStuck()
          && badOpeningLines < BAD_OPENING_LINES_MAX) {
        anyGood |= submit(reader, line, upload, !anyGood);
        badOpeningLines += anyGood ? 0 : 1;
      }
    }
    if (line != null) {
      output.note("Stopped: line " + line.number() + " and those after it were not sent.");
    }
    if (!output.isJson()) {
      output.print(_ -> {}, upload.summary());
    }
    return !upload.isStuck() && upload.count(EnqueueResult.Status.INVALID) == 0;
  }

  /** Returns whether the line holds a valid job. */
  private boolean submit(JobReader reader, JsonLines.Line line, Upload upload, boolean isOpening)
      throws InterruptedException {
    long place = jobsRead++;
    byte[] bytes = line.bytes();
    if (bytes == null) {
      upload.reject(
          line.number(), "", "a line must be at most " + JsonLines.LINE_BYTES_MAX + " bytes");
      return false;
    }
    if (line.number() == 1 && (bytes[0] & 0xFE) == 0xFE) {
      throw new UserError("line 1: the file is in UTF-16; save it as UTF-8");
    }
    // Or the array's last job, which alone has no comma after it, would be enqueued by itself.
    if (isOpening && new String(bytes, StandardCharsets.UTF_8).strip().startsWith("[")) {
      throw new UserError(
          "line %d: the file is a JSON array; give one job a line, as `jq -c '.[]'` does"
              .formatted(line.number()));
    }
    try {
      JobReader.Item item = batch.addTo(reader.read(bytes), place);
      if (item.problem() != null) {
        upload.reject(line.number(), item.job().id(), item.problem());
        return false;
      }
      upload.add(line.number(), withDefaults(item.job()));
      return true;
    } catch (BadJsonException e) {
      upload.reject(line.number(), "", String.valueOf(e.getMessage()));
      return false;
    }
  }

  private NewJob withDefaults(NewJob job) {
    long expiry =
        job.expiresInMillis() != 0 || expiresIn == null
            ? job.expiresInMillis()
            : expiresIn.toMillis();
    Long bound =
        job.maxDelayMillis() != null || maxDelay == null
            ? job.maxDelayMillis()
            : (Long) maxDelay.toMillis();
    return job.withOptions(expiry, job.runsAgain() || runsAgain).waiting(job.awaits(), bound);
  }
}
