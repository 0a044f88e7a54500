package io.tidewater.relay;

import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.platform.Invariant;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Demand;
import io.tidewater.protocol.message.RelayMessage.ForeignLeases;
import io.tidewater.protocol.message.RelayMessage.Opened;
import io.tidewater.protocol.message.RelayMessage.Reopen;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.LongHashSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The relay's side of its conversation with one dispatcher. See {@link RelayMessage}. */
final class Session {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);

  private enum Phase {
    /** A deposed leader must not open a round, so each waits for a commit. */
    CONFIRMING,
    OPENING,
    OPEN,
    /** It is no longer heard or fed, but keeps its jobs until it {@linkplain #hasLapsed lapses}. */
    WRITTEN_OFF,
    CLOSED
  }

  private final Relay relay;
  private final ShardLeader leader;
  private final Platform platform;
  private final FailureDetector detector;
  private final InFlight inFlight;
  private final Outbox outbox = new Outbox();
  private final Referrals referrals = new Referrals();
  private final Reports reports;
  private final Drops drops;
  private final DispatcherMap map;
  private final StartLease startLease;
  private Changes.Holder holder;
  private Credit credit;
  private JobStream stream;
  private Phase phase = Phase.CONFIRMING;
  private boolean hasUnknownJobs;
  private boolean neverLeft;
  private boolean isWriteOffLogged;
  private boolean isRecallDue;
  private List<ForeignLeases> foreignTold = List.of();
  private boolean busy;
  private int jobs;
  private long round;
  private long sent;
  private long received;
  private long sentAtMillis;

  /** By {@link FailureDetector#nowMillis}, which leaves out this node's own hold-ups. */
  private long heardAtMillis;

  private long heardAtRealMillis;
  private long busyAtMillis;
  private long lastEarlierLeaseId;
  private long firstOpenedAtMillis = Long.MAX_VALUE;

  Session(Relay relay, FailureDetector detector, Changes.Holder holder, boolean inherited) {
    this.relay = relay;
    this.detector = detector;
    this.holder = holder;
    leader = relay.leader();
    platform = relay.platform();
    inFlight = relay.inFlight();
    reports = new Reports(this, leader, inFlight, relay.drainMeter());
    drops = new Drops(inherited);
    map = new DispatcherMap(leader.loggedMapVersion());
    startLease = new StartLease(platform.clock(), detector, leader.predecessorsFollowedAtMillis());
    hasUnknownJobs = inherited;
    credit = new Credit(platform.clock());
    stream = new JobStream(relay, this, credit);
    markBusy();
    confirmRound();
  }

  private void startRound() {
    map.forget();
    outbox.clear();
    foreignTold = List.of();
    drops.moveTo(drops.areOwed() ? Drops.NEXT_ROUND : 0);
    confirmRound();
    relay.sessions().changed();
  }

  private void confirmRound() {
    long started = relay.sessions().nextRound();
    phase = Phase.CONFIRMING;
    round = started;
    sent = 0;
    received = 0;
    leader.afterCommit(() -> {
      if (round == started) {
        phase = Phase.OPENING;
        heard();
        sendOpen();
      }
    });
  }

  private void sendOpen() {
    send(new RelayMessage.Open(leader.shard(), holder.epoch(), round));
  }

  void receive(RelayMessage.ToShard message) {
    if (isWrittenOff()) {
      return;
    }
    if (map.isTooOld()) {
      // It counts as silent until it has another, so that its queues can move on.
      if (message instanceof Demand demand && demand.mapVersion() != null) {
        startRound();
      }
      return;
    }
    switch (message) {
      case Opened opened when opened.round() == round && phase == Phase.OPENING -> {
        map.opened(opened.mapVersion());
        if (!map.isTooOld()) {
          reconcile(opened);
        }
      }
      case Reopen reopen when reopen.round() == round -> startRound();
      // The answer to the opening was lost, and the dispatcher will not repeat it.
      case Demand demand
          when demand.round() == round && (phase != Phase.OPEN || demand.number() > received + 1) ->
          startRound();
      case Demand demand when demand.round() == round && demand.number() == received + 1 ->
          accept(demand);
      case RelayMessage.Ruling ruling when ruling.round() == round ->
          referrals.ruled(ruling.id(), ruling.status());
      default -> {}
    }
  }

  boolean mayPredateRound(LeaseToken lease) {
    return (lease.leaseId() & ~LeaseToken.VISIBILITY_BIT) <= lastEarlierLeaseId;
  }

  private void reconcile(Opened opened) {
    LOG.debug(
        "shard {} opened a round with node {}, which holds {} jobs",
        leader.shard(),
        node(),
        opened.held().size());
    phase = Phase.OPEN;
    credit = new Credit(platform.clock());
    stream = new JobStream(relay, this, credit);
    lastEarlierLeaseId = opened.lastLeaseId();
    heard();
    renewStartLease(opened.renewal());
    firstOpenedAtMillis = Math.min(firstOpenedAtMillis, now());

    LongHashSet kept = new LongHashSet();
    for (RelayMessage.Held held : opened.held()) {
      if (inFlight.adopt(this, held)) {
        kept.add(held.sequence());
      } else {
        outbox.drop(held.sequence());
      }
    }
    neverLeft |= hasUnknownJobs && !kept.isEmpty();
    holdsOnly(kept);
    boolean dropsAny = kept.size() < opened.held().size();
    drops.opened(dropsAny ? sent + 1 : 0);
    if (hasUnknownJobs && dropsAny) {
      // Another dispatcher may have named such a job first, and may give it back to be relayed.
      drops.await(this::jobsAreKnown);
    } else {
      hasUnknownJobs = false;
    }

    relay.sessions().changed();
    referrals.forEach(this::sendReferral);
    reportReplaced(kept.stream().mapToLong(Long::longValue).sorted().toArray());
    if (isRecallDue) {
      recall();
    }
  }

  private void jobsAreKnown() {
    hasUnknownJobs = false;
    relay.sessions().changed();
  }

  /** The dispatcher keeps its jobs between rounds, when it can be told nothing about them. */
  private void reportReplaced(long[] held) {
    long opened = round;
    leader
        .reads()
        .promptly()
        .findChanged(
            held,
            found -> {
              if (round != opened) {
                return;
              }
              for (JobRef job : found.values()) {
                if (job.version() != null || !job.isInLane()) {
                  inFlight.withdraw(this, job);
                }
              }
              drops.checked();
            });
  }

  private void holdsOnly(LongHashSet kept) {
    if (jobs != kept.size()) {
      for (long sequence : inFlight.select(out -> out.session().equals(this))) {
        if (!kept.contains(sequence)) {
          inFlight.takeBack(this, sequence);
        }
      }
    }
    Invariant.check(
        jobs == kept.size(), "a round begins with both sides agreed on the jobs held", this);
  }

  void refer(Outcome outcome, Consumer<Outcome.Status> done) {
    long id = referrals.add(outcome, done, now());
    if (phase == Phase.OPEN) {
      sendReferral(id, outcome);
    }
  }

  /** It is no heartbeat, so it does not go through {@link #send}. */
  private void sendReferral(long id, Outcome outcome) {
    platform.network().send(node(), new RelayMessage.Referral(leader.shard(), round, id, outcome));
  }

  private void accept(Demand demand) {
    received++;
    heard();
    renewStartLease(demand.renewal());
    map.changed(demand.mapVersion());
    credit.grant(demand.creditBytes());
    if (demand.feedsTaken() != null) {
      drops.taken(demand.feedsTaken());
    }
    demand.pulls().forEach(pull -> setHeld(pull.name(), false));
    demand.holds().forEach(name -> setHeld(name, true));
    for (long sequence : demand.returned()) {
      inFlight.takeBack(this, sequence);
    }
    reports.settle(demand.reports());
    demand.pulls().forEach(pull -> Puller.serve(relay, pull, this));
    for (RelayMessage.ListTypes request : demand.lists()) {
      relay
          .lister()
          .list(
              this,
              request,
              listed -> {
                if (isInRound(demand.round())) {
                  outbox.add(listed);
                }
              });
    }
  }

  private void renewStartLease(RelayMessage.Renewal renewal) {
    boolean lagged = lags();
    startLease.renew(renewal);
    if (lags() && !lagged) {
      LOG.info(
          "the dispatcher on node {} hears shard {} too late to start its jobs",
          node(),
          leader.shard());
    }
  }

  private void setHeld(TypeName name, boolean held) {
    QueueLanes queue = relay.lanes().queue(name.queue());
    if (equals(queue.target())) {
      queue.lane(name).setHeld(held);
    }
  }

  /** Hands a job over straight from its commit, if there is credit. */
  boolean tryPush(QueueLanes queue, JobRef ref, Job job) {
    boolean pushed = tryPush(new RelayMessage.Relayed(ref.key(), 0, 0, ref.atMillis(), job));
    if (pushed) {
      inFlight.add(this, queue, ref);
    }
    return pushed;
  }

  /** The same for a job that is in flight already. */
  boolean tryPush(RelayMessage.Relayed job) {
    boolean covered = credit.trySpend(job.job().weightBytes());
    if (covered) {
      outbox.add(job);
    }
    return covered;
  }

  /** That of its latest open round. */
  JobStream stream() {
    return stream;
  }

  /** Whether its dispatcher could start a job that was sent now, as far as can be known here. */
  boolean hasStartLease() {
    return phase == Phase.OPEN && startLease.isLive(leader.followedAtMillis());
  }

  void answer(RelayMessage.Pulled pulled) {
    outbox.add(pulled);
  }

  void answer(List<RelayMessage.Verdict> verdicts) {
    outbox.addVerdicts(verdicts);
  }

  void announce(RelayMessage.Waiting waiting) {
    outbox.add(waiting);
  }

  void announceEmptied(TypeName name) {
    outbox.addEmptied(name);
  }

  void tellOf(List<ForeignLeases> foreign) {
    busy |= !foreign.isEmpty();
    if (!foreign.equals(foreignTold)) {
      foreignTold = foreign;
      outbox.setForeign(foreign);
    }
  }

  void relist() {
    if (phase == Phase.OPEN) {
      outbox.relist();
    }
  }

  void jobAdded() {
    Invariant.check(phase == Phase.OPEN, "jobs go only to an open session", this);
    jobs++;
  }

  void jobRemoved(long sequence, boolean tellDispatcher) {
    jobs--;
    busy = true;
    if (tellDispatcher) {
      oweDrop();
    }
    if (tellDispatcher && phase == Phase.OPEN) {
      credit.refund(outbox.drop(sequence));
    }
  }

  /** The dispatcher is to give the job back, or to record its lease if it has started. */
  void jobReplaced(long sequence) {
    oweDrop();
    if (phase == Phase.OPEN) {
      outbox.addReplaced(sequence);
    }
  }

  private void oweDrop() {
    drops.sentIn(phase == Phase.OPEN ? sent + 1 : Drops.NEXT_ROUND);
  }

  /** A recall lasts for its round, so a new round follows, whose opening shows what is left. */
  void recall() {
    // Any other round that is yet to open empties the buffer by itself.
    isRecallDue = phase != Phase.OPEN && hasUnknownJobs;
    if (phase == Phase.OPEN) {
      outbox.recall();
      flush();
      startRound();
    }
  }

  void flush() {
    while (phase == Phase.OPEN && !outbox.isEmpty()) {
      send(outbox.take(leader.shard(), round, ++sent, startsUntilMillis()));
      if (outbox.hasReplaced()) {
        // They follow the jobs that they may concern, which filled this feed.
        drops.moveTo(sent + 1);
      }
    }
  }

  boolean needsHeartbeat() {
    return phase == Phase.OPEN && now() - sentAtMillis >= RelayMessage.HEARTBEAT_MILLIS;
  }

  /** The caller sends it at once. */
  RelayMessage.RelayBeat nextBeat() {
    sentAtMillis = now();
    return new RelayMessage.RelayBeat(leader.shard(), round, ++sent, startsUntilMillis());
  }

  private long startsUntilMillis() {
    return startLease.endsAtMillis(leader.followedAtMillis());
  }

  /** Returns false if the dispatcher has been silent for too long. */
  boolean tick() {
    referrals.giveUpOverdue(now());
    if (busy || jobs > 0) {
      markBusy();
    }
    if (phase == Phase.CONFIRMING) {
      heard();
    } else if (phase == Phase.OPENING && now() - sentAtMillis >= RelayMessage.HEARTBEAT_MILLIS) {
      sendOpen();
    }
    long silentMillis = detector.nowMillis() - heardAtMillis;
    return !detector.isCutOff(node(), silentMillis, now() - heardAtRealMillis)
        && !detector.hasRunOut(
            node(), silentMillis, mayHoldJobs(), phase == Phase.OPENING, leader.succeeds(node()));
  }

  private void heard() {
    heardAtMillis = detector.nowMillis();
    heardAtRealMillis = now();
  }

  /**
   * Stops hearing and feeding the dispatcher. The log is to name it under a new epoch, so that a
   * successor waits for it too, but adopts none of its jobs.
   */
  void writeOff() {
    flush();
    phase = Phase.WRITTEN_OFF;
    round = relay.sessions().nextRound();
    holder = new Changes.Holder(node(), round);
    relay.sessions().recordHolders();
    leader.afterCommit(() -> isWriteOffLogged = true);
    referrals.disownAll();
  }

  /**
   * Whether its jobs may go elsewhere: the dispatcher can start none, and no successor could find
   * one both there and at its next dispatcher.
   */
  boolean hasLapsed() {
    return isWriteOffLogged && startLease.isOver();
  }

  /** For one that has lapsed, or has nothing that it could start. */
  void close() {
    flush();
    send(new RelayMessage.Close(leader.shard(), round));
    phase = Phase.CLOSED;
    round = -1;
    holdsOnly(new LongHashSet());
    referrals.disownAll();
    drops.forgive();
  }

  void markBusy() {
    busy = false;
    busyAtMillis = now();
  }

  long idleMillis() {
    return now() - busyAtMillis;
  }

  boolean isOpen() {
    return phase == Phase.OPEN;
  }

  boolean isWrittenOff() {
    return phase == Phase.WRITTEN_OFF;
  }

  /** Whether its dispatcher answers, but has long been unable to start jobs, or often is. */
  boolean lags() {
    return startLease.keepsComingLate() || detector.hasLossyLink(node());
  }

  boolean isInRound(long theRound) {
    return phase == Phase.OPEN && round == theRound;
  }

  /** Whether its dispatcher is known to hold nothing. */
  boolean isEmpty() {
    return phase == Phase.OPEN && !mayStartJobs();
  }

  /** Whether it was inherited, and this leader has yet to settle with it what it holds. */
  boolean hasUnknownJobs() {
    return hasUnknownJobs;
  }

  private boolean mayHoldJobs() {
    return jobs > 0 || hasUnknownJobs;
  }

  /** Also counts jobs that have left the shard, if the dispatcher has yet to hear of that. */
  boolean mayStartJobs() {
    return mayHoldJobs() || drops.areOwed();
  }

  /**
   * The latest version of the map, up to this one, by which the dispatcher is sure to start jobs.
   */
  long enforceMap(long version) {
    if (phase == Phase.OPEN || mayStartJobs()) {
      map.require(Math.min(version, map.version()));
      return Math.min(version, map.version());
    }
    // It has nothing to start, and will get nothing without that map. So a dead one delays nobody.
    map.require(version);
    return version;
  }

  boolean hasOldMap() {
    return map.isTooOld() && !isWrittenOff();
  }

  Drops drops() {
    return drops;
  }

  /** Whether its dispatcher still had jobs from the last leader, and so has its workers too. */
  boolean neverLeft() {
    return neverLeft;
  }

  long firstOpenedAtMillis() {
    return firstOpenedAtMillis;
  }

  long round() {
    return round;
  }

  int node() {
    return holder.node();
  }

  Changes.Holder holder() {
    return holder;
  }

  private void send(RelayMessage message) {
    sentAtMillis = now();
    platform.network().send(node(), message);
  }

  private long now() {
    return platform.clock().monotonicMillis();
  }

  @Override
  public String toString() {
    return "shard %d with node %d: %s in round %d, %d jobs"
        .formatted(leader.shard(), node(), phase, round, jobs);
  }
}
