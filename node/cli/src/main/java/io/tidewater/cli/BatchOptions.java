package io.tidewater.cli;

import io.tidewater.client.JobRequest;
import io.tidewater.gateway.json.JobReader;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.PartId;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code enqueue} that make a final job, or parts. */
final class BatchOptions {
  @Option(
      names = "--parts",
      paramLabel = "COUNT",
      description =
          "That one job is the final job of a batch, and its handle is printed in place of its ID. Give `open` to leave the count to `batch close`.")
  private @Nullable String parts;

  @Option(
      names = "--after",
      paramLabel = "END",
      description = "With --parts: completed, or finished to run it even if some parts fail.")
  private Awaits.@Nullable After after;

  @Option(
      names = "--parts-timeout",
      paramLabel = "DURATION",
      description = "With --parts: it dies if it has awaited them so long (default: 7d).")
  private @Nullable Duration timeout;

  @Option(
      names = "--batch",
      paramLabel = "HANDLE",
      description = "The jobs are this batch's parts, and are numbered by their lines.")
  private @Nullable String batch;

  @Option(
      names = "--part",
      paramLabel = "NUMBER",
      description = "With --batch: the number of the first (default: 0).")
  private @Nullable Integer firstPart;

  /** {@code isOneJob} is false for JSON Lines. */
  void check(boolean isOneJob) {
    if (parts == null && (after != null || timeout != null)) {
      throw UserError.misuse("--after and --parts-timeout need --parts");
    }
    if (parts != null && !isOneJob) {
      throw UserError.misuse("--parts needs --payload or --payload-file");
    }
    if (parts != null && !parts.matches("open|[1-9][0-9]{0,8}")) {
      throw UserError.misuse("--parts must be a number from 1, or open");
    }
    if (batch == null ? firstPart != null : isOneJob && firstPart == null) {
      throw UserError.misuse("--part needs --batch, and one job with --batch needs --part");
    }
    String problem = batch == null ? null : PartId.check(batch, numberOf(0));
    if (problem != null) {
      throw UserError.misuse("--" + problem);
    }
  }

  boolean makesFinalJob() {
    return parts != null;
  }

  JobRequest addTo(JobRequest given) {
    JobRequest job = batch == null ? given : given.partOf(batch, (int) numberOf(0));
    if (parts == null) {
      return job;
    }
    job =
        job.partsTimeout(
            Objects.requireNonNullElse(timeout, Duration.ofMillis(Awaits.TIMEOUT_MILLIS_DEFAULT)));
    job = after == Awaits.After.FINISHED ? job.afterFinished() : job;
    return parts.equals("open") ? job : job.parts(Integer.parseInt(parts));
  }

  /** For the job at this place in a file, counted from 0. A bad line uses up its number too. */
  JobReader.Item addTo(JobReader.Item item, long place) {
    if (batch == null || item.problem() != null) {
      return item;
    }
    String problem =
        item.job().id().isEmpty()
            ? PartId.check(batch, numberOf(place))
            : "with --batch a job takes no id, order_key, batch or part";
    return problem != null
        ? new JobReader.Item(item.job(), problem)
        : new JobReader.Item(item.job().withId(PartId.of(batch, (int) numberOf(place))), null);
  }

  private long numberOf(long place) {
    return Objects.requireNonNullElse(firstPart, 0) + place;
  }
}
