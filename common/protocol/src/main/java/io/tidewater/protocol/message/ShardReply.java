package io.tidewater.protocol.message;

import io.tidewater.protocol.CutMark;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LastStart;
import io.tidewater.protocol.TenantCount;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a shard's leader answers, always after a majority has confirmed it. */
public sealed interface ShardReply extends Reply {
  @Tag(20)
  record Enqueued(long requestId, List<EnqueueResult> results) implements ShardReply {}

  /**
   * Jobs that were found or changed.
   *
   * @param jobs left empty by sweeps that do not list
   * @param cursor empty once the shard has no more
   * @param skipped how many selected dead letters a redrive has left, or damaged records a backup,
   *     if any
   */
  @Tag(21)
  record Page(
      long requestId,
      int count,
      List<JobView> jobs,
      byte[] cursor,
      @Extension(value = 1305, advisory = true) @Nullable Integer skipped)
      implements ShardReply {
    public Page(long requestId, int count, List<JobView> jobs, byte[] cursor) {
      this(requestId, count, jobs, cursor, null);
    }
  }

  /** Every job that was enqueued or died before the request has an earlier time. */
  @Tag(471)
  record Bound(long requestId, long millis) implements ShardReply {}

  /**
   * So many of the first receipts are released. The rest are to be sent again.
   *
   * @param nowMillis the cluster's time
   */
  @Tag(7401)
  record ReceiptsReleased(long requestId, int count, long nowMillis) implements ShardReply {}

  /**
   * One shard's largest tenants.
   *
   * @param lastHash any higher ones that were asked for are another shard's
   * @param unlisted no tenant that is left out has more jobs than this
   */
  @Tag(6101)
  record TenantsRanked(
      long requestId, long lastHash, List<TenantCount> tenants, long unlisted, boolean isSampled)
      implements ShardReply {}

  /**
   * Some ticks that have yet to make their jobs, each as that job.
   *
   * @param lastHash any higher ones that were asked for are another shard's
   * @param laterJobs a cursor from which an export gives all jobs that are added from now on
   * @param afterMillis where to go on; empty at the end
   */
  @Tag(2111)
  record TickPage(
      long requestId,
      long lastHash,
      byte[] laterJobs,
      List<Job> owed,
      Map<String, Long> afterMillis)
      implements ShardReply {}

  /**
   * What became of a completion's follow-ups.
   *
   * @param ids empty unless this completion, or an earlier try of it, made them
   * @param batches a handle for each of those, or an empty text for one that has no parts
   * @param isInDoubt the job is gone, and the shard has had no room to remember how it ended
   */
  @Tag(5614)
  record FollowedUp(long requestId, List<String> ids, List<String> batches, boolean isInDoubt)
      implements ShardReply {}

  /**
   * The shard serves hashes up to {@code lastHash}.
   *
   * @param hasLapsed a hold that was to be renewed had run out
   * @param belowSequence the jobs with lower numbers were saved before the hold began
   */
  @Tag(5615)
  record EndsHeld(long requestId, long lastHash, boolean hasLapsed, long belowSequence)
      implements ShardReply {}

  /**
   * The shard serves hashes up to {@code lastHash}. The answer to a {@code MARK} is only a hint,
   * which that to the {@code RESUME} confirms.
   *
   * @param isHeld whether it has the hold
   * @param mark in answer to a {@code RESUME}, if the shard has committed nothing since its mark
   */
  @Tag(7203)
  record HeldForBackup(long requestId, long lastHash, boolean isHeld, @Nullable CutMark mark)
      implements ShardReply {}

  /** The shard serves hashes up to {@code lastHash}. It has more if these are a full batch. */
  @Tag(7204)
  record LastStarts(long requestId, long lastHash, List<LastStart> starts) implements ShardReply {}

  /** The shard serves hashes up to {@code lastHash}. */
  @Tag(7205)
  record Inherited(long requestId, long lastHash) implements ShardReply {}

  /**
   * Jobs' records as they are stored, and what comes with them, in a form that only shards read.
   *
   * @param timeMillis the primary's cluster time, which a standby keeps to
   */
  @Tag(6202)
  record Pulled(
      long requestId,
      List<byte[]> records,
      byte[] page,
      @Extension(value = 7002, advisory = true) @Nullable Long timeMillis)
      implements ShardReply {}
}
