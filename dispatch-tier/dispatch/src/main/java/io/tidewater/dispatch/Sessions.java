package io.tidewater.dispatch;

import io.tidewater.dispatch.Memory.Use;
import io.tidewater.platform.Network;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Close;
import io.tidewater.protocol.message.RelayMessage.Feed;
import io.tidewater.protocol.message.RelayMessage.Held;
import io.tidewater.protocol.message.RelayMessage.Open;
import io.tidewater.protocol.message.RelayMessage.Opened;
import io.tidewater.protocol.message.RelayMessage.Referral;
import io.tidewater.protocol.message.RelayMessage.Reopen;
import io.tidewater.protocol.message.RelayMessage.Ruling;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rounds of every session: opening, numbering, heartbeats, silence and closing. */
final class Sessions {

  private static final long SILENCE = RelayMessage.SILENCE_MILLIS * Nanos.MILLI;
  private static final long HEARTBEAT = RelayMessage.HEARTBEAT_MILLIS * Nanos.MILLI * 3 / 4;
  private static final long FORGET_AFTER = 30 * Nanos.SECOND;
  private static final long DIVIDE_CREDIT_EVERY = 100 * Nanos.MILLI;

  /** A round lasts at least this long before it is ended only to tidy up. */
  private static final long ROUND_MIN = 2 * Nanos.SECOND;

  /** Ending one that holds no job makes no job travel twice. */
  private static final long EMPTY_ROUND_MIN = 250 * Nanos.MILLI;

  /** A type that went unnoted calls no worker here, so the shard is made to name it again. */
  private static final long STRANDED_MAX = 10 * Nanos.SECOND;

  /** A relay that was put off asks again about this often. An idle session stays as long. */
  private static final long IDLE_TURN = RelayMessage.HEARTBEAT_MILLIS * Nanos.MILLI;

  private static final long BUSY_TURN = 500 * Nanos.MILLI;

  private final Network network;
  private final Records records;
  private final Rota<Session> rota;
  private final Fences fences = new Fences();
  private final Memory memory;
  private final Catalog catalog;
  private final Intake intake;
  private final Leases leases;
  private final Credit credit;
  private final Set<Session> all = new LinkedHashSet<>();
  private final List<Session> speakers = new ArrayList<>();
  private long creditDividedAt = Nanos.NEVER;

  Sessions(
      Network network,
      Memory memory,
      Records records,
      Catalog catalog,
      Intake intake,
      Leases leases) {
    this.records = records;
    rota = records.newRota(Use.SESSIONS, IDLE_TURN, new SessionTurns());
    this.network = network;
    this.memory = memory;
    this.catalog = catalog;
    this.intake = intake;
    this.leases = leases;
    this.credit = new Credit(memory);
  }

  void receive(int from, RelayMessage.ToDispatcher message, long now) {
    JobQueue queue = catalog.find(message.queue());
    Session session = queue == null ? null : queue.sessions.get(message.shard());
    if (session != null) {
      // If this node was paused, the message is old, and the shard may have moved on.
      checkSilence(session, now);
    }
    switch (message) {
      case Open open -> open(from, session, open, now);
      case Feed feed -> feed(from, session, feed, now);
      case Referral referral -> {
        if (session != null && session.inRound && session.round == referral.round()) {
          leases.rule(
              referral.outcome(),
              status ->
                  network.send(
                      from,
                      new Ruling(
                          referral.shard(),
                          referral.queue(),
                          referral.round(),
                          referral.id(),
                          status)),
              now);
        }
      }
      case Close close -> {
        if (session != null && close.round() >= session.round) {
          // It stays a while, so that a late copy of its opening is known to be old.
          leaveRound(session, now);
          intake.forgetAll(session, now);
          session.round = close.round();
          session.closed = true;
        }
      }
    }
  }

  void tick(long now) {
    if (now - creditDividedAt >= DIVIDE_CREDIT_EVERY) {
      creditDividedAt = now;
      credit.divide(all);
    }
    List<Session> gone = new ArrayList<>();
    for (Session session : all) {
      checkSilence(session, now);
      if (session.inRound) {
        tend(session, now);
      } else if (now - session.heardAt > (session.closed ? ROUND_MIN : FORGET_AFTER)) {
        gone.add(session);
      } else if (session.isOutOfTouch(now)) {
        session.reports.values().forEach(report -> report.answer(Outcome.Status.UNKNOWN));
      }
    }
    gone.forEach(session -> forget(session, now));
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  boolean isAnyInRound() {
    return all.stream().anyMatch(session -> session.inRound);
  }

  void trim(long now) {
    fences.trim(now);
    for (Session session : all) {
      LongMaps.trim(session.jobs);
      LongMaps.trim(session.reports);
    }
  }

  void flush(long now) {
    for (Session session : speakers) {
      session.spoke();
      if (session.inRound) {
        network.send(session.relay, session.nextDemand(credit.topUp(session), now));
      }
    }
    speakers.clear();
  }

  private void tend(Session session, long now) {
    boolean mayBeStranded =
        session.missedTypes && session.queue.peers.wide() && now - session.openedAt > STRANDED_MAX;
    long roundMin = session.missedWork && session.jobs.isEmpty() ? EMPTY_ROUND_MIN : ROUND_MIN;
    if (mayBeStranded
        || (now - session.openedAt > roundMin
            && (session.missedWork || credit.isHoarding(session)))) {
      endRound(session, now);
    } else if (now - session.spokeAt >= HEARTBEAT || credit.isLow(session)) {
      session.speak();
    }
  }

  private void open(int from, @Nullable Session known, Open open, long now) {
    if (known != null && open.round() <= known.round) {
      if (open.round() == known.round && !known.inRound && !known.closed) {
        askForRound(from, open, open.round());
      }
      return;
    }
    if (known == null && fences.bars(open)) {
      return;
    }
    Session session = known != null ? known : add(open, now);
    if (session == null) {
      network.send(from, Reopen.later(open.shard(), open.queue(), open.round()));
      return;
    }
    leaveRound(session, now);
    if (session.epoch != open.epoch()) {
      intake.forgetAll(session, now);
    }
    session.startRound(from, open.epoch(), open.round(), now);
    session.creditBytesWanted = Math.max(session.creditBytesWanted, credit.baseBytes(all.size()));
    List<Held> held = new ArrayList<>(session.jobs.size());
    session.jobs.values().forEach(job -> held.add(new Held(job.key.sequence(), job.type.name)));
    network.send(from, new Opened(open.shard(), open.queue(), open.round(), held));
  }

  /** Null if memory is short. */
  private @Nullable Session add(Open open, long now) {
    JobQueue known = catalog.find(open.queue());
    int bytes = Session.BYTES + (known == null ? JobQueue.BYTES : 0);
    boolean wanted = known == null ? catalog.peersOf(open.queue()).wide() : known.isWanted();
    boolean fits = wanted ? records.makeRoom(rota, bytes, now) : rota.fits(bytes);
    JobQueue queue = fits ? catalog.queue(open.queue()) : null;
    if (queue == null || !memory.tryRecord(Use.SESSIONS, Session.BYTES)) {
      return null;
    }
    Session session = queue.addSession(open.shard(), speakers, now);
    all.add(session);
    rota.add(session);
    return session;
  }

  private void forget(Session session, long now) {
    intake.forgetAll(session, now);
    all.remove(session);
    rota.remove(session);
    session.queue.removeSession(session);
    memory.free(Use.SESSIONS, Session.BYTES);
    catalog.forgetIfUnused(session.queue);
  }

  private void feed(int from, @Nullable Session session, Feed feed, long now) {
    if (session != null && feed.round() < session.round) {
      return;
    }
    if (session == null || feed.round() > session.round || !session.inRound) {
      askForRound(from, feed, feed.round());
    } else if (feed.number() > session.feedNumber) {
      session.heardAt = now;
      if (feed.number() != ++session.feedNumber || !intake.apply(session, feed, now)) {
        endRound(session, now);
      } else if (credit.isLow(session)) {
        session.speak();
      }
    }
  }

  private void checkSilence(Session session, long now) {
    if (session.inRound && now - session.heardAt >= SILENCE) {
      endRound(session, now);
    }
  }

  private void endRound(Session session, long now) {
    leaveRound(session, now);
    intake.forgetBuffered(session, now);
    network.send(session.relay, new Reopen(session.shard, session.queue.name, session.round));
  }

  private void leaveRound(Session session, long now) {
    if (session.inRound) {
      session.inRound = false;
      credit.revoke(session);
      intake.forgetBacklog(session, now);
    }
  }

  private void askForRound(int relay, RelayMessage about, long round) {
    network.send(relay, new Reopen(about.shard(), about.queue(), round));
  }

  private final class SessionTurns implements Rota.Rules<Session> {
    @Override
    public boolean hasHadTurn(Session session, long now) {
      if (session.jobs.isEmpty() && session.openPulls.isEmpty()) {
        boolean hasSpoken = session.feedNumber > 0 || !session.inRound;
        return hasSpoken && now - session.admittedAt >= IDLE_TURN;
      }
      // However slow its reads are, a turn brings some job.
      return now - BUSY_TURN >= session.servedSince;
    }

    @Override
    public boolean isPinned(Session session, long now) {
      return session.leases > 0;
    }

    @Override
    public void leavingChanged(Session session, long now) {
      if (session.inRound && session.leaving) {
        intake.recall(session);
      } else if (session.inRound) {
        endRound(session, now);
      }
    }

    @Override
    public void evict(Session session, long now) {
      leaveRound(session, now);
      forget(session, now);
      fences.raise(session, now + FORGET_AFTER);
      network.send(session.relay, Reopen.later(session.shard, session.queue.name, session.round));
    }
  }
}
