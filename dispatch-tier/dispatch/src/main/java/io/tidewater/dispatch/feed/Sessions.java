package io.tidewater.dispatch.feed;

import io.tidewater.dispatch.buffer.Prefetcher;
import io.tidewater.dispatch.lease.Inheritance;
import io.tidewater.dispatch.lease.Leases;
import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.state.LongMaps;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Recount;
import io.tidewater.dispatch.state.Session;
import io.tidewater.dispatch.state.SessionTable;
import io.tidewater.platform.Network;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Close;
import io.tidewater.protocol.message.RelayMessage.DispatcherBeat;
import io.tidewater.protocol.message.RelayMessage.Feed;
import io.tidewater.protocol.message.RelayMessage.Held;
import io.tidewater.protocol.message.RelayMessage.Open;
import io.tidewater.protocol.message.RelayMessage.Opened;
import io.tidewater.protocol.message.RelayMessage.Referral;
import io.tidewater.protocol.message.RelayMessage.Reopen;
import io.tidewater.protocol.message.RelayMessage.Ruling;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rounds of every session: opening, numbering, heartbeats, start leases, silence and closing.
 */
public final class Sessions {
  private static final long SILENCE = RelayMessage.SILENCE_MILLIS * Nanos.MILLI;
  private static final long HEARTBEAT = RelayMessage.HEARTBEAT_MILLIS * Nanos.MILLI * 3 / 4;
  private static final long FORGET_AFTER = 30 * Nanos.SECOND;
  private static final long INQUIRE_EVERY = Nanos.SECOND;
  private static final long DIVIDE_CREDIT_EVERY = 100 * Nanos.MILLI;

  /** A round lasts at least this long before it is ended only to tidy up. */
  private static final long ROUND_MIN = 2 * Nanos.SECOND;

  private final Network network;
  private final Memory memory;
  private final SessionTable table;
  private final Prefetcher prefetcher;
  private final Intake intake;
  private final Leases leases;
  private final Inheritance inheritance;
  private final Credit credit;
  private final List<Session> speakers = new ArrayList<>();
  private Topology topology = new Topology(ClusterMap.NONE);
  private long inquiredAt = Nanos.NEVER;
  private long creditDividedAt = Nanos.NEVER;
  private boolean cutOff;

  /** Every buffered job may start until then, at least. */
  private long allStartUntil = Long.MAX_VALUE;

  public Sessions(
      Network network,
      Memory memory,
      SessionTable table,
      Prefetcher prefetcher,
      Intake intake,
      Leases leases,
      Inheritance inheritance) {
    this.network = network;
    this.memory = memory;
    this.table = table;
    this.prefetcher = prefetcher;
    this.intake = intake;
    this.leases = leases;
    this.inheritance = inheritance;
    this.credit = new Credit(memory);
  }

  /** Follows the catalog's change, as the shards take it to mean that the policies apply here. */
  public void topologyChanged(Topology next) {
    topology = next;
    table.all().forEach(session -> session.tellOfMap(next.map().version()));
  }

  public void receive(int from, RelayMessage.ToDispatcher message, long now) {
    switch (message) {
      case RelayMessage.RelayHeartbeat heartbeat ->
          heartbeat.beats().forEach(beat -> receiveInSession(from, Feed.of(beat), now));
      case RelayMessage.FromShard fromShard -> receiveInSession(from, fromShard, now);
    }
  }

  private void receiveInSession(int from, RelayMessage.FromShard message, long now) {
    Session session = table.ofShard(message.shard());
    if (session != null) {
      // If this node was paused, the message is old, and the shard may have moved on.
      checkSilence(session, now);
    }
    switch (message) {
      case Open open -> open(from, session, open, now);
      case Feed feed -> feed(from, session, feed, now);
      case Referral referral -> {
        if (session != null && session.inRound() && session.round() == referral.round()) {
          leases.rule(
              referral.outcome(),
              status ->
                  network.send(
                      from, new Ruling(referral.shard(), referral.round(), referral.id(), status)),
              now);
        }
      }
      case Close close -> {
        if (session != null && close.round() >= session.round()) {
          if (!session.jobs().isEmpty()) {
            leases.mayBeFedElsewhere(now);
          }
          // It stays a while, so that a late copy of its opening is known to be old.
          leaveRound(session, now);
          intake.forgetAll(session, now);
          session.close(close.round());
        }
      }
    }
  }

  /** Precedes the scheduler, which may then start whatever is buffered. */
  public void enforceStartLeases(long now) {
    if (now < allStartUntil) {
      return;
    }
    allStartUntil = Long.MAX_VALUE;
    for (Session session : table.all()) {
      if (session.mayStartJobs(now)) {
        allStartUntil = Math.min(allStartUntil, session.startsUntil());
      } else {
        intake.evictBuffered(session, now);
      }
    }
  }

  /** A silent shard is then not merely between leaders, so its workers need not wait for it. */
  public void setCutOff(boolean cutOff) {
    this.cutOff = cutOff;
  }

  public void tick(long now) {
    if (now - creditDividedAt >= DIVIDE_CREDIT_EVERY) {
      creditDividedAt = now;
      credit.divide(table.all());
    }
    if (now - inquiredAt >= INQUIRE_EVERY) {
      inquiredAt = now;
      table.all().forEach(session -> inquireIfOutOfTouch(session, now));
    }
    List<Session> gone = new ArrayList<>();
    Map<Integer, List<DispatcherBeat>> beatsByNode = new TreeMap<>();
    for (Session session : table.all()) {
      checkSilence(session, now);
      if (session.inRound()) {
        tend(session, beatsByNode, now);
      } else if (now - session.heardAt() > (session.closed() ? ROUND_MIN : FORGET_AFTER)) {
        gone.add(session);
      } else if (session.isOutOfTouch(now)) {
        session.reports().values().forEach(report -> report.answer(Outcome.Status.UNKNOWN));
      }
    }
    gone.forEach(session -> forget(session, now));
    if (!beatsByNode.isEmpty()) {
      sendHeartbeats(beatsByNode, now);
    }
  }

  /** Its leases may be void, and which replica leads by now is not known here. */
  private void inquireIfOutOfTouch(Session session, long now) {
    if (session.isOutOfTouch(now) && !session.jobs().isEmpty()) {
      ClusterMap.Shard shard = topology.shard(session.shard());
      var inquiry = new RelayMessage.Inquiry(session.shard(), session.round());
      for (int node : shard == null ? List.of(session.relay()) : shard.replicas()) {
        network.send(node, inquiry);
      }
    }
  }

  private void tend(Session session, Map<Integer, List<DispatcherBeat>> beatsByNode, long now) {
    boolean quiet = now - session.spokeAt() >= HEARTBEAT;
    if (now - session.openedAt() > ROUND_MIN && credit.isHoarding(session)) {
      endRound(session, now);
    } else if (credit.isLow(session) || (quiet && credit.canTopUp(session))) {
      session.speak();
    } else if (quiet && !session.isSpeaking()) {
      beatsByNode.put(session.relay(), new ArrayList<>());
    }
  }

  /** One speaks for all of a node's sessions. */
  private void sendHeartbeats(Map<Integer, List<DispatcherBeat>> beatsByNode, long now) {
    for (Session session : table.all()) {
      List<DispatcherBeat> beats = beatsByNode.get(session.relay());
      if (beats != null && session.inRound() && !session.isSpeaking()) {
        beats.add(session.nextBeat(now));
      }
    }
    beatsByNode.forEach(
        (node, beats) -> network.send(node, new RelayMessage.DispatcherHeartbeat(beats)));
  }

  /** Whether no shard has a job here or on its way, so that only heartbeats are due. */
  public boolean areIdle() {
    for (Session session : table.all()) {
      if (!session.jobs().isEmpty()
          || !session.openPulls().isEmpty()
          || session.inflowBytes() > 0) {
        return false;
      }
    }
    return true;
  }

  public boolean isAnyInRound() {
    return table.all().stream().anyMatch(session -> session.inRound());
  }

  /** Has all leases recorded that are not yet. */
  public void recordLeases(long now) {
    // This sees to those that have just turned a second old.
    leases.tick(now);
    table.all().forEach(session -> leases.recordYoung(session, now));
  }

  /** Whether a shard has yet to answer about a lease of which it has no record. */
  public boolean awaitAnyRecord() {
    return table.all().stream()
        .flatMap(session -> session.reports().values().stream())
        .anyMatch(report -> !report.lease().recorded());
  }

  public void recount(Recount recount) {
    table.all().forEach(recount::add);
  }

  public void trim() {
    for (Session session : table.all()) {
      LongMaps.trim(session.jobs());
      LongMaps.trim(session.reports());
    }
  }

  public void flush(long now) {
    for (Session session : speakers) {
      session.spoke();
      if (session.inRound()) {
        network.send(session.relay(), session.nextDemand(credit.topUp(session), now));
      }
    }
    speakers.clear();
  }

  private void open(int from, @Nullable Session known, Open open, long now) {
    if (known != null && open.round() <= known.round()) {
      if (open.round() == known.round() && known.inRound()) {
        known.takeRepeatedOpen(now);
      } else if (open.round() == known.round() && !known.closed()) {
        askForRound(from, open);
      }
      return;
    }
    Session session = known != null ? known : add(open.shard(), now);
    if (session == null) {
      return;
    }
    leaveRound(session, now);
    if (session.epoch() != open.epoch()) {
      intake.forgetAll(session, now);
    } else if (RelayMessage.termOf(open.round()) == RelayMessage.termOf(session.round())) {
      // The last round's final feed may be lost, and a leader recalls a job only once.
      intake.forgetBuffered(session, now);
    }
    intake.forgetLongEnded(session, now);
    session.startRound(from, open.epoch(), open.round(), now);
    session.wantCredit(Math.max(session.creditBytesWanted(), credit.baseBytes(table.all().size())));
    List<Held> held = new ArrayList<>(session.jobs().size());
    session
        .jobs()
        .values()
        .forEach(job -> held.add(new Held(job.key().sequence(), job.lane().name())));
    network.send(
        from,
        new Opened(
            open.shard(),
            open.round(),
            session.nextRenewal(now),
            held,
            topology.map().version(),
            leases.lastLeaseId()));
  }

  /** Null if leases fill the memory. The relay asks again, and in time turns to another node. */
  private @Nullable Session add(int shard, long now) {
    prefetcher.makeRoom(Session.BYTES, now);
    return memory.tryTake(Use.SESSIONS, Session.BYTES) ? table.add(shard, speakers) : null;
  }

  private void forget(Session session, long now) {
    intake.forgetAll(session, now);
    table.remove(session);
    memory.free(Use.SESSIONS, Session.BYTES);
  }

  private void feed(int from, @Nullable Session session, Feed feed, long now) {
    if (session != null && feed.round() < session.round()) {
      return;
    }
    if (session == null || feed.round() > session.round() || !session.inRound()) {
      askForRound(from, feed);
    } else if (feed.number() > session.feedNumber()) {
      session.takeStartLease(feed.startsUntilMillis(), now);
      allStartUntil = Math.min(allStartUntil, session.startsUntil());
      if (feed.foreign() != null) {
        inheritance.replace(session, feed.foreign());
      }
      if (!session.takeFeed(feed.number(), now) || !intake.apply(session, feed, now)) {
        endRound(session, now);
      } else if (feed.dropped().length > 0 || !feed.replaced().isEmpty()) {
        session.confirmFeeds();
      } else if (credit.isLow(session)
          || feed.waiting().size() >= RelayMessage.BACKLOGS_AT_ONCE / 2) {
        session.speak();
      }
    }
  }

  private void checkSilence(Session session, long now) {
    if (!session.closed() && now - session.heardAt() >= SILENCE) {
      leases.mayBeFedElsewhere(now);
    }
    if (session.inRound() && now - session.heardAt() >= SILENCE) {
      endRound(session, now);
    }
    if (cutOff && !session.inRound()) {
      session.loseTouch();
    }
  }

  private void endRound(Session session, long now) {
    leaveRound(session, now);
    intake.forgetBuffered(session, now);
    network.send(session.relay(), new Reopen(session.shard(), session.round()));
  }

  private void leaveRound(Session session, long now) {
    if (session.inRound()) {
      session.leaveRound();
      credit.revoke(session);
      inheritance.roundEnded(session, now);
      intake.forgetBacklog(session);
    }
  }

  private void askForRound(int relay, RelayMessage.FromShard about) {
    network.send(relay, new Reopen(about.shard(), about.round()));
  }
}
