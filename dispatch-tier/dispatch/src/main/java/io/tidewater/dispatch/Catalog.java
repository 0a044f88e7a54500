package io.tidewater.dispatch;

import io.tidewater.dispatch.Memory.Use;
import io.tidewater.dispatch.limits.Limiter;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyInForce;
import io.tidewater.protocol.Topology;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Creates queues, types and pools as they are named, pays for them, and forgets the idle. */
final class Catalog {
  /** A type's run time is worth keeping across the gaps between its jobs. */
  private static final long TYPE_LINGER = 120 * Nanos.SECOND;

  /** Bridges the gap between one poll and the next. */
  private static final long POOL_LINGER = 5 * Nanos.SECOND;

  /** Tidying looks at every type, and one feed may name thousands. */
  private static final long TIDY_EVERY = 10 * Nanos.MILLI;

  private static final int TYPE_BYTES = 384 + Claim.BYTES;

  /** Nothing runs until the policies are known. */
  private static final PolicyInForce UNKNOWN_POLICY =
      PolicyInForce.of(new Policy(null, null, null, null, null, null, null, true, null));

  /** A shard names its waiting types again about this often, while any goes unnoted. */
  private static final long TYPE_TURN = 2 * Nanos.SECOND;

  private final Memory memory;
  private final Records records;
  private final Limiter limiter;
  private final Agenda agenda;
  private final Rota<JobType> rota;
  private final ObjLongConsumer<JobType> changed;
  private final Map<String, JobQueue> queues = new LinkedHashMap<>();
  private @Nullable Topology topology;
  private long claimsMade;
  private long tidiesAt;

  /** Calls {@code changed} for a type whose policy, limits or pools change, or that must leave. */
  Catalog(
      Memory memory,
      Records records,
      Limiter limiter,
      Agenda agenda,
      ObjLongConsumer<JobType> changed) {
    this.memory = memory;
    this.records = records;
    this.limiter = limiter;
    this.agenda = agenda;
    this.changed = changed;
    rota = records.newRota(Use.TYPES, TYPE_TURN, new TypeTurns());
  }

  Collection<JobQueue> queues() {
    return queues.values();
  }

  @Nullable JobQueue find(String queue) {
    return queues.get(queue);
  }

  void forEachType(Consumer<JobType> action) {
    queues.values().forEach(queue -> queue.types.values().forEach(action));
  }

  /** Null if memory is short. */
  @Nullable JobQueue queue(String name) {
    JobQueue queue = queues.get(name);
    if (queue == null && memory.tryRecord(Use.WORKERS, JobQueue.BYTES)) {
      queue = new JobQueue(name);
      queue.peers = peersOf(name);
      queues.put(name, queue);
    }
    return queue;
  }

  /** Null if memory is short, in which case the session will have to be told again. */
  @Nullable JobType type(Session session, String name, long now) {
    JobQueue queue = session.queue;
    JobType type = queue.types.get(name);
    int bytes = TYPE_BYTES + 2 * name.length() + session.index / 64 * 16;
    if (type != null && bytes <= type.recordBytes) {
      return type;
    }
    PolicyInForce policy = policyOf(queue.name, name);
    boolean served = !policy.paused() && queue.isHandled(name);
    // In a wide queue, only a type that is noted here can call a worker from another dispatcher.
    boolean callsWorkers = queue.peers.wide() && !policy.paused();
    boolean fits =
        (served || callsWorkers)
            ? records.makeRoom(rota, bytes, now)
            : !memory.isShortOfRecords() && rota.fits(bytes);
    type = queue.types.get(name);
    if (!fits || !memory.tryRecord(Use.TYPES, bytes - (type == null ? 0 : type.recordBytes))) {
      session.missedTypes = true;
      session.missedWork |= served;
      return null;
    }
    type = type == null ? add(queue, name, now) : type;
    type.recordBytes = bytes;
    return type;
  }

  /** For what is worth knowing only while there is room to spare. */
  @Nullable JobType spareType(JobQueue queue, String name, long now) {
    JobType type = queue.types.get(name);
    int bytes = TYPE_BYTES + 2 * name.length();
    if (type == null && !memory.isShortOfRecords() && memory.tryRecord(Use.TYPES, bytes)) {
      type = add(queue, name, now);
      type.recordBytes = bytes;
      type.activeAt = now;
    }
    return type;
  }

  private JobType add(JobQueue queue, String name, long now) {
    var type = new JobType(queue, name, policyOf(queue.name, name), agenda, now);
    rota.add(type);
    limiter.bind(type.throttle, queue.name, name);
    queue.types.put(name, type);
    for (Pool pool : queue.pools.values()) {
      link(type, pool);
    }
    return type;
  }

  /** Null if memory is short. */
  @Nullable Pool addPool(JobQueue queue, Pool.Key key) {
    if (!memory.tryRecord(Use.WORKERS, key.bytes())) {
      return null;
    }
    var pool = new Pool(queue, key);
    queue.pools.put(key, pool);
    queue.types.values().forEach(type -> link(type, pool));
    queue.lookAgainForMissedTypes();
    return pool;
  }

  void topologyChanged(Topology next, long now) {
    boolean samePolicies =
        topology != null
            && topology.map().policies().equals(next.map().policies())
            && topology.map().defined().limits().equals(next.map().defined().limits());
    topology = next;
    limiter.topologyChanged(next);
    for (JobQueue queue : queues.values()) {
      boolean wasWide = queue.peers.wide();
      queue.peers = Peers.of(next, queue.name);
      if (samePolicies && wasWide == queue.peers.wide()) {
        continue;
      }
      queue.lookAgainForMissedTypes();
      for (JobType type : queue.types.values()) {
        PolicyInForce policy = policyOf(queue.name, type.name);
        if (policy.limit() != null || !policy.equals(type.policy)) {
          type.policy = policy;
          limiter.bind(type.throttle, queue.name, type.name);
          changed.accept(type, now);
        }
      }
    }
  }

  void forgetIdle(long now) {
    for (JobQueue queue : List.copyOf(queues.values())) {
      for (Pool pool : List.copyOf(queue.pools.values())) {
        if (pool.isUnused() && now - pool.usedAt > POOL_LINGER) {
          forget(pool, now);
        }
      }
      long linger = memory.isShortOfRecords() ? 0 : TYPE_LINGER;
      List<JobType> idle = new ArrayList<>();
      for (JobType type : queue.types.values()) {
        if (type.isIdle(now) && (type.claims.isEmpty() || now - type.activeAt > linger)) {
          idle.add(type);
        }
      }
      idle.forEach(this::forget);
      forgetIfUnused(queue);
    }
  }

  void forgetIfUnused(JobQueue queue) {
    if (queue.isUnused() && queues.remove(queue.name, queue)) {
      memory.free(Use.WORKERS, JobQueue.BYTES);
    }
  }

  /** Without lingering, as its room is needed. */
  void forgetIfUnused(Pool pool, long now) {
    if (pool.isUnused()) {
      forget(pool, now);
      forgetIfUnused(pool.queue);
    }
  }

  private void forget(Pool pool, long now) {
    pool.queue.pools.remove(pool.key);
    memory.free(Use.WORKERS, pool.key.bytes());
    for (JobType type : pool.queue.types.values()) {
      if (pool.handles(type.name)) {
        type.claims.forEach(claim -> claim.pool.lanes.remove(claim));
        type.claims.removeIf(claim -> claim.pool == pool);
        changed.accept(type, now);
      }
    }
  }

  private void forget(JobType type) {
    type.claims.forEach(claim -> claim.pool.lanes.remove(claim));
    type.queue.types.remove(type.name);
    limiter.unbind(type.throttle);
    rota.remove(type);
    memory.free(Use.TYPES, type.recordBytes);
  }

  private void link(JobType type, Pool pool) {
    if (pool.handles(type.name)) {
      type.claims.add(new Claim(type, pool, claimsMade++));
    }
  }

  Peers peersOf(String queue) {
    return topology == null ? Peers.UNKNOWN : Peers.of(topology, queue);
  }

  PolicyInForce policyOf(String queue, String type) {
    return topology == null ? UNKNOWN_POLICY : topology.policyOf(queue, type);
  }

  private final class TypeTurns implements Rota.Rules<JobType> {
    /** Forgets the types that have nothing to run, and can call no worker. */
    @Override
    public void tidy(long now) {
      if (now < tidiesAt) {
        return;
      }
      List<JobType> all = new ArrayList<>();
      forEachType(all::add);
      tidiesAt = now + TIDY_EVERY * (1 + all.size() / 4_096);
      for (JobType type : all) {
        boolean callsWorkers = type.queue.peers.wide() && !type.policy.paused();
        boolean useless = !type.isServed() && !(callsWorkers && !hasHadTurn(type, now));
        if (type.isIdle(now) || (useless && !type.isPinned(now))) {
          evict(type, now);
        }
      }
    }

    @Override
    public boolean hasHadTurn(JobType type, long now) {
      return now - type.admittedAt >= TYPE_TURN;
    }

    @Override
    public boolean isPinned(JobType type, long now) {
      return type.isPinned(now);
    }

    @Override
    public void leavingChanged(JobType type, long now) {
      changed.accept(type, now);
    }

    @Override
    public void evict(JobType type, long now) {
      if (!type.isIdle(now)) {
        boolean hasWork = !type.claims.isEmpty() && !type.policy.paused();
        for (Session session : type.queue.sessions.values()) {
          session.missedTypes = true;
          session.missedWork |= hasWork;
        }
        type.leaving = true;
        changed.accept(type, now);
        type.backlog.forgetAll();
      }
      forget(type);
      forgetIfUnused(type.queue);
    }
  }
}
