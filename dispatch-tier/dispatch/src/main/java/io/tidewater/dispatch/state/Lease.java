package io.tidewater.dispatch.state;

import io.tidewater.dispatch.limits.StartClaim;
import io.tidewater.dispatch.policy.Run;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Revision;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A job from its start until its shard has recorded how it ended. It holds no payload. */
public final class Lease extends HeldJob {
  /** The part of a job's weight that stays behind when its payload leaves. */
  public static final int BYTES = 256;

  public static final Comparator<Lease> BY_DEADLINE =
      Comparator.comparingLong(Lease::deadline).thenComparingLong(lease -> lease.token.leaseId());

  private final LeaseToken token;
  private final Claim claim;
  private final @Nullable String tenant;

  /** The subscription or poll that was sent the job. */
  private final Taker sentTo;

  private final long startedAt;
  private final long lengthMillis;
  private final int sharedLosses;
  private final int failureLeadAtStart;
  private final int othersFailuresAtStart;
  private Taker taker;
  private long deadline;

  private Revision revision = Revision.FIRST;

  /** When its job expires, unless it has begun. */
  private long startsBy = Long.MAX_VALUE;

  private boolean running = true;

  /** Whether it still counts against its type's limits. */
  private boolean counts = true;

  /** Whether its shard has confirmed an extension. */
  private boolean recorded;

  /** Whether it is ordered by deadline, as opposed to waiting to be a second old. */
  private boolean timed;

  private boolean renewed;

  /** Its worker's renewals whose answers have yet to leave, and the length of the latest. */
  private int openRenewals;

  private long renewalMillis;

  /** Its job went out with no expiry, so its worker will send no renewal to show that it began. */
  private boolean presumedBegun;

  /** Its worker may have been told that the lease is on record, and has not given the job back. */
  private boolean mayHaveStarted;

  /** Whether its job's last loss turned out to be no crash. */
  private boolean wasOnlyLate;

  /** Its worker has completed the job, and was sent to the shard with the result. */
  private boolean sentToShard;

  private final Run<TypeDemand> run;
  private final Chain.Link<Lease> amongYoung = new Chain.Link<>(this);
  private final Chain.Link<Lease> atWorker = new Chain.Link<>(this);
  private Chain.@Nullable Link<Lease> atPoller;

  private @Nullable StartClaim startClaim;
  private @Nullable PendingReport extension;
  private @Nullable PendingReport ending;

  public Lease(
      BufferedJob job,
      LeaseToken token,
      Claim claim,
      Run<TypeDemand> run,
      Taker taker,
      long lengthMillis,
      long now) {
    super(job.session(), job.lane(), job.key());
    this.token = token;
    this.claim = claim;
    tenant = job.tenant();
    this.run = run;
    this.taker = taker;
    sentTo = taker;
    failureLeadAtStart = taker.failureLead();
    othersFailuresAtStart = taker.othersFailures();
    this.lengthMillis = lengthMillis;
    sharedLosses = job.relayed().sharedLosses();
    this.startedAt = now;
    this.deadline = now + lengthMillis * Nanos.MILLI;
  }

  public LeaseToken token() {
    return token;
  }

  public @Nullable String tenant() {
    return tenant;
  }

  public Claim claim() {
    return claim;
  }

  public Taker sentTo() {
    return sentTo;
  }

  /**
   * For one that has failed: whether its taker also had most of the pool's other failures
   * meanwhile.
   */
  public boolean hasTakerFailedMost() {
    return sentTo.failureLead() - failureLeadAtStart > 1;
  }

  public boolean haveOthersFailed() {
    return sentTo.othersFailures() != othersFailuresAtStart;
  }

  public long startedAt() {
    return startedAt;
  }

  public long lengthMillis() {
    return lengthMillis;
  }

  /** So long a silence before its end may be that of a crash. */
  public static long tellingSilence(long lengthMillis) {
    return Math.min(Nanos.SECOND, lengthMillis * Nanos.MILLI / 4);
  }

  public int sharedLosses() {
    return sharedLosses;
  }

  public boolean isSuspect() {
    return sharedLosses >= Relayed.LOSSES_OF_A_SUSPECT;
  }

  public Taker taker() {
    return taker;
  }

  public long deadline() {
    return deadline;
  }

  public boolean running() {
    return running;
  }

  public boolean counts() {
    return counts;
  }

  public boolean recorded() {
    return recorded;
  }

  public boolean timed() {
    return timed;
  }

  public Run<TypeDemand> run() {
    return run;
  }

  public Chain.Link<Lease> amongYoung() {
    return amongYoung;
  }

  /** Its place in the {@link Company} of its connection. */
  Chain.Link<Lease> atWorker() {
    return atWorker;
  }

  Chain.Link<Lease> atPoller() {
    atPoller = atPoller != null ? atPoller : new Chain.Link<>(this);
    return atPoller;
  }

  public @Nullable PendingReport extension() {
    return extension;
  }

  public @Nullable PendingReport ending() {
    return ending;
  }

  /** From now on it is ordered by this deadline. */
  public void endAt(long time) {
    timed = true;
    deadline = time;
  }

  public Revision revision() {
    return revision;
  }

  public long millisAskedBy(Outcome extension) {
    return extension.millis() == Outcome.BY_POLICY ? lengthMillis : extension.millis();
  }

  /** Whether it may have been overtaken by another extension of this lease. */
  public boolean isOutOfOrder(Outcome extension) {
    Long named = extension.replacesRevision();
    return named != null
        && running
        && !revision.admits(named, millisAskedBy(extension), lengthMillis);
  }

  public void revise(Outcome extension) {
    revision = new Revision(revision.number() + 1, millisAskedBy(extension));
  }

  public void moveTo(Taker other) {
    taker.removeLease(this);
    other.addLease(this);
    taker = other;
  }

  public void stop() {
    running = false;
  }

  public void awaitStart(StartClaim newClaim) {
    startClaim = newClaim;
  }

  /** Whether it must not be recorded yet, as its job would then start. */
  public boolean awaitsStart() {
    return startClaim != null && !startClaim.isGranted();
  }

  public void useStartClaim(long now) {
    if (startClaim != null) {
      startClaim.end(true, now);
    }
  }

  public void startBy(long time) {
    startsBy = time;
  }

  public long startsBy() {
    return startsBy;
  }

  public boolean isTooLateToStart(long now) {
    return running && !renewed && now >= startsBy;
  }

  /** Whether its start counts against rates that are all of one a second or more. */
  public boolean hasFastStart() {
    return startClaim != null && !startClaim.isSlow();
  }

  public boolean hasSlowStart() {
    return startClaim != null && startClaim.isSlow();
  }

  public void setMayHaveStarted(boolean may) {
    mayHaveStarted = may;
  }

  /** For a lease that can no longer start. */
  public void settleStartClaim(long now) {
    if (startClaim != null && !mayHaveStarted) {
      startClaim.giveBack(now);
    } else {
      useStartClaim(now);
    }
  }

  /** Notes its worker's extension. A limited job starts only once the first is recorded. */
  public void markRenewed() {
    renewed |= token.epoch() == null || recorded;
  }

  public void openRenewal(long millis) {
    openRenewals++;
    renewalMillis = millis;
  }

  public void closeRenewal() {
    openRenewals--;
  }

  /** The length of a renewal whose worker waits for the answer, and so cannot renew again; or 0. */
  public long openRenewalMillis() {
    return openRenewals > 0 ? renewalMillis : 0;
  }

  public @Nullable PendingReport unsettledRenewal() {
    return renewed && running() ? extension() : null;
  }

  /** No handler has seen its job, whatever was told or presumed. */
  public void markUnseen() {
    renewed = false;
    presumedBegun = false;
  }

  public boolean isRenewed() {
    return renewed;
  }

  public void presumeBegun(boolean begun) {
    presumedBegun = begun;
  }

  /** Whether its job counts as begun once the shard has taken a report, which may record it. */
  boolean isBegunAfter(boolean recording) {
    return renewed || (presumedBegun && (recording || token.epoch() == null));
  }

  public void markOnlyLate() {
    wasOnlyLate = true;
  }

  boolean wasOnlyLate() {
    return wasOnlyLate;
  }

  public void markSentToShard() {
    sentToShard = true;
  }

  public boolean wasSentToShard() {
    return sentToShard;
  }

  public void markRecorded() {
    recorded = true;
  }

  /** Returns whether it still counted. */
  public boolean uncount() {
    boolean was = counts;
    counts = false;
    return was;
  }

  public void awaitExtension(PendingReport report) {
    extension = report;
  }

  public void awaitEnding(PendingReport report) {
    ending = report;
  }

  public void forget(PendingReport report) {
    if (report == ending) {
      ending = null;
    } else {
      extension = null;
    }
  }
}
