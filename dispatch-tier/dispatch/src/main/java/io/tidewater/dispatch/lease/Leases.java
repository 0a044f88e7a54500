package io.tidewater.dispatch.lease;

import io.tidewater.dispatch.limits.StartClaim;
import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.state.Agenda;
import io.tidewater.dispatch.state.Answer;
import io.tidewater.dispatch.state.BufferedJob;
import io.tidewater.dispatch.state.Chain;
import io.tidewater.dispatch.state.Claim;
import io.tidewater.dispatch.state.HeldJob;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Lease;
import io.tidewater.dispatch.state.LongMaps;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.PendingReport;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.dispatch.state.Recount;
import io.tidewater.dispatch.state.Session;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.dispatch.state.Worker;
import io.tidewater.platform.Invariant;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Excerpt;
import io.tidewater.protocol.Histogram;
import io.tidewater.protocol.LastRun;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Outcome.Status;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Verdict;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Every lease from its start to its shard's verdict on how it ended. */
public final class Leases {
  /** A lease that lasts this long is recorded in the log, and then survives this dispatcher. */
  private static final long RECORD_AFTER = Nanos.SECOND;

  /**
   * Peers confirm the clock once a second, and a record that has that need not wait at its shard.
   */
  private static final long CONFIRMATION_WAIT = 50 * Nanos.MILLI;

  /** What the lease's own bytes leave room for, when there is no memory for more. */
  private static final int ERROR_CHARS_PREPAID = 32;

  private final int self;
  private final Memory memory;
  private final Agenda agenda;
  private final Strays strays;
  private final FaultyWorkers faultyWorkers;
  private final Dropped dropped;
  private final LateJobs lateJobs;
  private final Losses losses;
  private final Long2ObjectHashMap<Lease> byId = LongMaps.create();

  /** Nearly all leases end here, in order of their start, and never need sorting. */
  private final Chain<Lease> young = new Chain<>();

  private final TreeSet<Lease> byDeadline = new TreeSet<>(Lease.BY_DEADLINE);

  /** Pollers' leases that their shards could judge alone, oldest first. */
  private final SequencedSet<Lease> onRecord = new LinkedHashSet<>();

  /** The same under a concurrency. Their issuer counts them once they have left. */
  private final SequencedSet<Lease> limitedOnRecord = new LinkedHashSet<>();

  private final Clock clock;
  private final Histogram waits = new Histogram();
  private final Histogram runs = new Histogram();
  private @Nullable Integer cluster;

  private @Nullable Topology topology;
  private long lastLeaseId;
  private long lastReportId;

  public Leases(
      int self,
      Clock clock,
      long firstLeaseId,
      Memory memory,
      Agenda agenda,
      Strays strays,
      Inquests inquests) {
    this.self = self;
    this.clock = clock;
    this.lastLeaseId = firstLeaseId;
    this.memory = memory;
    this.agenda = agenda;
    this.strays = strays;
    faultyWorkers = new FaultyWorkers(agenda);
    losses = new Losses(inquests);
    dropped = new Dropped(memory);
    lateJobs = new LateJobs(memory);
  }

  /** A job that is late on its way to a worker must not start by a limit that has been lowered. */
  public void topologyChanged(Topology next, long now) {
    cluster = LeaseToken.clusterOf(next.map());
    Topology last = topology;
    topology = next;
    if (last == null
        || (last.map().policies().equals(next.map().policies())
            && last.map().defined().limits().equals(next.map().defined().limits()))) {
      return;
    }
    forEachRunning(lease -> {
      if (isConcurrencyLowered(lease, last, next)) {
        lease.startBy(Math.min(now, lease.startsBy()));
      }
    });
  }

  private static boolean isConcurrencyLowered(Lease lease, Topology last, Topology next) {
    TypeName lane = lease.type().laneName();
    String queue = lane.queue();
    if (lease.token().epoch() != null
        && next.policyOf(queue, lane.type()).keyConcurrency()
            < last.policyOf(queue, lane.type()).keyConcurrency()) {
      return true;
    }
    List<Limit.Name> earlier = last.limitsOf(lane);
    return next.limitsOf(lane).stream()
        .anyMatch(name -> {
          int before = earlier.contains(name) ? last.limitOf(queue, name).concurrency() : 0;
          int after = next.limitOf(queue, name).concurrency();
          return after > 0 && (before == 0 || after < before);
        });
  }

  public long lastLeaseId() {
    return lastLeaseId;
  }

  public Lease start(BufferedJob job, Claim claim, Taker taker, long now) {
    JobType type = job.type();
    Invariant.check(taker.busy() < taker.slots(), "a job starts in a free slot", type.fullName());
    long id = ++lastLeaseId | (taker.visibilityTimeouts() ? LeaseToken.VISIBILITY_BIT : 0);
    Epoch epoch = type.throttle().started(now);
    StartClaim startClaim = type.throttle().claimStart(now);
    var token =
        new LeaseToken(
            job.key(),
            job.relayed().attempts() + 1,
            self,
            id,
            0,
            epoch == null && (startClaim != null || job.relayed().job().sequence() != null)
                ? Epoch.NONE
                : epoch,
            job.relayed().job().version(),
            cluster);
    long millis = taker.leaseMillis() > 0 ? taker.leaseMillis() : type.policy().leaseMillis();
    var lease =
        new Lease(
            job,
            token,
            claim,
            claim.pool().controller().start(claim.flow(), now),
            taker,
            millis,
            now);
    lease.presumeBegun(!job.isRetry() && job.expiresAtMillis() == BufferedJob.NEVER);
    if (job.expiresAtMillis() != BufferedJob.NEVER) {
      lease.startBy(
          now
              + Math.clamp(job.expiresAtMillis() - clock.wallMillis(), 0, Integer.MAX_VALUE)
                  * Nanos.MILLI);
    }
    if (startClaim != null) {
      lease.awaitStart(startClaim);
      startClaim.onDecision((granted, at) -> startDecided(lease, granted, at));
    }
    memory.move(Use.BUFFER, Use.LEASES, Lease.BYTES);
    job.session().jobs().put(job.key().sequence(), lease);
    byId.put(token.leaseId(), lease);
    if (lease.deadline() - now <= RECORD_AFTER) {
      lease.endAt(lease.deadline());
    }
    if (lease.timed()) {
      byDeadline.add(lease);
    } else {
      young.add(lease.amongYoung());
    }
    if (lateJobs.remove(job.key())) {
      lease.markOnlyLate();
    }
    taker.fillSlot();
    taker.addLease(lease);

    type.leaseStarted(now);
    waits.add(clock.wallMillis() - job.relayed().dueAtMillis(), 1);
    claim.leaseStarted(lease);
    if (!job.isRetry()) {
      type.breaker().firstAttemptStarted(now);
    }
    return lease;
  }

  private void startDecided(Lease lease, boolean granted, long now) {
    PendingReport extension = lease.extension();
    if (!granted) {
      release(lease, now);
    } else if (extension != null) {
      sendRecord(extension);
    }
  }

  /** For a job that is known not to have started. */
  private void release(Lease lease, long now) {
    // A renewal outweighs the dispatcher's own reasons to think so.
    Outcome release =
        lease.isRenewed()
            ? Outcome.of(lease.token(), Action.RELEASE)
            : Outcome.givingBack(lease.token());
    apply(lease, release, now);
  }

  /** A shard may have turned to another dispatcher. A worker's notice of that can be lost. */
  public void mayBeFedElsewhere(long now) {
    losses.mayBeFedElsewhere(now);
  }

  public boolean wasOnlyLate(BufferedJob job, long now) {
    return lateJobs.contains(job.key(), now);
  }

  public NodeStats.LeaseTimes times() {
    return new NodeStats.LeaseTimes(waits.counts(), runs.counts());
  }

  public FailedTypes failedTypes() {
    return faultyWorkers.failedTypes();
  }

  public void tick(long now) {
    while (!young.isEmpty() && now - young.first().startedAt() >= RECORD_AFTER) {
      Lease lease = young.first();
      long age = now - lease.startedAt();
      boolean isConfirmed = clock.monotonicNanos() - clock.confirmedAtNanos() < age;
      if (!isConfirmed && age < RECORD_AFTER + CONFIRMATION_WAIT) {
        break;
      }
      PendingReport record = extend(lease, lease.deadline());
      if (isConfirmed) {
        record.confirmEnd(clock.wallMillis() + (lease.deadline() - now) / Nanos.MILLI);
      }
      doubtWorker(lease, Worker.Standing.QUIET);
      if (lease.run().isOverdue(now)) {
        faultyWorkers.ran(lease, false, now);
      }
    }
    faultyWorkers.tick(now);
    dropped.tick(now);
    lateJobs.tick(now);
    while (!byDeadline.isEmpty() && byDeadline.first().deadline() <= now) {
      Lease lease = byDeadline.first();
      if (lease.awaitsStart()) {
        release(lease, now);
        continue;
      }
      if (leaveTimeToRenew(lease, now)) {
        continue;
      }
      // A live worker does not renew a lease that already covers the policy's longest run.
      if (lease.type().policy().maxRunMillis() > lease.lengthMillis()) {
        doubtWorker(lease, Worker.Standing.SILENT);
      }
      lease.type().acquittals().expired(lease, now);
      PendingReport extension = lease.extension();
      if (extension != null && extension.isAwaited()) {
        // Its verdict may yet tell the worker to start.
        lease.setMayHaveStarted(true);
      }
      abandon(lease, now);
      lease.taker().removeLease(lease);
      if (lease.token().epoch() != null && !lease.recorded() && lease.extension() != null) {
        // Its worker still waits to hear that it may start.
        losses.countAsCompany(lease, now);
        reportLoss(lease, /* shared= */ true);
      } else {
        losses.add(lease, now);
      }
    }
    losses.judge(this::reportLoss, now);
    leaveSurplusToShards(now);
  }

  /**
   * A worker has one renewal open at a time, so a slow commit must not use its lease up. It keeps
   * half of the length while it waits for the answer, and from then. False if it awaits none.
   */
  private boolean leaveTimeToRenew(Lease lease, long now) {
    long millis = lease.running() ? lease.openRenewalMillis() : 0;
    long deadline = now + millis * Nanos.MILLI / 2;
    if (millis > 0 && deadline > lease.deadline()) {
      endAt(lease, deadline);
    }
    return millis > 0;
  }

  /** No slots bound what pollers hold, and it must not take the room of all other jobs. */
  private void leaveSurplusToShards(long now) {
    for (int left = onRecord.size(); left > 0 && memory.hasTooManyLeases(); left--) {
      leaveOldestToShard(onRecord, now);
    }
    // Each departure of these costs a new count, so many leave at once.
    if (memory.isCrowdedBy((long) limitedOnRecord.size() * Lease.BYTES)) {
      for (int left = limitedOnRecord.size() / 2; left > 0; left--) {
        leaveOldestToShard(limitedOnRecord, now);
      }
    }
  }

  private void leaveOldestToShard(SequencedSet<Lease> recorded, long now) {
    Lease lease = recorded.removeFirst();
    if (lease.extension() == null && lease.session().inRound()) {
      drop(lease, now);
      lease.session().giveBack(lease.key().sequence());
    } else {
      recorded.add(lease);
    }
  }

  private SequencedSet<Lease> recordedLike(Lease lease) {
    return lease.token().slotEpoch() == null ? onRecord : limitedOnRecord;
  }

  private void reportLoss(Lease lease, boolean shared) {
    PendingReport report = report(lease, Outcome.of(lease.token(), Action.EXPIRE));
    report.setSharedLoss(shared);
    lease.awaitEnding(report);
  }

  public void forEachRunning(Consumer<Lease> action) {
    byId.values().stream().filter(lease -> lease.running()).forEach(action);
  }

  public void recount(Recount recount) {
    dropped.recount(recount);
    lateJobs.recount(recount);
  }

  public void trim() {
    LongMaps.trim(byId);
  }

  /** Takes a worker's outcome, and sets its status in the answer now or after the verdict. */
  public void receive(Outcome outcome, Answer answer, int index, long now) {
    Lease lease = find(outcome.lease());
    if ((lease == null || !lease.running()) && outcome.action() != Action.EXTEND) {
      dropped.reported(outcome.lease());
      lateJobs.reported(outcome, now);
    }
    if (lease != null && lease.isOutOfOrder(outcome)) {
      // The revision need not be on record to be shown, as a shard's own are all higher.
      answer.setOutOfOrder(index, lease);
      return;
    }
    if (outcome.action() == Action.EXTEND
        && outcome.precedesStart() != null
        && lease != null
        && lease.isTooLateToStart(now)) {
      release(lease, now);
      // Only the shard can call it stale, once it has the release.
      answer.set(index, Status.UNKNOWN);
      return;
    }
    if (outcome.isGivingBack() && lease != null && lease.running()) {
      lease.setMayHaveStarted(false);
    }
    PendingReport renewal = lease == null ? null : lease.unsettledRenewal();
    PendingReport report = lease == null ? null : apply(lease, outcome, now);
    if (renewal != null && report != null && outcome.action() == Action.RELEASE) {
      // The release tells the shard of the renewal, and may be judged first.
      report.answerFor(renewal);
    }
    if (report == null) {
      answer.set(index, Status.ELSEWHERE);
    } else if (report.lease().session().isOutOfTouch(now)) {
      // The report is kept, and may yet take effect. That matters only if it cannot be repeated.
      boolean repeatable = outcome.action() == Action.COMPLETE || outcome.action() == Action.EXTEND;
      answer.set(index, repeatable ? Status.ELSEWHERE : Status.UNKNOWN);
    } else {
      report.await(answer, index);
      if (outcome.action() == Action.EXTEND && report.lease().isRenewed()) {
        keepUntilAnswered(report.lease(), outcome, answer, now);
      }
    }
  }

  /** The answer may also wait for other leases' shards. */
  private void keepUntilAnswered(Lease lease, Outcome renewal, Answer answer, long now) {
    long askedAtNanos = clock.monotonicNanos();
    lease.openRenewal(lease.millisAskedBy(renewal));
    answer.afterReply(() -> {
      leaveTimeToRenew(lease, now + clock.monotonicNanos() - askedAtNanos);
      lease.closeRenewal();
    });
  }

  /** Takes an outcome that came by way of its shard, and gives a {@link RelayMessage.Ruling}. */
  public void rule(Outcome outcome, Consumer<Status> ruling, long now) {
    if (find(outcome.lease()) == null) {
      ruling.accept(Status.ELSEWHERE);
      return;
    }
    var answer =
        new Answer(
            1,
            (results, _) ->
                ruling.accept(results.getFirst() == Status.OK ? Status.OK : Status.UNKNOWN));
    receive(outcome, answer, 0, now);
  }

  /** A shard that splits offers none of the range's jobs until their leases are in its log. */
  public void recordYoung(Session session, long now) {
    for (HeldJob job : session.jobs().values()) {
      if (job instanceof Lease lease
          && lease.running()
          && (!lease.timed() || now - lease.startedAt() < RECORD_AFTER)) {
        record(lease);
      }
    }
  }

  /** Tells its shard whether the job has started. One with an epoch cannot until it is recorded. */
  public void recordOrRelease(Lease lease, long now) {
    if (!lease.running() || lease.recorded() || lease.extension() != null) {
      return;
    }
    if (lease.token().epoch() == null) {
      record(lease);
    } else {
      release(lease, now);
    }
  }

  public void releaseIf(Predicate<Lease> test, long now) {
    for (Lease lease :
        byId.values().stream().filter(any -> any.running() && test.test(any)).toList()) {
      release(lease, now);
    }
  }

  /** Lets a running lease fill a slot of a worker's new subscription. False if it is not here. */
  public boolean moveTo(Taker taker, LeaseToken token) {
    Lease lease = find(token);
    if (lease == null || !lease.running()) {
      Lease stray = dropped.find(token);
      if (stray != null) {
        stray.moveTo(taker);
      }
      return false;
    }
    lease.taker().freeSlot();
    agenda.refresh(lease.taker());
    lease.moveTo(taker);
    taker.fillSlot();
    return true;
  }

  public void settle(Session session, Verdict verdict, long now) {
    PendingReport report = session.reports().get(verdict.id());
    if (report == null) {
      return;
    }
    Lease lease = report.lease();
    boolean ends = report == lease.ending();
    Epoch epoch = lease.token().slotEpoch();
    // An earlier leader may have recorded a report that its successor calls stale.
    Status refused = report.timesSent() > 1 ? Status.UNKNOWN : Status.ELSEWHERE;
    if (!ends
        && lease.running()
        && verdict.status() == Status.OK
        && (report.isAwaited() || mayShardStart(lease))) {
      lease.setMayHaveStarted(true);
    }
    if (!ends && verdict.status() == Status.OK && lease.hasFastStart()) {
      // The job starts when its worker hears, and that reply may still wait for another shard.
      report.afterAnswer(() -> lease.useStartClaim(now));
    }
    close(report, verdict.status() == Status.OK ? Status.OK : refused);
    if (ends) {
      if (verdict.status() == Status.OK) {
        uncount(lease, now);
      }
      remove(lease);
      lease.taker().confirmed();
    } else if (verdict.status() == Status.OK) {
      lease.markRecorded();
      if (lease.hasSlowStart()) {
        lease.useStartClaim(now);
      }
      if (lease.running() && lease.taker().pool().key().polled()) {
        recordedLike(lease).add(lease);
      }
    } else if (lease.running() && !lease.recorded() && lease.token().epoch() != null) {
      // Its epoch may be over, and then its worker will not start it. Only a count can be sure of
      // that, so the slot stays taken until the next.
      if (epoch != null) {
        lease.uncount();
        lease.type().throttle().lost(epoch);
      }
      if (!report.mayRepeat()) {
        lease.setMayHaveStarted(false);
      }
      release(lease, now);
    }
  }

  private boolean mayShardStart(Lease lease) {
    return !lease.hasSlowStart();
  }

  /** The shard has taken the job back, or is no longer listening. */
  public void drop(Lease lease, long now) {
    if (lease.running() && lease.wasSentToShard()) {
      lease.setMayHaveStarted(true);
      judge(lease, Action.COMPLETE, now);
      vacate(lease, true, now);
    }
    boolean ran = lease.running();
    if (ran) {
      lease.run().ignoreAsLoad();
      if (lease.token().slotEpoch() == null
          && lease.type().throttle().limitsConcurrency()
          && lease.uncount()) {
        lease.type().throttle().lostEarlier();
      }
      abandon(lease, now);
    }
    losses.forget(lease);
    remove(lease);
    if (ran) {
      dropped.add(lease, now);
    }
  }

  private @Nullable Lease find(LeaseToken token) {
    Lease lease = byId.get(token.leaseId());
    return lease != null && lease.token().matches(token) ? lease : null;
  }

  /** Returns the report whose verdict answers the outcome; null if only the shard can tell. */
  private @Nullable PendingReport apply(Lease lease, Outcome outcome, long now) {
    if (!lease.running()) {
      PendingReport first = lease.ending();
      boolean shares =
          first != null
              && first.outcome().action() == outcome.action()
              && !lease.session().isOutOfTouch(now);
      return shares ? payForRepeat(first) : null;
    }
    if (outcome.action() == Action.EXTEND) {
      boolean repeat = lease.extension() != null;
      if (outcome.replacesRevision() != null) {
        lease.revise(outcome);
      }
      if (outcome.precedesStart() == null) {
        lease.markRenewed();
        lease.setMayHaveStarted(!lease.awaitsStart());
      }
      PendingReport report = extend(lease, now + lease.millisAskedBy(outcome) * Nanos.MILLI);
      return repeat ? payForRepeat(report) : report;
    }
    // The shard decides whether to keep the result and the run, and may have a newer policy.
    byte[] result = outcome.action() == Action.COMPLETE ? outcome.result() : null;
    if (result != null && !payForResult(lease.session(), result.length)) {
      lease.markSentToShard();
      return null;
    }
    if (outcome.action() != Action.RELEASE) {
      runs.add((now - lease.startedAt()) / Nanos.MILLI, 1);
      lease.setMayHaveStarted(true);
    } else if (outcome.isGivingBack()) {
      lease.markUnseen();
    }
    judge(lease, outcome.action(), now);
    if (outcome.action() == Action.COMPLETE) {
      lease.run().wasHeldBack(Math.clamp(outcome.millis(), 0, Slack.MILLIS_MAX) * Nanos.MILLI);
    }
    vacate(lease, outcome.action() == Action.COMPLETE, now);
    String error = outcome.error();
    int errorBytes = error.length() > ERROR_CHARS_PREPAID ? 2 * error.length() : 0;
    boolean paid = memory.tryTake(Use.LEASES, errorBytes);
    String kept = paid ? error : Excerpt.of(error, ERROR_CHARS_PREPAID);
    PendingReport report =
        report(
            lease,
            new Outcome(
                    lease.token(),
                    outcome.action(),
                    kept,
                    outcome.millis(),
                    outcome.precedesStart())
                .withResult(result));
    report.hold((paid ? errorBytes : 0) + report.outcome().resultBytes());
    if (outcome.action() == Action.COMPLETE) {
      long heldMillis = Math.clamp(outcome.millis(), 0, Slack.MILLIS_MAX);
      long millis = Math.max(0, (now - lease.startedAt()) / Nanos.MILLI - heldMillis);
      report.describe(new LastRun(lease.taker().workerName(), millis));
    }
    lease.awaitEnding(report);
    return report;
  }

  /** Ends a lease whose worker is done with the job. */
  private void vacate(Lease lease, boolean completed, long now) {
    stop(lease, completed, now);
    uncount(lease, now);
    lease.taker().removeLease(lease);
    lease.taker().freeSlot();
    agenda.refresh(lease.taker());
  }

  private boolean payForResult(Session session, int bytes) {
    boolean paid = session.hasRoomForResult(bytes) && memory.tryTake(Use.LEASES, bytes);
    session.countResult(paid ? bytes : 0);
    return paid;
  }

  private @Nullable PendingReport payForRepeat(@Nullable PendingReport report) {
    if (report == null || !memory.tryTake(Use.LEASES, PendingReport.REPEAT_BYTES)) {
      return null;
    }
    report.hold(PendingReport.REPEAT_BYTES);
    return report;
  }

  private PendingReport extend(Lease lease, long deadline) {
    endAt(lease, deadline);
    return record(lease);
  }

  private void endAt(Lease lease, long deadline) {
    stopTiming(lease);
    lease.endAt(deadline);
    byDeadline.add(lease);
  }

  private void stopTiming(Lease lease) {
    if (lease.timed()) {
      byDeadline.remove(lease);
    } else {
      young.remove(lease.amongYoung());
    }
  }

  /** A new extension stands in for an unsettled one, so a lease never has more than one. */
  private PendingReport record(Lease lease) {
    var report = new PendingReport(++lastReportId, lease, Outcome.of(lease.token(), Action.EXTEND));
    if (!lease.awaitsStart()) {
      sendRecord(report);
    }
    PendingReport earlier = lease.extension();
    if (earlier != null) {
      lease.session().reports().remove(earlier.id());
      report.standInFor(earlier);
    }
    lease.awaitExtension(report);
    return report;
  }

  private void sendRecord(PendingReport extension) {
    Lease lease = extension.lease();
    if (lease.running() && mayShardStart(lease)) {
      lease.setMayHaveStarted(true);
    }
    lease.session().report(extension);
  }

  private PendingReport report(Lease lease, Outcome outcome) {
    var report = new PendingReport(++lastReportId, lease, outcome);
    lease.session().report(report);
    return report;
  }

  private static void doubtWorker(Lease lease, Worker.Standing standing) {
    // One connection may carry the polls of many workers, and a poll is itself a sign of life.
    if (!lease.taker().pool().key().polled()) {
      lease.taker().worker().doubt(standing, lease.startedAt());
    }
  }

  /** Ends a lease whose worker may still be running the job. */
  private void abandon(Lease lease, long now) {
    stop(lease, false, now);
    // The shard may have extended a limited lease without this dispatcher, so that awaits its word.
    if (lease.token().slotEpoch() == null) {
      uncount(lease, now);
    }
    lease.taker().freeSlot();
    strays.add(lease.taker(), lease.token());
    agenda.refresh(lease.taker());
  }

  /**
   * A permanent failure, a release or an SQS hand-back says nothing of the worker, or of the type's
   * downstream.
   */
  private void judge(Lease lease, Action action, long now) {
    JobType type = lease.type();
    if (action == Action.COMPLETE) {
      faultyWorkers.completed(lease, now);
      type.acquittals().completed(lease, now);
      if (type.breaker().isOpen()) {
        agenda.offer(type);
      }
      type.breaker().completed();
    } else if (action == Action.FAIL && !lease.taker().visibilityTimeouts()) {
      faultyWorkers.failed(lease, now);
      if (lease.token().attempt() == 1) {
        type.firstAttemptFailed(now);
        agenda.offer(type);
      }
    } else {
      if (action == Action.FAIL_PERMANENTLY) {
        type.breaker().failedPermanently();
      }
      lease.run().ignoreAsLoad();
    }
  }

  private void stop(Lease lease, boolean completed, long now) {
    stopTiming(lease);
    if (lease.recorded()) {
      recordedLike(lease).remove(lease);
    }
    lease.stop();
    lease.settleStartClaim(now);
    lease.type().leaseStopped(lease.startedAt(), now);
    Pool pool = lease.claim().pool();
    lease.claim().leaseStopped(lease, now);
    pool.line().jobEnded(lease.run().delay(now), clock.wallMillis());
    if (lease.taker().visibilityTimeouts()) {
      lease.run().ignoreAsLoad();
    }
    pool.controller().finish(lease.run(), completed, now);
    agenda.wake(pool);
  }

  private static void uncount(Lease lease, long now) {
    if (lease.uncount()) {
      lease.type().throttle().ended(lease.token().slotEpoch(), now);
    }
  }

  private void remove(Lease lease) {
    if (lease.counts() && lease.token().slotEpoch() != null) {
      lease.type().throttle().lost(lease.token().slotEpoch());
    }
    giveUp(lease.extension());
    giveUp(lease.ending());
    lease.session().jobs().remove(lease.key().sequence());
    byId.remove(lease.token().leaseId());
    lease.type().leaseSettled();
    memory.free(Use.LEASES, Lease.BYTES);
  }

  private void giveUp(@Nullable PendingReport report) {
    if (report != null) {
      close(report, report.timesSent() > 0 ? Status.UNKNOWN : Status.ELSEWHERE);
    }
  }

  private void close(PendingReport report, Status status) {
    Lease lease = report.lease();
    lease.session().reports().remove(report.id());
    lease.forget(report);
    memory.free(Use.LEASES, report.extraBytes());
    lease.session().countResult(-report.outcome().resultBytes());
    report.answer(status);
  }
}
