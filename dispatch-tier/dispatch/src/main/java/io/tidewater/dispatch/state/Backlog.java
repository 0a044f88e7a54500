package io.tidewater.dispatch.state;

import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Pull;
import io.tidewater.protocol.message.RelayMessage.Pulled;
import io.tidewater.protocol.message.RelayMessage.Waiting;
import java.util.BitSet;
import java.util.Objects;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A lane's jobs in the log, as far as they are known here, and how many to fetch ahead. The shard
 * with the oldest is pulled first. It keeps ten bits for each shard and no more, since types times
 * shards can run to millions.
 */
public final class Backlog {
  /** Jobs are of like age within one part in so many, so that a drain reads many disks at once. */
  private static final int AGE_PARTS = 8;

  /** Shards with newer jobs wait no longer for one that gives none of its older ones. */
  private static final long DEFERRED_MAX = 500 * Nanos.MILLI;

  private static final int WINDOW_JOBS_MIN = 8;
  private static final int WINDOW_JOBS_MAX = 8_192;
  private static final int PULL_JOBS_MIN = 4;
  private static final int PULL_JOBS_MAX = 512;
  private static final int THIN_PULL_JOBS = 32;
  private static final int RETRY_PULL_JOBS = 32;
  private static final int PULL_BYTES_MAX = 2 << 20;

  /** Pulled jobs that sit here longer than this were fetched too early. */
  private static final long LEAD = 200 * Nanos.MILLI;

  /** Sessions that have jobs waiting and no pull open. */
  private final BitSet pullable = new BitSet(0);

  /** Sessions that have jobs waiting, and will say when they have read some from disk. */
  private final BitSet fetching = new BitSet(0);

  private final Heads heads = new Heads();

  /** Since when newer jobs could have been pulled, and none of the oldest has come. */
  private long deferredSince = Nanos.NEVER;

  /** Whether shards were told to keep its fresh jobs. A pull ends that, unless it is said again. */
  private boolean held;

  /** Whether its shards take tenants in turn, so that any of them may have the job that is next. */
  private boolean hasTenants;

  private int nextSession;
  private int openPulls;
  private int retryPullsLeft;
  private long looksForRetriesAt;

  /** Whether the last pull was for retries. The oldest jobs are then next, whatever the turns. */
  private boolean lookedForRetries;

  /**
   * By session, how many jobs have places ahead of the buffered ones, and are to be pulled at once.
   */
  private @Nullable Int2IntHashMap wantedBack;

  /** Jobs asked for, plus pulled ones still buffered. */
  private int aheadJobs;

  private int windowJobs = WINDOW_JOBS_MIN;

  /**
   * Follows what shards have to give, so that a thin backlog is pulled from many of them at once.
   */
  private int pullJobs = PULL_JOBS_MAX;

  /** Zero until one of its jobs has come. */
  private int meanJobBytes;

  private int nextJobBytes;
  private long lastSat;

  public boolean held() {
    return held;
  }

  public boolean isEmpty() {
    return openPulls == 0 && pullable.isEmpty() && fetching.isEmpty();
  }

  public void hold() {
    held = true;
  }

  boolean hasOpenPulls() {
    return openPulls > 0;
  }

  /** Whether more jobs are only a pull away. */
  boolean isBeingPulled() {
    return openPulls > 0 || !pullable.isEmpty();
  }

  public boolean hasTenants() {
    return hasTenants;
  }

  public void markTenants() {
    hasTenants = true;
  }

  public int windowJobs() {
    return windowJobs;
  }

  /** {@link Long#MAX_VALUE} if no shard has told one. */
  public long oldestDueAtMillis() {
    return heads.oldestMillis();
  }

  /** Whether a job that fell due then would pass much older ones, other than by a tenant's turn. */
  public boolean wouldBePassedBy(long dueAtMillis, long wallMillis) {
    long oldest = heads.oldestMillis();
    return !hasTenants
        && dueAtMillis > oldest
        && dueAtMillis - oldest
            > Math.max(RelayMessage.OLD_MILLIS, (wallMillis - oldest) / AGE_PARTS);
  }

  private boolean isAhead(int session, long wallMillis) {
    long head = heads.millisAt(session);
    return head != Heads.NONE && wouldBePassedBy(head, wallMillis);
  }

  /** If it {@link #wantsPull}: whether that must wait, as much older jobs are being read. */
  public boolean defersPull(long wallMillis, long now) {
    if (retryPullsLeft > 0
        || owingSession() >= 0
        || !isAhead(heads.oldestOf(pullable), wallMillis)) {
      return false;
    }
    deferredSince = deferredSince == Nanos.NEVER ? now : deferredSince;
    return now - deferredSince < DEFERRED_MAX;
  }

  /** Whether its shards have lately had only a few jobs each, as when delayed ones trickle in. */
  public boolean isThin() {
    return pullJobs <= THIN_PULL_JOBS;
  }

  public boolean wantsPull() {
    return (!pullable.isEmpty() && (isRunningLow() || retryPullsLeft > 0)) || owingSession() >= 0;
  }

  private boolean isRunningLow() {
    return aheadJobs <= windowJobs / 2;
  }

  /** For jobs that were given up or lost, or went back for their new payloads. */
  public void wantBack(Session session, int jobs) {
    wantedBack = wantedBack == null ? new Int2IntHashMap(0) : wantedBack;
    wantedBack.put(session.index(), wantedBack.get(session.index()) + jobs);
  }

  /** A session that can be pulled and has a job that is wanted back; else -1. */
  private int owingSession() {
    if (wantedBack != null && retryPullsLeft == 0) {
      for (int session : wantedBack.keySet()) {
        if (pullable.get(session)) {
          return session;
        }
      }
    }
    return -1;
  }

  /** Has the next pulls ask each shard for retries only, unless they have just found none. */
  public boolean looksForRetries(long now) {
    if (retryPullsLeft > 0 || now < looksForRetriesAt) {
      return false;
    }
    // What is held here keeps older jobs of other shards waiting.
    windowJobs = WINDOW_JOBS_MIN;
    retryPullsLeft = pullable.cardinality();
    looksForRetriesAt = now + LEAD;
    return true;
  }

  public void waitsAt(Session session, Waiting waiting) {
    long head = waiting.mayBeOlder() == null ? waiting.oldestDueAtMillis() : Heads.NONE;
    deferredSince = head < heads.oldestMillis() ? Nanos.NEVER : deferredSince;
    heads.set(session.index(), head);
    pullable.set(session.index());
    fetching.clear(session.index());
  }

  public void forget(BitSet sessions) {
    pullable.andNot(sessions);
    fetching.andNot(sessions);
    heads.forget(sessions);
  }

  public void emptiedAt(Session session) {
    heads.set(session.index(), Heads.NONE);
    pullable.clear(session.index());
    fetching.clear(session.index());
  }

  /** Returns the indexes of the sessions that had jobs waiting. */
  public BitSet forgetAll() {
    BitSet had = (BitSet) pullable.clone();
    had.or(fetching);
    pullable.clear();
    fetching.clear();
    heads.forget(had);
    return had;
  }

  /**
   * {@code usualJobBytes} is that of its queue, since a pull holds memory for all that it may
   * bring.
   */
  Pull nextPull(TypeName type, int usualJobBytes, long bufferBytesMax, boolean lacksScout) {
    int jobBytes = meanJobBytes > 0 ? meanJobBytes : usualJobBytes;
    int jobs = retryPullsLeft > 0 ? RETRY_PULL_JOBS : Math.min(windowJobs / 2, pullJobs);
    if (hasTenants && retryPullsLeft == 0) {
      // Each shard is then asked within one window.
      jobs =
          Math.min(
              jobs, Math.max(PULL_JOBS_MIN, windowJobs / (pullable.cardinality() + openPulls)));
    }
    int owing = owingSession();
    if (owing >= 0) {
      int owed = Math.min(Objects.requireNonNull(wantedBack).get(owing), PULL_JOBS_MAX);
      jobs = isRunningLow() ? Math.max(jobs, owed) : owed;
    }
    long bytesMax = Math.min(PULL_BYTES_MAX, bufferBytesMax / 8);
    long bytes = Math.min(bytesMax, jobs * (jobBytes + jobBytes / 4L));
    long oneJobBytes = Math.max(nextJobBytes, Math.min(jobBytes, bufferBytesMax / 2));
    return new Pull(
        type,
        jobs,
        (int) Math.max(bytes, oneJobBytes),
        retryPullsLeft > 0,
        (retryPullsLeft > 0 && lacksScout) ? true : null);
  }

  /** Returns the index of the session to send it to. For tenants and retries, shards take turns. */
  public int open(Pull pull) {
    int owing = owingSession();
    if (owing >= 0) {
      nextSession = owing;
      Objects.requireNonNull(wantedBack).remove(owing);
      wantedBack = wantedBack.isEmpty() ? null : wantedBack;
    } else if (!pull.retriesOnly() && (!hasTenants || lookedForRetries)) {
      nextSession = heads.oldestOf(pullable);
    }
    lookedForRetries = pull.retriesOnly();
    int index = pullable.nextSetBit(nextSession);
    if (index < 0) {
      index = pullable.nextSetBit(0);
    }
    pullable.clear(index);
    nextSession = index + 1;
    nextJobBytes = 0;
    retryPullsLeft = Math.max(0, retryPullsLeft - 1);
    openPulls++;
    aheadJobs += pull.jobsMax();
    return index;
  }

  public void close(Pull pull) {
    openPulls--;
    aheadJobs -= pull.jobsMax();
  }

  /** Call before its jobs are buffered. */
  public void answered(Session session, Pull pull, Pulled pulled, boolean ranDry, long wallMillis) {
    int got = pulled.jobs().size();
    if ((got > 0 || !pulled.more()) && !isAhead(session.index(), wallMillis)) {
      deferredSince = Nanos.NEVER;
    }
    heads.set(session.index(), pulled.more() ? pulled.oldestDueAtMillis() : Heads.NONE);
    fetching.set(session.index(), pulled.fetching());
    if (pull.retriesOnly()) {
      pullable.set(session.index(), pulled.more());
      held &= !isEmpty();
      nextJobBytes = Math.max(nextJobBytes, pulled.nextBytes());
      looksForRetriesAt = got > 0 ? 0 : looksForRetriesAt;
      return;
    }
    if (!pulled.more() || pulled.fetching()) {
      pullable.clear(session.index());
      held &= !isEmpty();
      pullJobs = Math.clamp(pullJobs / 2 + got, PULL_JOBS_MIN, pullJobs);
      if (!pullable.isEmpty()) {
        resizeWindow(ranDry && got > 0);
      }
      return;
    }
    pullJobs = Math.clamp(2L * got, pullJobs, PULL_JOBS_MAX);
    pullable.set(session.index());
    nextJobBytes = Math.max(nextJobBytes, pulled.nextBytes());
    if (got == 0 && pulled.nextBytes() > 0 && !isRunningLow()) {
      // What was wanted back has grown.
      wantBack(session, 1);
    }
    if (got == 0) {
      nextSession = session.index();
    }
    resizeWindow(ranDry && got > 0);
  }

  /** Whether its jobs wait for workers rather than for pulls, though none may be here just now. */
  public boolean isFetchedEarly() {
    return lastSat > LEAD;
  }

  private void resizeWindow(boolean cameLate) {
    // Jobs also sit long before a poll that takes them all, and would have taken more.
    if (isFetchedEarly() && !cameLate) {
      windowJobs = Math.max(WINDOW_JOBS_MIN, windowJobs * 3 / 4);
    } else if (cameLate) {
      windowJobs = Math.min(WINDOW_JOBS_MAX, windowJobs * 2);
    }
  }

  void arrived(BufferedJob job) {
    meanJobBytes += (job.weightBytes() - meanJobBytes) / (meanJobBytes > 0 ? 8 : 1);
    if (job.pulled()) {
      aheadJobs++;
    }
  }

  void left(BufferedJob job) {
    if (job.pulled()) {
      aheadJobs--;
    }
  }

  public void started(BufferedJob job, long now) {
    lastSat = now - job.arrivedAt();
  }

  public void shrink() {
    windowJobs = Math.max(WINDOW_JOBS_MIN, windowJobs / 2);
  }
}
