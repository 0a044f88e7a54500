package io.tidewater.protocol.message;

import io.tidewater.protocol.CancelCall;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LastStart;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.RowReceipt;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.TenantQuery;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.Tag;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a client asks of a shard's leader. */
public sealed interface ShardRequest extends Request {
  int shard();

  /**
   * Answered by {@link ShardReply.Enqueued}. A sender is a random number for each client, which
   * numbers its jobs upward from 1 and keeps a job's serial when it resends it. Its request IDs
   * only grow.
   *
   * @param floor the sender's lowest serial that still awaits an answer
   * @param origins one for each job, if the sender is a gateway, whose producers may resend them
   * @param owner stands for the sender's token. The node that checks the token sets it
   */
  @Tag(12)
  record Enqueue(
      long requestId,
      int shard,
      long sender,
      long floor,
      long[] serials,
      List<NewJob> jobs,
      @Extension(value = 110, advisory = true) @Nullable List<Origin> origins,
      @Extension(value = 1621, advisory = true) @Nullable Long owner,
      @Extension(6051) long @Nullable [] forbidden)
      implements ShardRequest {
    public Enqueue {
      if (serials.length != jobs.size() || (origins != null && origins.size() != jobs.size())) {
        throw new IllegalArgumentException("each job needs one serial");
      }
    }

    public Enqueue(
        long requestId, int shard, long sender, long floor, long[] serials, List<NewJob> jobs) {
      this(requestId, shard, sender, floor, serials, jobs, null);
    }

    public Enqueue(
        long requestId,
        int shard,
        long sender,
        long floor,
        long[] serials,
        List<NewJob> jobs,
        @Nullable List<Origin> origins) {
      this(requestId, shard, sender, floor, serials, jobs, origins, null, null);
    }

    public Enqueue ownedBy(long token) {
      return new Enqueue(requestId, shard, sender, floor, serials, jobs, origins, token, null);
    }

    /**
     * Whether the token may not enqueue the job, which has a bit in {@code forbidden}. Only an
     * earlier answer to it can then be given.
     */
    public boolean isForbidden(int job) {
      return forbidden != null
          && job / Long.SIZE < forbidden.length
          && (forbidden[job / Long.SIZE] >>> job & 1) != 0;
    }

    public Enqueue forbidding(BitSet places) {
      long[] bits = places.isEmpty() ? null : places.toLongArray();
      return new Enqueue(requestId, shard, sender, floor, serials, jobs, origins, owner, bits);
    }

    public Origin originOf(int job) {
      return origins == null ? Origin.NONE : origins.get(job);
    }

    /** About the heap that it takes until it is answered. */
    public long heapBytes() {
      return heapBytesOf(jobs);
    }

    private static long heapBytesOf(List<NewJob> jobs) {
      long bytes = 256;
      for (NewJob job : jobs) {
        bytes += 256 + job.id().length() + job.queue().length() + job.type().length();
        bytes += job.payload().length;
        for (Map.Entry<String, String> header : job.headers().entrySet()) {
          bytes += 128 + header.getKey().length() + header.getValue().length();
        }
      }
      return bytes;
    }
  }

  /**
   * Outcomes whose dispatcher is gone or answered {@code ELSEWHERE}. Answered by {@link
   * WorkerReply.Settled}.
   *
   * @param resent whether an earlier try had an unknown result, and so may have taken effect
   */
  @Tag(13)
  record Settle(long requestId, int shard, boolean resent, List<Outcome> outcomes)
      implements ShardRequest {}

  /**
   * Answered by {@link ShardReply.Page}: the unfinished job with this ID, else its latest dead one.
   * It is rejected as {@code ambiguous} if several of the queues have such a job.
   *
   * @param queues where to look; empty for everywhere
   * @param withFinished set if a job that has finished may be the latest. Earlier clients cannot
   *     read one
   * @param only the job that is meant, if not the latest
   * @param cancel if this call has removed its job, the page has a count of 1 and no job
   */
  @Tag(14)
  record Lookup(
      long requestId,
      int shard,
      List<String> queues,
      String id,
      boolean withDead,
      @Extension(value = 855, advisory = true) @Nullable Boolean withFinished,
      @Extension(856) @Nullable JobKey only,
      @Extension(value = 6341, advisory = true) @Nullable CancelCall cancel)
      implements ShardRequest {
    public Lookup(long requestId, int shard, List<String> queues, String id, boolean withDead) {
      this(requestId, shard, queues, id, withDead, null, null);
    }

    public Lookup(
        long requestId,
        int shard,
        List<String> queues,
        String id,
        boolean withDead,
        @Nullable Boolean withFinished,
        @Nullable JobKey only) {
      this(requestId, shard, queues, id, withDead, withFinished, only, null);
    }

    public Lookup in(List<String> others) {
      return new Lookup(requestId, shard, others, id, withDead, withFinished, only, cancel);
    }
  }

  /**
   * Answered by {@link ShardReply.Page} as soon as the job has finished or died, or else after the
   * wait, with a count of 1. That is only a hint, which no majority has confirmed.
   */
  @Tag(850)
  record AwaitEnd(long requestId, int shard, String queue, JobKey key, long waitMillis)
      implements ShardRequest {
    public static final long WAIT_MILLIS_MAX = 1_000;
  }

  /**
   * Answered by {@link ShardReply.Page} with the unfinished job that was removed, if any.
   *
   * @param only the job that is meant, so that a late copy spares a later one with its ID
   * @param call if an earlier try of it has removed the job, the page has a count of 1 and no job
   */
  @Tag(15)
  record Cancel(
      long requestId,
      int shard,
      String queue,
      String id,
      @Extension(value = 112, advisory = true) @Nullable JobKey only,
      @Extension(value = 6342, advisory = true) @Nullable CancelCall call)
      implements ShardRequest {
    public Cancel(long requestId, int shard, String queue, String id) {
      this(requestId, shard, queue, id, null);
    }

    public Cancel(long requestId, int shard, String queue, String id, @Nullable JobKey only) {
      this(requestId, shard, queue, id, only, null);
    }
  }

  /**
   * One bounded step of an operation on many jobs, answered by {@link ShardReply.Page}. The caller
   * repeats it with the returned cursor, so it sets the pace and can stop.
   *
   * @param cursor empty at first
   * @param lastHash where the caller believes that the shard's range ends, and will go on from. It
   *     is redirected unless that is so, since it would pass over a shard that has been split off.
   * @param attempt once a shard has heard one, it turns away the step's earlier ones
   */
  @Tag(16)
  record Sweep(
      long requestId,
      int shard,
      Operation operation,
      Selection selection,
      boolean dryRun,
      int limit,
      byte[] cursor,
      long lastHash,
      @Extension(value = 113, advisory = true) @Nullable Attempt attempt)
      implements ShardRequest {

    public Sweep(
        long requestId,
        int shard,
        Operation operation,
        Selection selection,
        boolean dryRun,
        int limit,
        byte[] cursor,
        long lastHash) {
      this(requestId, shard, operation, selection, dryRun, limit, cursor, lastHash, null);
    }

    public Sweep ownedBy(long token) {
      return attempt == null
          ? this
          : new Sweep(
              requestId,
              shard,
              operation,
              selection,
              dryRun,
              limit,
              cursor,
              lastHash,
              new Attempt(attempt.call, attempt.number, attempt.first, attempt.isOneSweep, token));
    }

    public Sweep before(long millis) {
      return new Sweep(
          requestId,
          shard,
          operation,
          selection.before(millis),
          dryRun,
          limit,
          cursor,
          lastHash,
          attempt);
    }
  }

  /**
   * Asks for a time that is later than that of every job so far, for a {@link Sweep} of this queue
   * to end at. Answered by {@link ShardReply.Bound}.
   *
   * @param lastHash as in a sweep
   * @param takenMillis in a second round, the latest of the shards' answers, which each is to tie
   *     to a place in its log
   */
  @Tag(470)
  record GetBound(
      long requestId,
      int shard,
      String queue,
      long lastHash,
      @Extension(value = 1303, advisory = true) @Nullable Long takenMillis)
      implements ShardRequest {
    public GetBound(long requestId, int shard, String queue, long lastHash) {
      this(requestId, shard, queue, lastHash, null);
    }
  }

  /**
   * For a backup: lists the ticks of schedules whose jobs have these hashes. Answered by {@link
   * ShardReply.TickPage}.
   *
   * @param afterMillis by schedule, where to begin. Null asks only how far the shard has got
   * @param withMade set if those that have made their jobs are wanted too, for all these hashes.
   *     From cluster format 8
   */
  @Tag(2110)
  record ListTicks(
      long requestId,
      int shard,
      long firstHash,
      long lastHash,
      @Nullable Map<String, Long> afterMillis,
      long throughMillis,
      @Extension(7200) @Nullable Boolean withMade)
      implements ShardRequest {}

  /**
   * Completes a leased job, and in the same log entry adds one with its type and payload to a
   * queue. Answered by {@link ShardReply.Page}, whose count is 0 if the job is gone or has a newer
   * payload.
   *
   * @param redrivePolicy the one that calls for the move. The count is also 0 if the job's queue
   *     has another
   */
  @Tag(260)
  record Move(
      long requestId,
      int shard,
      LeaseToken lease,
      String queue,
      Map<String, String> headers,
      @Extension(value = 1624, advisory = true) @Nullable String redrivePolicy)
      implements ShardRequest {
    public Move(
        long requestId, int shard, LeaseToken lease, String queue, Map<String, String> headers) {
      this(requestId, shard, lease, queue, headers, null);
    }
  }

  /**
   * Completes a leased job, and in the same log entry adds these. Answered by {@link
   * ShardReply.FollowedUp}. The lease still needs a plain completion, to free its slot.
   */
  @Tag(5610)
  record FollowUp(long requestId, int shard, Outcome completion, List<NewJob> jobs)
      implements ShardRequest {
    /** About the heap that it takes until it is answered. */
    public long heapBytes() {
      return Enqueue.heapBytesOf(jobs) + completion.resultBytes();
    }
  }

  /**
   * Answered by {@link ShardReply.Page} with the batch's final job, if that is unfinished or dead.
   */
  @Tag(5611)
  record FindBatch(long requestId, int shard, BatchHandle batch) implements ShardRequest {}

  /**
   * Asks for the largest tenants among the jobs with these hashes, as far as they are this shard's.
   * Answered by {@link ShardReply.TenantsRanked}.
   */
  @Tag(6100)
  record RankTenants(long requestId, int shard, TenantQuery query, long firstHash, long lastHash)
      implements ShardRequest {}

  /**
   * Says that the rows of these receipts are deleted for good. From cluster format 8. Answered by
   * {@link ShardReply.ReceiptsReleased}. With no receipts, it only asks for the time.
   */
  @Tag(7400)
  record ReleaseReceipts(long requestId, int shard, List<RowReceipt> receipts)
      implements ShardRequest {}

  /**
   * Gives an open batch its count. Answered by {@link ShardReply.Page}, whose count is 0 if the
   * batch is gone.
   */
  @Tag(5612)
  record CloseBatch(long requestId, int shard, BatchHandle batch, int parts)
      implements ShardRequest {}

  /**
   * For a backup by release 0.5.0, at cluster format 7: has the shard keep the ends of the parts
   * that it has now, also once their batches have counted them. Answered by {@link
   * ShardReply.EndsHeld}.
   *
   * @param backup a random name
   * @param millis for how long from now; 0 ends it
   * @param renews whether the shard should have such a hold already
   */
  @Tag(5613)
  record HoldEnds(
      long requestId, int shard, long firstHash, long backup, long millis, boolean renews)
      implements ShardRequest {
    public static final long MILLIS_MAX = 600_000;
  }

  /**
   * One step of a backup, which has the shard keep its records as they were at a cut until they
   * have been read. Answered by {@link ShardReply.HeldForBackup}. From cluster format 8.
   *
   * @param cut a random name
   * @param read only in a renewal: what the shard need keep no longer
   */
  @Tag(7200)
  record HoldForBackup(
      long requestId, int shard, long firstHash, long cut, Step step, @Nullable Read read)
      implements ShardRequest {
    /** A hold that is not renewed for so long ends. */
    public static final long LASTS_MILLIS = 45_000;

    /** The code of the error that a reading gets once its hold has ended. */
    public static final String LAPSED = "backup_lapsed";

    public static final String LAPSED_REASON =
        "a shard no longer keeps the backup's jobs, as the backup stood still for "
            + LASTS_MILLIS / 1_000
            + " s, or the shard needed their room or lost data; take it again";

    /** What is asked. */
    public enum Step {
      /** Makes the hold last longer, if there is one. It is answered after a commit. */
      RENEW,
      /** Begins the hold. The shard then commits nothing more until the next step. */
      MARK,
      /** Every shard has marked. */
      RESUME,
      END
    }

    /** The hashes up to {@code lastHash} have been read up to a cursor, or with none wholly. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    public record Read(long lastHash, byte @Nullable [] cursor) {}
  }

  /**
   * For a backup: lists the last starts of slow rates, in order. Answered by {@link
   * ShardReply.LastStarts}. From cluster format 8.
   *
   * @param after null at first
   */
  @Tag(7201)
  record ListLastStarts(long requestId, int shard, long firstHash, @Nullable LastStart after)
      implements ShardRequest {}

  /**
   * For a restore or a merge: has the shard go on from where another cluster had got to. It only
   * ever moves it forward. Answered by {@link ShardReply.Inherited}. From cluster format 8.
   *
   * @param orderSequenceBelow no new job with an order key is to get a lower {@code sequence}
   */
  @Tag(7202)
  record Inherit(
      long requestId, int shard, long firstHash, long orderSequenceBelow, List<LastStart> starts)
      implements ShardRequest {}

  /**
   * For a standby cluster: asks for the next page of a shard's records. Answered by {@link
   * ShardReply.Pulled}.
   *
   * @param primary the cluster that is meant
   * @param standby the one that asks
   * @param ask in a form that only shards read
   * @param format that of the standby's cluster. One that names none has format 7
   * @param extendedAsk the same with its extensions, which release 0.5.0 refuses within {@code ask}
   */
  @Tag(6201)
  record Pull(
      long requestId,
      int shard,
      long primary,
      long standby,
      long firstHash,
      byte[] ask,
      @Extension(value = 7100, advisory = true) @Nullable Integer format,
      @Extension(value = 7004, advisory = true) byte @Nullable [] extendedAsk)
      implements ShardRequest {
    public int standbyFormat() {
      return format == null ? 7 : format;
    }

    public Pull to(long request, int owner) {
      return new Pull(request, owner, primary, standby, firstHash, ask, format, extendedAsk);
    }
  }

  /**
   * One of the tries, numbered from 1, at a call that has a random name. A later call may take the
   * name over, and number on.
   *
   * @param first the number of this call's first try, if that is not 1
   * @param isOneSweep set if all tries under this name belong to one sweep, whichever gateway makes
   *     them, so that the earliest end that any of them names holds for all
   * @param owner as in an {@link Enqueue}
   */
  record Attempt(
      long call,
      long number,
      @Extension(value = 264, advisory = true) @Nullable Long first,
      @Extension(value = 470, advisory = true) @Nullable Boolean isOneSweep,
      @Extension(value = 1622, advisory = true) @Nullable Long owner) {
    public Attempt(long call, long number, @Nullable Long first, @Nullable Boolean isOneSweep) {
      this(call, number, first, isOneSweep, null);
    }

    public Attempt(long call, long number, @Nullable Long first) {
      this(call, number, first, null);
    }

    public Attempt(long call, long number) {
      this(call, number, null);
    }
  }

  /**
   * Saves jobs that were saved before, with their times and states. Senders and serials are as in
   * {@link Enqueue}. Answered by {@link ShardReply.Page}, whose count says how many of the first
   * jobs were dealt with; the rest are sent again.
   *
   * @param backup the name of the backup for which the cluster is {@linkplain
   *     io.tidewater.protocol.ClosedForRestore closed}. Null in a merge or a salvage
   */
  @Tag(4400)
  record Restore(
      long requestId,
      int shard,
      long sender,
      long floor,
      long[] serials,
      List<JobView> jobs,
      @Nullable String backup)
      implements ShardRequest {
    public Restore(
        long requestId, int shard, long sender, long floor, long[] serials, List<JobView> jobs) {
      this(requestId, shard, sender, floor, serials, jobs, null);
    }

    public Restore {
      if (serials.length != jobs.size()) {
        throw new IllegalArgumentException("each job needs one serial");
      }
    }
  }
}
