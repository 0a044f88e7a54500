package io.tidewater.relay;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.index.TenantWalk;
import io.tidewater.protocol.TypeName;
import org.jspecify.annotations.Nullable;

/** A job that a dispatcher holds, or is about to be sent. */
final class Dispatched {
  private final Session session;
  private final QueueLanes queue;
  private final TypeName lane;
  private @Nullable JobRef job;
  private @Nullable JobRef found;
  private TenantWalk.@Nullable Mark mark;
  private boolean loading;
  private @Nullable Picks loadingFor;
  private boolean completing;
  private boolean recalled;
  private boolean fromEarlierRound;

  Dispatched(Session session, QueueLanes queue, TypeName lane, @Nullable JobRef job) {
    this.session = session;
    this.queue = queue;
    this.lane = lane;
    this.job = job;
  }

  Session session() {
    return session;
  }

  QueueLanes queue() {
    return queue;
  }

  TypeName lane() {
    return lane;
  }

  /** Null for a job taken over from an earlier leader, until its status changes. */
  @Nullable JobRef job() {
    return job;
  }

  /** Like {@link #job}, but a look-up since it was taken over will do. */
  @Nullable JobRef lastSeen() {
    return job != null ? job : found;
  }

  void foundAs(JobRef stored) {
    found = stored;
  }

  void changedTo(JobRef changed) {
    job = changed;
  }

  void keep(TenantWalk.Mark set) {
    mark = set;
  }

  /** It is to have a turn again. */
  void clearMark() {
    if (mark != null) {
      mark.clear();
    }
  }

  void setLoading(boolean isLoading) {
    loading = isLoading;
    loadingFor = null;
  }

  void loadFor(Picks pull) {
    loading = true;
    loadingFor = pull;
  }

  @Nullable Picks loadingFor() {
    return loadingFor;
  }

  /** A pull has chosen it, and will send it only if it then has its newest payload. */
  boolean isLoading() {
    return loading;
  }

  /** The dispatcher reported the completion itself, so it need not be told to drop the job. */
  void markCompleting() {
    completing = true;
  }

  boolean isCompleting() {
    return completing;
  }

  /** Its dispatcher had it before this round, and so may repeat a report on it. */
  void markFromEarlierRound() {
    fromEarlierRound = true;
  }

  boolean isFromEarlierRound() {
    return fromEarlierRound;
  }

  boolean isRecalled() {
    return recalled;
  }

  /** Returns false if it was recalled before. Then it is a lease, which is left to run. */
  boolean markRecalled() {
    boolean first = !recalled;
    recalled = true;
    return first;
  }
}
