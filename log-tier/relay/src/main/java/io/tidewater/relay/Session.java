package io.tidewater.relay;

import io.tidewater.log.store.Changes;
import io.tidewater.log.store.JobRef;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Demand;
import io.tidewater.protocol.message.RelayMessage.Opened;
import io.tidewater.protocol.message.RelayMessage.Reopen;
import java.util.function.Consumer;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The relay's side of its conversation with one dispatcher about one queue. See {@link
 * RelayMessage}.
 */
final class Session {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);

  private enum Phase {
    /** A deposed leader must not open a round, so each waits for a commit. */
    CONFIRMING,
    OPENING,
    OPEN,
    /** The dispatcher has no room. It is asked again if there is something to relay. */
    PUT_OFF,
    CLOSED
  }

  final QueueRelay queue;
  final Changes.Holder holder;
  int jobs;
  long openedAtMillis;

  private final Relay relay;
  private final Outbox outbox = new Outbox();
  private final Referrals referrals = new Referrals();
  private final Reports reports;
  private final Credit credit;
  private Phase phase = Phase.CONFIRMING;
  private boolean hasUnknownJobs;
  private boolean busy;
  private long round;
  private long sent;
  private long received;
  private long sentAtMillis;
  private long heardAtMillis;
  private long asksAgainAtMillis;

  Session(QueueRelay queue, Changes.Holder holder, boolean inherited) {
    this.queue = queue;
    this.holder = holder;
    relay = queue.relay;
    reports = new Reports(this, relay, outbox);
    credit = new Credit(relay, outbox);
    hasUnknownJobs = inherited;
    startRound();
  }

  private void startRound() {
    endRound();
    confirm();
  }

  private void endRound() {
    queue.interrupted(this);
    round = relay.nextRound();
    sent = 0;
    received = 0;
    credit.revoke();
    outbox.clear();
  }

  private void confirm() {
    phase = Phase.CONFIRMING;
    long started = round;
    relay.leader.afterCommit(() -> {
      if (round == started) {
        phase = Phase.OPENING;
        heard();
        sendOpen();
      }
    });
  }

  private void sendOpen() {
    send(new RelayMessage.Open(relay.leader.shard(), queue.name, holder.epoch(), round));
  }

  void receive(RelayMessage.ToRelay message) {
    switch (message) {
      case Opened opened when opened.round() == round && phase == Phase.OPENING ->
          reconcile(opened);
      case Reopen reopen when reopen.round() == round -> startRound();
      case Reopen reopen when reopen.putsOff(round) -> putOff();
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

  private void putOff() {
    if (phase == Phase.OPEN && jobs > 0) {
      // Only the answer to an opening shows that the dispatcher has none of them.
      startRound();
    } else if (phase == Phase.OPEN || phase == Phase.OPENING) {
      if (phase == Phase.OPEN) {
        endRound();
      }
      phase = Phase.PUT_OFF;
      long wait = RelayMessage.HEARTBEAT_MILLIS;
      asksAgainAtMillis = now() + relay.platform.random().nextLong(wait / 2, wait * 3 / 2);
      holdsNothing();
    }
  }

  private void holdsNothing() {
    takeBackAll(new LongHashSet());
    hasUnknownJobs = false;
    referrals.disownAll();
  }

  private void reconcile(Opened opened) {
    LOG.debug(
        "shard {} opened a round with node {}, which holds {} jobs",
        relay.leader.shard(),
        holder.node(),
        opened.held().size());
    phase = Phase.OPEN;
    heard();
    openedAtMillis = now();
    LongHashSet kept = new LongHashSet();
    for (RelayMessage.Held held : opened.held()) {
      if (relay.adopt(this, held)) {
        kept.add(held.sequence());
      } else {
        outbox.dropped.addLong(held.sequence());
      }
    }
    takeBackAll(kept);
    hasUnknownJobs = false;
    relay.wantsFlush(this);
    referrals.forEach(this::sendReferral);
  }

  void refer(Outcome outcome, Consumer<Outcome.Status> done) {
    long id = referrals.add(outcome, done, now());
    if (phase == Phase.OPEN) {
      sendReferral(id, outcome);
    }
  }

  /** It is no heartbeat, so it does not go through {@link #send}. */
  private void sendReferral(long id, Outcome outcome) {
    var referral = new RelayMessage.Referral(relay.leader.shard(), queue.name, round, id, outcome);
    relay.platform.network().send(holder.node(), referral);
  }

  private void takeBackAll(LongHashSet except) {
    if (jobs == except.size()) {
      return;
    }
    for (long sequence : relay.select(out -> out.session.equals(this))) {
      if (!except.contains(sequence)) {
        relay.takeBack(this, sequence, false);
      }
    }
  }

  private void accept(Demand demand) {
    received++;
    heard();
    credit.grant(demand.creditBytes());
    demand.pulls().forEach(pull -> queue.setHeld(this, pull.type(), false));
    demand.holds().forEach(type -> queue.setHeld(this, type, true));
    for (long sequence : demand.returned()) {
      relay.takeBack(this, sequence, false);
    }
    reports.settle(demand.reports());
    demand.pulls().forEach(pull -> Puller.serve(queue.lane(pull.type()), pull, this));
  }

  @Nullable Dispatched held(long sequence) {
    Dispatched out = relay.dispatched.get(sequence);
    return out != null && out.session.equals(this) ? out : null;
  }

  /** Whether a job that was chosen for this session is still to be sent as it was. */
  @SuppressWarnings("ReferenceEquality")
  boolean holdsUnchanged(JobRef job) {
    Dispatched out = held(job.sequence());
    return out != null && out.job == job;
  }

  boolean tryPush(JobRef ref, Job job) {
    int bytes = job.weightBytes();
    if (!credit.hasRoomFor(bytes)) {
      return false;
    }
    Dispatched out = relay.dispatch(this, ref.sequence(), ref.name().type(), ref);
    credit.spend(out, new RelayMessage.Relayed(ref.key(), 0, 0, ref.atMillis(), job), bytes);
    relay.wantsFlush(this);
    return true;
  }

  void pulled(RelayMessage.Pulled pulled) {
    outbox.pulled.add(pulled);
    relay.wantsFlush(this);
  }

  void waiting(RelayMessage.Waiting waiting) {
    outbox.waiting.add(waiting);
    relay.wantsFlush(this);
  }

  void gone(long sequence, boolean tellDispatcher) {
    jobs--;
    busy = true;
    if (tellDispatcher && phase == Phase.OPEN) {
      credit.refund(outbox.drop(sequence));
      relay.wantsFlush(this);
    }
  }

  /** A recall lasts for its round, so a new round follows, whose opening shows what is left. */
  void recall() {
    if (phase == Phase.OPEN) {
      outbox.recall = true;
      flush();
      startRound();
    }
  }

  void flush() {
    while (phase == Phase.OPEN && !outbox.isEmpty()) {
      sendFeed();
    }
  }

  private void sendFeed() {
    send(outbox.take(relay.leader.shard(), queue.name, round, ++sent));
  }

  /** Returns false if the dispatcher has been silent for too long. */
  boolean tick() {
    long now = now();
    referrals.giveUpOverdue(now);
    if (phase == Phase.PUT_OFF && now >= asksAgainAtMillis && queue.needsDispatcher()) {
      confirm();
    }
    if (phase == Phase.CONFIRMING || phase == Phase.PUT_OFF) {
      heard();
    }
    if (now - sentAtMillis >= RelayMessage.HEARTBEAT_MILLIS) {
      if (phase == Phase.OPEN) {
        sendFeed();
      } else if (phase == Phase.OPENING) {
        sendOpen();
      }
    }
    long silentMillis = relay.patience.nowMillis() - heardAtMillis;
    return !relay.patience.hasRunOut(
        holder.node(),
        silentMillis,
        jobs > 0 || hasUnknownJobs,
        phase == Phase.OPENING,
        relay.leader.succeeds(holder.node()));
  }

  private void heard() {
    heardAtMillis = relay.patience.nowMillis();
  }

  void close() {
    if (phase == Phase.OPEN && jobs == 0) {
      flush();
      send(new RelayMessage.Close(relay.leader.shard(), queue.name, round));
    }
    phase = Phase.CLOSED;
    round = -1;
    holdsNothing();
  }

  /** Whether it has had a job since the last call. */
  boolean wasBusy() {
    boolean was = busy || jobs > 0;
    busy = false;
    return was;
  }

  boolean isOpen() {
    return phase == Phase.OPEN;
  }

  /** Whether its dispatcher is known to hold nothing. */
  boolean isEmpty() {
    return jobs == 0 && (phase == Phase.OPEN || phase == Phase.PUT_OFF);
  }

  boolean hasUnknownJobs() {
    return hasUnknownJobs;
  }

  long round() {
    return round;
  }

  private void send(RelayMessage message) {
    sentAtMillis = now();
    relay.platform.network().send(holder.node(), message);
  }

  private long now() {
    return relay.platform.clock().monotonicMillis();
  }
}
