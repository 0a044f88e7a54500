package io.tidewater.dispatch.feed;

import io.tidewater.dispatch.buffer.Expiries;
import io.tidewater.dispatch.buffer.Prefetcher;
import io.tidewater.dispatch.catalog.Catalog;
import io.tidewater.dispatch.catalog.Listings;
import io.tidewater.dispatch.catalog.TypeEviction.Victims;
import io.tidewater.dispatch.lease.Leases;
import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.state.Agenda;
import io.tidewater.dispatch.state.BufferedJob;
import io.tidewater.dispatch.state.BufferedJob.Way;
import io.tidewater.dispatch.state.HeldJob;
import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Lane;
import io.tidewater.dispatch.state.Lease;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Session;
import io.tidewater.dispatch.state.SessionTable;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Feed;
import io.tidewater.protocol.message.RelayMessage.Listed;
import io.tidewater.protocol.message.RelayMessage.Pull;
import io.tidewater.protocol.message.RelayMessage.Pulled;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import io.tidewater.protocol.message.RelayMessage.Verdict;
import io.tidewater.protocol.message.RelayMessage.Waiting;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies what a relay feeds, and undoes it when a round ends. */
public final class Intake {
  private final Clock clock;
  private final BitSet lapsed;
  private final Memory memory;
  private final Catalog catalog;
  private final Agenda agenda;
  private final Leases leases;
  private final Prefetcher prefetcher;
  private final Expiries expiries;

  /** Fresh jobs since the last flush, and earlier ones that are to be judged again. */
  private final List<BufferedJob> fresh = new ArrayList<>();

  public Intake(
      Clock clock,
      Memory memory,
      SessionTable sessions,
      Catalog catalog,
      Agenda agenda,
      Leases leases,
      Prefetcher prefetcher,
      Expiries expiries) {
    this.clock = clock;
    lapsed = sessions.lapsed();
    this.memory = memory;
    this.catalog = catalog;
    this.agenda = agenda;
    this.leases = leases;
    this.prefetcher = prefetcher;
    this.expiries = expiries;
  }

  /** Returns false if the relay sent what was not asked for, so that the round cannot go on. */
  boolean apply(Session session, Feed feed, long now) {
    if (lapsed.get(session.index())) {
      sweepLapsed(now);
    }
    for (Verdict verdict : feed.verdicts()) {
      leases.settle(session, verdict, now);
    }
    for (long sequence : feed.dropped()) {
      forget(session.jobs().get(sequence), now);
    }
    for (Relayed relayed : feed.fresh()) {
      if (!takeFresh(session, relayed, now)) {
        return false;
      }
    }
    for (Pulled pulled : feed.pulled()) {
      if (!takePulled(session, pulled, now)) {
        return false;
      }
    }
    for (long sequence : feed.replaced()) {
      withdraw(session.jobs().get(sequence), now);
    }
    for (TypeName name : feed.emptied()) {
      JobType type = catalog.find(name);
      if (type != null) {
        type.lane(name.priority()).backlog().emptiedAt(session);
      }
    }
    for (Waiting waiting : feed.waiting()) {
      // An evicted type's jobs are named again, so without an idle worker two would swap for ever.
      boolean isUrgent =
          catalog.find(waiting.name()) == null && catalog.hasIdleWorkerFor(waiting.name());
      noteWaiting(session, waiting, isUrgent ? Victims.ANY : Victims.IDLE, now);
    }
    for (Listed page : feed.listed()) {
      Listings.PageTaker taker = victims -> takePage(session, page, victims, now);
      if (!session.recalled() && !catalog.listings().answered(session, page, taker, now)) {
        return false;
      }
    }
    if (feed.relist() && !session.recalled()) {
      catalog.relist(session);
    }
    if (feed.recall() && !session.recalled()) {
      recall(session);
      leases.recordYoung(session, now);
      leases.mayBeFedElsewhere(now);
    }
    return true;
  }

  /** Returns what is buffered, and takes no more in this round. */
  private void recall(Session session) {
    session.recall();
    bufferedOf(session).forEach(prefetcher::giveBack);
    lapse(session);
  }

  /** Follows the scheduler: fresh jobs that found no slot may be too many. */
  public void limitFresh(long now) {
    for (BufferedJob job : fresh) {
      if (job.lane().buffered() > 0 && job.session().inRound()) {
        prefetcher.limitFresh(job, now);
      }
    }
    fresh.clear();
    prefetcher.trim(now);
  }

  /** Forgets what is waiting at the shard and what was asked of it. */
  void forgetBacklog(Session session) {
    for (Pull pull : List.copyOf(session.openPulls().values())) {
      closePull(session, pull);
    }
    lapse(session);
  }

  private void lapse(Session session) {
    lapsed.set(session.index());
    catalog.listings().forget(session);
  }

  /**
   * Completes {@link #forgetBacklog}, and must precede any pull. It looks at every type, so it does
   * so once for all the sessions that a stall has ended.
   */
  public void sweepLapsed(long now) {
    if (lapsed.isEmpty()) {
      return;
    }
    for (JobQueue queue : catalog.queues()) {
      queue.fedBy().andNot(lapsed);
      for (JobType type : queue.types().values()) {
        type.lanes().forEach(lane -> lane.backlog().forget(lapsed));
        prefetcher.consider(type, now);
      }
    }
    lapsed.clear();
  }

  /** The shard sends the young ones again with the next start lease, and announces the rest. */
  void evictBuffered(Session session, long now) {
    for (BufferedJob job : bufferedOf(session)) {
      prefetcher.giveBack(job);
      prefetcher.consider(job.type(), now);
    }
  }

  /** The next round's opening will not name them, so the shard will offer them again. */
  void forgetBuffered(Session session, long now) {
    bufferedOf(session).forEach(job -> forget(job, now));
  }

  /** Likewise. */
  void forgetLongEnded(Session session, long now) {
    List.copyOf(session.reports().values()).stream()
        .filter(report -> report == report.lease().ending() && report.isTooOldToRepeat(now))
        .forEach(report -> forget(report.lease(), now));
  }

  void forgetAll(Session session, long now) {
    List.copyOf(session.jobs().values()).forEach(job -> forget(job, now));
  }

  private void forget(@Nullable HeldJob held, long now) {
    switch (held) {
      case null -> {}
      case Lease lease -> drop(lease, now);
      case BufferedJob job -> {
        prefetcher.discard(job);
        prefetcher.consider(job.type(), now);
      }
    }
  }

  /** Its shard has removed it or replaced its payload, and must learn whether it had started. */
  private void withdraw(@Nullable HeldJob held, long now) {
    switch (held) {
      case null -> {}
      case Lease lease -> leases.recordOrRelease(lease, now);
      case BufferedJob job -> {
        prefetcher.giveBack(job);
        job.lane().backlog().wantBack(job.session(), 1);
        prefetcher.consider(job.type(), now);
      }
    }
  }

  /** A hung job does not end by being cancelled, so a long one goes on counting as running. */
  private void drop(Lease lease, long now) {
    leases.drop(lease, now);
    long id = lease.token().leaseId();
    Taker holder = lease.taker().worker().strays().get(id);
    if (holder != null && now - lease.startedAt() >= Nanos.SECOND) {
      holder.openAdoptions(memory).addStray(id, lease.type(), now);
    }
  }

  private boolean takeFresh(Session session, Relayed relayed, long now) {
    int bytes = relayed.job().weightBytes();
    if (bytes > session.creditBytes()) {
      return false;
    }
    session.countCredit(-bytes);
    memory.free(Use.CREDIT, bytes);
    memory.take(Use.BUFFER, bytes);
    JobType type = catalog.type(session, catalog.laneOf(relayed.job()), Victims.ANY, now);
    BufferedJob job = buffer(session, type, relayed, bytes, Way.PUSHED, now);
    if (job != null) {
      fresh.add(job);
    }
    return true;
  }

  private boolean takePulled(Session session, Pulled pulled, long now) {
    Pull pull = session.openPulls().get(pulled.name());
    if (pull == null) {
      return false;
    }
    Lane lane = closePull(session, pull);
    JobType type = lane.type();
    long wallMillis = clock.wallMillis();
    if (pulled.hasTenants() != null) {
      lane.backlog().markTenants();
    }
    if (!session.recalled()) {
      long oldestBefore = lane.backlog().oldestDueAtMillis();
      lane.backlog().answered(session, pull, pulled, lane.buffered() == 0, wallMillis);
      reviewPushed(lane, oldestBefore);
    }
    if (type.hasPriorities()) {
      // A lower one may have waited for this answer.
      agenda.offer(type);
    }
    int bytesLeft = pull.bytesMax();
    for (Relayed relayed : pulled.jobs()) {
      int bytes = relayed.job().weightBytes();
      bytesLeft -= bytes;
      if (bytesLeft < 0) {
        return false;
      }
      memory.take(Use.BUFFER, bytes);
      Way way = pull.newestToo() != null && relayed.attempts() == 0 ? Way.AS_SCOUT : Way.PULLED;
      buffer(session, type, relayed, bytes, way, now);
    }
    prefetcher.consider(type, now);
    return true;
  }

  /** A new leader pushes the enqueues that waited for it before it has found its backlog. */
  private void reviewPushed(Lane lane, long oldestBefore) {
    long wallMillis = clock.wallMillis();
    if (lane.backlog().wouldBePassedBy(Math.min(oldestBefore, wallMillis), wallMillis)) {
      fresh.addAll(lane.pushed());
    }
  }

  private Lane closePull(Session session, Pull pull) {
    JobType type = Objects.requireNonNull(catalog.find(pull.name()));
    session.openPulls().remove(pull.name());
    type.queue().countOpenPulls(-1);
    Lane lane = type.lane(pull.name().priority());
    lane.backlog().close(pull);
    prefetcher.closed(pull);
    return lane;
  }

  /** Its bytes are already counted as buffered. Null if the job is not kept. */
  private @Nullable BufferedJob buffer(
      Session session, @Nullable JobType type, Relayed relayed, int bytes, Way way, long now) {
    long sequence = relayed.key().sequence();
    session.noteInflow(bytes);

    if (session.jobs().containsKey(sequence)) {
      memory.free(Use.BUFFER, bytes);
      return null;
    }
    if (type == null
        || !type.isServed()
        || session.recalled()
        || catalog.isMisplaced(relayed.job(), type)) {
      memory.free(Use.BUFFER, bytes);
      session.hold(catalog.laneOf(relayed.job()));
      session.giveBack(sequence);
      return null;
    }
    var job =
        new BufferedJob(
            session, type, relayed, bytes, way, now, waitsSince(type, relayed, way, now));
    session.jobs().put(sequence, job);
    type.add(job);
    type.queue().noteJob(bytes);
    expiries.buffered(job);
    type.markActive(now);
    agenda.offer(type);
    return job;
  }

  /**
   * A job's wait in the log counts only if it is part of a backlog. What a pause or a failover has
   * delayed must not make a healthy type pass for one that cannot keep up.
   */
  private long waitsSince(JobType type, Relayed relayed, Way way, long now) {
    if (way == Way.PUSHED && type.lane(relayed.job().priority()).backlog().isEmpty()) {
      return now;
    }
    long waitedMillis =
        Math.clamp(clock.wallMillis() - relayed.dueAtMillis(), 0, Integer.MAX_VALUE);
    return now - waitedMillis * Nanos.MILLI;
  }

  private Listings.Taken takePage(Session session, Listed page, Victims victims, long now) {
    Listings.Taken taken = Listings.Taken.ALL_KNOWN;
    for (Waiting waiting : page.waiting()) {
      // Limited tenants that find no room must not hold up the pages behind them.
      boolean wanted =
          waiting.name().tenant() == null
              && catalog.find(waiting.name()) == null
              && catalog.isServed(waiting.name());
      noteWaiting(session, waiting, victims, now);
      if (wanted && taken != Listings.Taken.SOME_REFUSED) {
        taken =
            catalog.find(waiting.name()) == null
                ? Listings.Taken.SOME_REFUSED
                : Listings.Taken.ADMITTED;
      }
    }
    return taken;
  }

  private void noteWaiting(Session session, Waiting waiting, Victims victims, long now) {
    JobType known = catalog.find(waiting.name());
    // Where tenants take turns the buffer is short, and a pull need not bring those jobs.
    if (known != null && waiting.returned() != null && waiting.hasTenants() == null) {
      known.lane(waiting.name().priority()).backlog().wantBack(session, waiting.returned());
    }
    // The answer to an open pull will say whether any are left.
    if (session.recalled() || session.openPulls().containsKey(waiting.name())) {
      return;
    }
    JobType type = catalog.type(session, waiting.name(), victims, now);
    if (type != null) {
      boolean old = clock.wallMillis() - waiting.oldestDueAtMillis() > RelayMessage.OLD_MILLIS;
      if (old && type.startedAt() == Nanos.NEVER) {
        type.claims().forEach(claim -> claim.pool().controller().inherited(claim.flow(), now));
      }
      Lane lane = type.lane(waiting.name().priority());
      long oldestBefore = lane.backlog().oldestDueAtMillis();
      lane.backlog().waitsAt(session, waiting);
      if (waiting.hasTenants() != null) {
        lane.backlog().markTenants();
      }
      reviewPushed(lane, oldestBefore);
      type.markActive(now);
      prefetcher.consider(type, now);
    }
  }

  private static List<BufferedJob> bufferedOf(Session session) {
    List<BufferedJob> buffered = new ArrayList<>();
    for (HeldJob held : session.jobs().values()) {
      if (held instanceof BufferedJob job) {
        buffered.add(job);
      }
    }
    return buffered;
  }
}
