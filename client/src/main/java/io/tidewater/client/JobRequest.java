package io.tidewater.client;

import io.tidewater.client.core.Failure;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Standing;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.PartId;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A job to enqueue. Each method returns a changed copy, so one can serve as a template. */
public final class JobRequest {
  private final NewJob job;

  /** Whether the order key came inside the ID, so that replacing it would merge different IDs. */
  private final boolean idCameWhole;

  /** A job does not say how its key came, so it may have come inside the ID. */
  JobRequest(NewJob job) {
    this(job, OrderedId.isOne(job.id()) && !OrderedId.isUnnamed(job.id()));
  }

  private JobRequest(NewJob job, boolean idCameWhole) {
    this.job = job;
    this.idCameWhole = idCameWhole;
  }

  /** The payload is read when the job is enqueued, and the array is then free for other use. */
  public static JobRequest of(String type, byte[] payload) {
    return new JobRequest(
        new NewJob(
            "",
            Tidewater.DEFAULT_QUEUE,
            Objects.requireNonNull(type, "type"),
            0,
            0,
            Map.of(),
            Objects.requireNonNull(payload, "payload")));
  }

  /** The payload is the text in UTF-8. */
  public static JobRequest of(String type, String payload) {
    require(Limits.checkUnicode("payload", payload));
    return of(type, payload.getBytes(StandardCharsets.UTF_8));
  }

  /** While a job with this ID is unfinished, enqueuing it again makes no second one. */
  public JobRequest id(String id) {
    require(Limits.checkId(id));
    return named(OrderedId.keyOf(job.id()), id);
  }

  /**
   * A queue's jobs with one key start in the order in which they were saved, one at a time. The key
   * becomes part of the job's ID, which its {@link Receipt} has. It is refused if {@link #id} was
   * given a whole ID with another key.
   */
  public JobRequest orderKey(String key) {
    OrderedId earlier = idCameWhole ? null : OrderedId.parse(job.id());
    return named(Objects.requireNonNull(key, "key"), earlier == null ? job.id() : earlier.name());
  }

  private JobRequest named(@Nullable String key, String id) {
    require(PartId.parse(job.id()) == null ? null : "a part takes no id or order_key");
    require(OrderedId.check(key, id));
    return new JobRequest(job.withId(OrderedId.whole(key, id)), OrderedId.isOne(id));
  }

  public JobRequest queue(String queue) {
    Objects.requireNonNull(queue, "queue");
    return with(job.id(), queue, job.delayMillis(), job.dueAtMillis(), job.headers());
  }

  /** The job falls due this long after it reaches the cluster, or at once if that is negative. */
  public JobRequest delay(Duration delay) {
    return with(
        job.id(), job.queue(), Math.max(0, delay.toMillis()), job.dueAtMillis(), job.headers());
  }

  /** The job falls due at this time on the cluster's clocks. */
  public JobRequest dueAt(Instant time) {
    return with(job.id(), job.queue(), job.delayMillis(), time.toEpochMilli(), job.headers());
  }

  /** The job becomes a dead letter if it has not started so long after it fell due. */
  public JobRequest expiresIn(Duration limit) {
    if (limit.toMillis() < 1) {
      throw new TidewaterException.NotDone(
          Failure.INVALID, "expires_in_ms must be at least 1, got " + limit.toMillis());
    }
    return new JobRequest(job.withOptions(limit.toMillis(), job.runsAgain()), idCameWhole);
  }

  /**
   * If an unfinished job has this ID, it takes this payload. If it has started, it runs once more.
   */
  public JobRequest runAgainIfRunning() {
    return new JobRequest(job.withOptions(job.expiresInMillis(), true), idCameWhole);
  }

  /**
   * With {@link #runAgainIfRunning} and a delay: further edits put the job off no later than so
   * long after the first that has not run.
   */
  public JobRequest maxDelay(Duration bound) {
    return new JobRequest(job.waiting(job.awaits(), bound.toMillis()), idCameWhole);
  }

  /** Makes it the final job of a batch, which awaits so many parts. See {@link Tidewater#batch}. */
  public JobRequest parts(int count) {
    require(Limits.checkRange("parts", count, 1, Awaits.PARTS_MAX));
    return awaiting(new Awaits(count, awaits().after(), awaits().timeoutMillis()));
  }

  /**
   * Makes it a final job that runs once its parts have ended, even if some died or were cancelled.
   */
  public JobRequest afterFinished() {
    return awaiting(new Awaits(awaits().parts(), Awaits.After.FINISHED, awaits().timeoutMillis()));
  }

  /**
   * Makes it a final job that dies if it has awaited its parts so long. The default is seven days.
   */
  public JobRequest partsTimeout(Duration limit) {
    return awaiting(new Awaits(awaits().parts(), awaits().after(), limit.toMillis()));
  }

  /** Makes it this part of a batch, counted from 0. That gives it its ID, so it must have none. */
  public JobRequest partOf(String batch, int part) {
    return partOf(BatchWriter.parse(batch), batch, part);
  }

  /** For a caller that has the handle in both forms. */
  JobRequest partOf(BatchHandle parsed, String batch, int part) {
    require(job.id().isEmpty() ? parsed.checkPart(part) : "a part takes no id or order_key");
    return new JobRequest(job.withId(PartId.of(batch, part)), false);
  }

  /** Until a count is given, the batch is open. */
  Awaits awaits() {
    return Objects.requireNonNullElse(job.awaits(), Awaits.of(Awaits.OPEN));
  }

  JobRequest awaiting(Awaits awaits) {
    return new JobRequest(job.waiting(awaits, job.maxDelayMillis()), idCameWhole);
  }

  /** Within a type, tenants with due jobs take turns. */
  public JobRequest tenant(String tenant) {
    require(Limits.checkTenant(tenant));
    return new JobRequest(job.with(Standing.of(tenant, job.priority())), idCameWhole);
  }

  /** Higher ones go first within a type and within a shared limit. */
  public JobRequest priority(Priority priority) {
    Objects.requireNonNull(priority, "priority");
    return new JobRequest(job.with(Standing.of(job.tenant(), priority)), idCameWhole);
  }

  /** Adds a header, such as {@code traceparent}, that the worker can read. */
  public JobRequest header(String name, String value) {
    Map<String, String> headers = new LinkedHashMap<>(job.headers());
    headers.put(Objects.requireNonNull(name, "name"), Objects.requireNonNull(value, "value"));
    return with(job.id(), job.queue(), job.delayMillis(), job.dueAtMillis(), headers);
  }

  /** The form that {@link Tidewater#submit} takes. */
  public NewJob toNewJob() {
    return job;
  }

  private static void require(@Nullable String problem) {
    if (problem != null) {
      throw new TidewaterException.NotDone(Failure.INVALID, problem);
    }
  }

  private JobRequest with(
      String id, String queue, long delayMillis, long dueAtMillis, Map<String, String> headers) {
    return new JobRequest(
        new NewJob(id, queue, job.type(), delayMillis, dueAtMillis, headers, job.payload())
            .withOptionsOf(job),
        idCameWhole);
  }
}
