package io.tidewater.dispatch;

import io.tidewater.dispatch.buffer.Expiries;
import io.tidewater.dispatch.buffer.Prefetcher;
import io.tidewater.dispatch.catalog.Catalog;
import io.tidewater.dispatch.catalog.Listings;
import io.tidewater.dispatch.feed.Intake;
import io.tidewater.dispatch.feed.Sessions;
import io.tidewater.dispatch.lease.EarlierLeases;
import io.tidewater.dispatch.lease.Inheritance;
import io.tidewater.dispatch.lease.Inquests;
import io.tidewater.dispatch.lease.Leases;
import io.tidewater.dispatch.lease.Outbox;
import io.tidewater.dispatch.lease.Strays;
import io.tidewater.dispatch.limits.Limiter;
import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.peers.Lender;
import io.tidewater.dispatch.peers.Restarts;
import io.tidewater.dispatch.peers.SharedFindings;
import io.tidewater.dispatch.peers.Shortages;
import io.tidewater.dispatch.policy.Lag;
import io.tidewater.dispatch.state.Agenda;
import io.tidewater.dispatch.state.Claim;
import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Pollers;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.dispatch.state.Recount;
import io.tidewater.dispatch.state.SessionTable;
import io.tidewater.dispatch.worker.Takers;
import io.tidewater.dispatch.worker.Workers;
import io.tidewater.platform.Census;
import io.tidewater.platform.Component;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.QueueLoad;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.DispatchMessage;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * One node's dispatcher. It takes sessions from any shard's relay and requests from any worker, and
 * stays within its memory. Everything that it holds is also in the log, so it may forget anything.
 * It starts no job before it has been given a topology.
 */
public final class Dispatcher implements Component {
  /** So many shards make a queue count as busy, with as many jobs a second. */
  private static final int CROWD = 128;

  private final int self;
  private final Clock clock;
  private final long origin;
  private final Memory memory;
  private final Lag lag = new Lag();
  private final Agenda agenda = new Agenda();
  private final Listings listings;
  private final Catalog catalog;
  private final Prefetcher prefetcher;
  private final SharedFindings findings;
  private final Expiries expiries;
  private final Leases leases;
  private final Inquests inquests;
  private final Inheritance inheritance;
  private final EarlierLeases earlierLeases;
  private final Outbox outbox;
  private final Scheduler scheduler;
  private final Intake intake;
  private final Sessions sessions;
  private final Takers takers;
  private final Workers workers;
  private final Lender lender;
  private final Shortages shortages;
  private final Restarts restarts;
  private final Limiter limiter;
  private long tidiedAt;
  private boolean woundUp;

  /** The memory should be at least four times the largest job. */
  public Dispatcher(Platform platform, long memoryBytesMax) {
    self = platform.self();
    clock = platform.clock();
    origin = clock.monotonicNanos();
    memory = new Memory(memoryBytesMax);
    var table = new SessionTable();
    limiter = new Limiter(platform.network(), platform.random());
    catalog = new Catalog(memory, table, limiter, agenda, lag, this::typeChanged);
    listings = catalog.listings();
    prefetcher = new Prefetcher(clock, memory, catalog);
    expiries = new Expiries(prefetcher);
    var strays = new Strays(memory, agenda);
    long firstLeaseId = platform.random().nextLong(1L << 62);
    findings = new SharedFindings(self, platform.network(), catalog, agenda);
    var pollers = new Pollers();
    inquests = new Inquests(self, platform.network(), pollers);
    leases = new Leases(platform.self(), clock, firstLeaseId, memory, agenda, strays, inquests);
    earlierLeases = new EarlierLeases(leases, limiter);
    outbox = new Outbox(memory, agenda);
    scheduler = new Scheduler(agenda, leases, outbox, prefetcher);
    intake = new Intake(clock, memory, table, catalog, agenda, leases, prefetcher, expiries);
    inheritance = new Inheritance(memory, catalog);
    sessions =
        new Sessions(platform.network(), memory, table, prefetcher, intake, leases, inheritance);
    takers =
        new Takers(self, platform.random(), memory, catalog, agenda, strays, pollers, prefetcher);
    workers = new Workers(takers, catalog, agenda, leases, strays, inheritance, clock);
    lender = new Lender(self, catalog, takers);
    shortages = new Shortages(self, platform.network(), platform.random(), catalog, lender);
    restarts = new Restarts(self, platform.network(), catalog);
  }

  public void topologyChanged(Topology topology) {
    leases.topologyChanged(topology, now());
    outbox.mapChanged(topology.map());
    scheduler.mapChanged(topology.map());
    inquests.mapChanged(topology.map(), now());
    lender.topologyChanged(topology, now());
    catalog.topologyChanged(topology, now());
    earlierLeases.topologyChanged(topology, now());
    sessions.topologyChanged(topology);
  }

  public void receive(int from, RelayMessage.ToDispatcher message) {
    sessions.receive(from, message, now());
  }

  public void receive(int from, DispatchMessage message) {
    switch (message) {
      case DispatchMessage.Findings news -> findings.receive(news, now());
      case DispatchMessage.BriefingWanted wish -> findings.receive(from, wish, now());
      case DispatchMessage.Briefing briefing -> findings.receive(briefing, now());
      case DispatchMessage.Restarted restarted -> restarts.receive(from, restarted);
      case DispatchMessage.Shortage shortage -> {
        shortages.receive(shortage, now());
        findings.askForBriefing(shortage, now());
      }
      case DispatchMessage.PollersLost question -> inquests.receive(from, question, now());
      case DispatchMessage.LossesJudged answer -> inquests.receive(from, answer);
    }
  }

  public void receive(int from, LimitMessage.PermitsGranted granted) {
    limiter.receive(from, granted, now());
  }

  public void receive(Link worker, WorkerRequest request) {
    workers.serve(worker, request, now());
  }

  /**
   * A new poll or subscription gets no job until the gate has run its admission, before a flush.
   * All else that its worker says is served meanwhile.
   */
  public void admitTakersBy(Executor gate) {
    takers.admitBy(gate);
  }

  /** While its node reaches no shard, it can neither find a queue empty nor confirm an outcome. */
  public void setCutOff(boolean cutOff) {
    takers.setCutOff(cutOff);
    sessions.setCutOff(cutOff);
  }

  /** Nor can it while its node misses some shard. That changes no answer to a probe. */
  public void setIsolated(boolean isolated) {
    takers.setIsolated(isolated);
  }

  /** Ends the connection's subscriptions and polls. Its leases run on. */
  public void closed(Link worker) {
    takers.closed(worker, now());
  }

  @Override
  public void tick() {
    long now = now();
    sessions.tick(now);
    leases.tick(now);
    earlierLeases.tick();
    workers.tick(now);
    catalog.tick(now);
    listings.tick();
    scheduler.tick();
    prefetcher.tick(now);
    lender.tick(now);
    shortages.tick(now);
    findings.tick(now);
    restarts.tick(now);
    limiter.tick(now);
    outbox.closeStuckLinks(now);
    if (now - tidiedAt >= Nanos.SECOND) {
      for (JobQueue queue : catalog.queues()) {
        queue.measureStarts(now - tidiedAt);
      }
      tidiedAt = now;
      sessions.trim();
      leases.trim();
      expiries.forgetIdle();
      catalog.forgetIdle(now);
      inheritance.reviewSoon();
    }
  }

  @Override
  public void flush() {
    long now = now();
    sessions.enforceStartLeases(now);
    intake.sweepLapsed(now);
    expiries.giveBackOverdue(clock, now);
    inheritance.flush(now);
    if (!woundUp) {
      scheduler.run(now);
    }
    outbox.send(poll -> takers.end(poll, now), now, (origin + now) / Nanos.MILLI);
    intake.limitFresh(now);
    prefetcher.pull(now);
    listings.flush(now);
    sessions.flush(now);
    limiter.flush(now);
  }

  @Override
  public boolean isAtRest() {
    return sessions.areIdle() && listings.isEmpty() && limiter.isAtRest();
  }

  /**
   * Counts every slot and byte afresh, and throws if a running total differs. It visits everything,
   * so it is for tests and the simulator, between a flush and the next event.
   */
  public void checkAccounts() {
    var recount = new Recount();
    sessions.recount(recount);
    catalog.recount(recount);
    takers.recount(recount);
    leases.recount(recount);
    inheritance.recount(recount);
    outbox.recount(recount);
    recount.check(memory, catalog.queues());
  }

  /** Never above the bound. It includes credit and pulls that relays have yet to use. */
  public long usedBytes() {
    return memory.usedBytes();
  }

  /**
   * Whether any job here is buffered, running, or has an outcome that its shard has not confirmed.
   */
  public boolean holdsJobs() {
    // A shard that has not yet heard that this node is leaving may send a job at any moment.
    return sessions.isAnyInRound()
        || catalog.queues().stream()
            .flatMap(queue -> queue.types().values().stream())
            .anyMatch(type -> type.buffered() + type.leases() > 0 || type.firstSuspect() != null);
  }

  /**
   * From now on it starts no job, and has every lease recorded, so that they all outlast it.
   * Returns whether their shards have answered.
   */
  public boolean windUp() {
    if (!woundUp) {
      woundUp = true;
      sessions.recordLeases(now());
    }
    return !sessions.awaitAnyRecord();
  }

  /** The types that have jobs here or waiting in the log, or had some lately. */
  public List<NodeStats.DispatchType> typeStats() {
    long now = now();
    List<NodeStats.DispatchType> stats = new ArrayList<>();
    Map<JobType, Integer> recorded = new HashMap<>();
    // A shard that has lost touch does not say when such a job goes. Its leader counts it till
    // then.
    Map<JobType, Integer> unheardOf = new HashMap<>();
    leases.forEachRunning(lease -> {
      if (lease.recorded()) {
        (lease.session().isOutOfTouch(now) ? unheardOf : recorded)
            .merge(lease.type(), 1, Integer::sum);
      }
    });
    var inherited = inheritance.types();
    catalog.forEachType(type ->
        stats.add(
            TypeStats.of(
                type, recorded.get(type), unheardOf.getOrDefault(type, 0), inherited, now)));
    return TypeStats.byType(stats);
  }

  /** Has the census visit the types that are here. */
  public void enrol(Census census) {
    var inherited = inheritance.types();
    census.walk(
        catalog.queues(),
        queue ->
            census.walk(
                queue.types().values(),
                type -> {
                  if (type.equals(queue.find(type.laneName()))) {
                    census.add(TypeStats.of(type, null, 0, inherited, now()));
                  }
                }));
  }

  /** For each queue with a load here. Its rate is {@link JobQueue#loadPerSecond}. */
  public Map<String, QueueLoad> queueLoads() {
    Map<String, QueueLoad> loads = new LinkedHashMap<>();
    for (JobQueue queue : catalog.queues()) {
      // Without workers a queue has no such load, but a crowd of shards still sends heartbeats.
      long rate = Math.max(queue.loadPerSecond(), queue.fedBy().cardinality() >= CROWD ? CROWD : 0);
      boolean active = queue.peers().isActive(self);
      long slots = active ? queue.pools().values().stream().mapToLong(Pool::slots).sum() : 0;
      if (rate + slots > 0) {
        loads.put(queue.name(), new QueueLoad(rate, active ? queue.workers() : 0, slots));
      }
    }
    return loads;
  }

  /** How long half of the running jobs have lasted, in the pool that runs the most. */
  public long medianRunAgeNanos(long now) {
    return catalog.queues().stream()
        .flatMap(queue -> queue.pools().values().stream())
        .max(Comparator.comparingInt(Pool::running))
        .map(pool -> pool.controller().medianRunAge(now))
        .orElse(0L);
  }

  private void typeChanged(JobType type, long now) {
    for (Claim claim : type.claims()) {
      // A type's other records may still be waiting.
      if (!claim.takesTurns()) {
        claim.pool().controller().withdraw(claim.flow());
      }
    }
    prefetcher.reconsider(type, now);
    expiries.policyChanged(type);
    agenda.offer(type);
  }

  public NodeStats.LeaseTimes leaseTimes() {
    return leases.times();
  }

  private long now() {
    long now = clock.monotonicNanos() - origin;
    lag.isAwake(now);
    return now;
  }
}
