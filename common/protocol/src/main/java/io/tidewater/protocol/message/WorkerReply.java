package io.tidewater.protocol.message;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.WorkerView;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a dispatcher sends to a worker. */
public sealed interface WorkerReply extends Reply {
  /**
   * Jobs for a poll or a subscription.
   *
   * @param requestId that of the poll, or the subscription's number
   * @param slackMillis how long each of these slots may stand idle without keeping a job waiting.
   *     The worker may keep a completion for so long, to report it with the others
   * @param clockMillis the node's monotonic clock when it leased the jobs
   */
  @Tag(40)
  record Deliveries(
      long requestId,
      List<Delivery> jobs,
      int slackMillis,
      @Extension(value = 520, advisory = true) @Nullable Long clockMillis)
      implements WorkerReply, Stamped {
    public Deliveries(long requestId, List<Delivery> jobs) {
      this(requestId, jobs, 0, null);
    }
  }

  /**
   * The statuses of a request's outcomes, in their order.
   *
   * @param revisions by lease ID, wherever an extension's {@link Outcome#replacesRevision} was not
   *     its lease's
   */
  @Tag(41)
  record Settled(
      long requestId,
      List<Outcome.Status> results,
      @Extension(4201) @Nullable Map<Long, Long> revisions)
      implements WorkerReply {
    public Settled {
      revisions = revisions == null || revisions.isEmpty() ? null : revisions;
    }

    public Settled(long requestId, List<Outcome.Status> results) {
      this(requestId, results, null);
    }

    public @Nullable Long revisionOf(LeaseToken lease) {
      return revisions == null ? null : revisions.get(lease.leaseId());
    }
  }

  /**
   * Ends a subscription to a wide queue, because jobs wait for it at another dispatcher. The worker
   * is to subscribe there. A poll is told the same by {@link Refusal.Redirect}.
   */
  @Tag(42)
  record Move(long requestId, int node) implements WorkerReply {}

  /**
   * Answers no request. Another of the queue's dispatchers has restarted, so an idle connection to
   * it may be dead without the worker knowing. Or the sender's own node is cut off, or is back, or
   * has a map in which the queue has moved.
   */
  @Tag(43)
  record Recheck(long requestId, int node) implements WorkerReply {}

  @Tag(48)
  record Listed(long requestId, List<WorkerView> workers) implements WorkerReply {}
}
