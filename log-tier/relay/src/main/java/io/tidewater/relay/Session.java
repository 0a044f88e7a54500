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
import java.util.Objects;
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
    CLOSED
  }

  private final Relay relay;
  private final ShardLeader leader;
  private final Platform platform;
  private final FailureDetector detector;
  private final InFlight inFlight;
  private final Changes.Holder holder;
  private final Outbox outbox = new Outbox();
  private final Referrals referrals = new Referrals();
  private final Reports reports;
  private final Credit credit;
  private final Drops drops;
  private final DispatcherMap map;
  private Phase phase = Phase.CONFIRMING;
  private boolean hasUnknownJobs;
  private boolean neverLeft;
  private List<ForeignLeases> foreignTold = List.of();
  private boolean busy;
  private int jobs;
  private long round;
  private long sent;
  private long received;
  private long sentAtMillis;
  private long heardAtMillis;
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
    reports = new Reports(this, relay.sessions(), leader, inFlight);
    credit = new Credit(this, platform.clock(), inFlight, outbox);
    drops = new Drops(inherited);
    map = new DispatcherMap(leader.loggedMapVersion());
    hasUnknownJobs = inherited;
    markBusy();
    confirmRound();
  }

  private void startRound() {
    credit.revoke();
    map.forget();
    outbox.clear();
    foreignTold = List.of();
    drops.moveTo(drops.areOwed() ? Drops.NEXT_ROUND : 0, now());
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
    lastEarlierLeaseId = Objects.requireNonNullElse(opened.lastLeaseId(), Long.MAX_VALUE);
    heard();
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
    drops.opened(kept.size() < opened.held().size() ? sent + 1 : 0, now());

    relay.sessions().changed();
    referrals.forEach(this::sendReferral);
    reportReplaced(kept.stream().mapToLong(Long::longValue).sorted().toArray());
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
              drops.checked(now());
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
    hasUnknownJobs = false;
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

  private void setHeld(TypeName name, boolean held) {
    QueueLanes queue = relay.lanes().queue(name.queue());
    if (equals(queue.target())) {
      queue.lane(name).setHeld(held);
    }
  }

  /** Hands a job over straight from its commit, if there is credit. */
  boolean tryPush(QueueLanes queue, JobRef ref, Job job) {
    int bytes = job.weightBytes();
    if (!credit.hasRoomFor(bytes)) {
      return false;
    }
    Dispatched out = inFlight.add(this, queue, ref);
    credit.spend(out, new RelayMessage.Relayed(ref.key(), 0, 0, ref.atMillis(), job), bytes);
    return true;
  }

  /** The same for a job that had to be read. */
  boolean tryPush(Dispatched out, RelayMessage.Relayed job) {
    int bytes = job.job().weightBytes();
    boolean hasRoom = credit.hasRoomFor(bytes);
    if (hasRoom) {
      credit.spend(out, job, bytes);
    }
    return hasRoom;
  }

  boolean hasCreditFor(long bytes) {
    return credit.covers(bytes);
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
    if (phase == Phase.OPEN) {
      outbox.recall();
      flush();
      startRound();
    }
  }

  void flush() {
    while (phase == Phase.OPEN && !outbox.isEmpty()) {
      send(outbox.take(leader.shard(), round, ++sent));
      if (outbox.hasReplaced()) {
        // They follow the jobs that they may concern, which filled this feed.
        drops.moveTo(sent + 1, now());
      }
    }
  }

  boolean needsHeartbeat() {
    return phase == Phase.OPEN && now() - sentAtMillis >= RelayMessage.HEARTBEAT_MILLIS;
  }

  /** The caller sends it at once. */
  RelayMessage.Beat nextBeat() {
    sentAtMillis = now();
    return new RelayMessage.Beat(leader.shard(), round, ++sent);
  }

  /** Returns false if the dispatcher has been silent for too long. */
  boolean tick() {
    referrals.giveUpOverdue(now());
    drops.tick(now());
    if (busy || jobs > 0) {
      markBusy();
    }
    if (phase == Phase.CONFIRMING) {
      heard();
    } else if (phase == Phase.OPENING && now() - sentAtMillis >= RelayMessage.HEARTBEAT_MILLIS) {
      sendOpen();
    }
    return !detector.hasRunOut(
        node(),
        detector.nowMillis() - heardAtMillis,
        mayHoldJobs(),
        phase == Phase.OPENING,
        leader.succeeds(node()));
  }

  private void heard() {
    heardAtMillis = detector.nowMillis();
  }

  void breakOff() {
    if (phase == Phase.OPEN) {
      sendGap();
    }
  }

  /** A gap ends the round at once, where a silence would let the dispatcher go on starting jobs. */
  private void sendGap() {
    send(RelayMessage.Feed.of(new RelayMessage.Beat(leader.shard(), round, sent + 2)));
  }

  void close() {
    if (isEmpty()) {
      flush();
      send(new RelayMessage.Close(leader.shard(), round));
    } else if (mayHoldJobs()) {
      // It may still hear, and be in a round that has not opened here.
      sendGap();
    }
    phase = Phase.CLOSED;
    round = -1;
    holdsOnly(new LongHashSet());
    referrals.disownAll();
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

  boolean isInRound(long theRound) {
    return phase == Phase.OPEN && round == theRound;
  }

  /** Whether its dispatcher is known to hold nothing. */
  boolean isEmpty() {
    return phase == Phase.OPEN && jobs == 0;
  }

  /** Whether it was inherited, and has yet to tell this leader what it holds. */
  boolean hasUnknownJobs() {
    return hasUnknownJobs;
  }

  boolean mayHoldJobs() {
    return jobs > 0 || hasUnknownJobs;
  }

  /**
   * The latest version of the map, up to this one, by which the dispatcher is sure to start jobs.
   */
  long enforceMap(long version) {
    if (phase == Phase.OPEN || mayHoldJobs() || drops.areOwed()) {
      map.require(Math.min(version, map.version()));
      return Math.min(version, map.version());
    }
    // It has nothing to start, and will get nothing without that map. So a dead one delays nobody.
    map.require(version);
    return version;
  }

  boolean hasOldMap() {
    return map.isTooOld();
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
