package io.tidewater.client;

import io.tidewater.client.core.Lease;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.batch.Batch;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.batch.Progress;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A job as its handler sees it. */
public final class LeasedJob {
  private final Lease lease;
  private volatile @Nullable Job expanded;
  private volatile byte @Nullable [] result;
  private volatile @Nullable Throwable failure;
  private volatile List<NewJob> followUps = List.of();

  LeasedJob(Lease lease) {
    this.lease = lease;
  }

  public String id() {
    return job().id();
  }

  public String queue() {
    return job().queue();
  }

  public String type() {
    return job().type();
  }

  public Optional<String> tenant() {
    return Optional.ofNullable(job().tenant());
  }

  public Priority priority() {
    return job().priority();
  }

  public byte[] payload() {
    return expand().payload();
  }

  /** The payload read as UTF-8. */
  public String text() {
    return new String(payload(), StandardCharsets.UTF_8);
  }

  public Map<String, String> headers() {
    return job().headers();
  }

  /** Counts from 1. */
  public int attempt() {
    return lease.delivery().lease().attempt();
  }

  /** Unlike the ID, this is never used for another job. */
  public JobKey key() {
    return lease.delivery().lease().key();
  }

  public Optional<String> orderKey() {
    return Optional.ofNullable(OrderedId.keyOf(id()));
  }

  /** It rises with each job of an order key, so a store can reject a stale worker's write. */
  public OptionalLong sequence() {
    Long sequence = job().sequence();
    return sequence == null ? OptionalLong.empty() : OptionalLong.of(sequence);
  }

  public Instant enqueuedAt() {
    return Instant.ofEpochMilli(job().enqueuedAtMillis());
  }

  public Instant dueAt() {
    return Instant.ofEpochMilli(job().dueAtMillis());
  }

  /**
   * Whether the lease has ended or run out: the job was cancelled, or may be running elsewhere. A
   * long handler can check this and give up. Once it has been true, returning does not complete the
   * job.
   */
  public boolean isLeaseLost() {
    return lease.isLost();
  }

  /**
   * Sets what a look-up will show once the job is complete. It is kept only under {@code
   * keep_finished_ms}.
   *
   * @throws JobFailure a permanent one, if it is over 64 KiB
   */
  public void setResult(byte[] bytes) {
    String problem = Limits.checkResult(bytes.length);
    if (problem != null) {
      throw JobFailure.permanent(problem);
    }
    result = bytes.clone();
  }

  /** Likewise, as UTF-8. */
  public void setResult(String text) {
    String problem = Limits.checkUnicode("result", text);
    if (problem != null) {
      throw JobFailure.permanent(problem);
    }
    setResult(text.getBytes(StandardCharsets.UTF_8));
  }

  /**
   * For a {@link BulkHandler}: this job ends as if its handler had thrown this, whatever the call
   * does.
   */
  public void setFailure(Throwable thrown) {
    failure = thrown;
  }

  @Nullable Throwable failure() {
    return failure;
  }

  /** For a final job: how its parts have ended. */
  public Optional<Progress> progress() {
    return Optional.ofNullable(job().batch()).map(Batch::progress);
  }

  /** For a final job: the handle of its batch. */
  public Optional<String> ownBatch() {
    return Optional.ofNullable(job().handle()).map(BatchHandle::toString);
  }

  /** For a part: its batch, and its number there. */
  public Optional<PartId> part() {
    return Optional.ofNullable(PartId.parse(id()));
  }

  /**
   * Has the completion of this job enqueue another, in the same step. So that is made exactly once,
   * and not at all if this job fails, is cancelled, or is completed by another run.
   *
   * @throws JobFailure a permanent one, if it has an ID or an order key, or with the earlier ones
   *     passes 100 jobs or 1 MiB
   */
  public void thenEnqueue(JobRequest next) {
    thenEnqueue(next.toNewJob());
  }

  /** Likewise, in the form that {@link Tidewater#submit} takes. */
  public synchronized void thenEnqueue(NewJob given) {
    List<NewJob> all = new ArrayList<>(followUps);
    all.add(Producer.prepare(given, /* compression= */ false));
    String problem = Limits.checkFollowUps(all);
    if (problem != null) {
      throw JobFailure.permanent(problem);
    }
    followUps = all;
  }

  List<NewJob> followUps() {
    return followUps;
  }

  byte @Nullable [] result() {
    return result;
  }

  boolean wasToldLost() {
    return lease.wasToldLost();
  }

  @Override
  public String toString() {
    return type() + " " + id() + " (attempt " + attempt() + ")";
  }

  /** Throws a permanent {@link JobFailure} if the payload cannot be restored. */
  Job expand() {
    Job job = expanded;
    if (job == null) {
      job = Compression.expand(job());
      expanded = job;
    }
    return job;
  }

  private Job job() {
    return lease.delivery().job();
  }
}
