package io.tidewater.dispatch;

import io.tidewater.dispatch.Memory.Use;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyInForce;
import io.tidewater.protocol.Topology;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates queues, types and pools as they are named, pays for them, and forgets the idle. */
final class Catalog {
  /** A type's run time is worth keeping across the gaps between its jobs. */
  private static final long TYPE_LINGER = 120 * Nanos.SECOND;

  /** Bridges the gap between one poll and the next. */
  private static final long POOL_LINGER = 5 * Nanos.SECOND;

  /** It looks at every type, and one feed may name thousands. */
  private static final long MAKE_WAY_EVERY = 10 * Nanos.MILLI;

  private static final int TYPE_BYTES = 320 + Claim.BYTES;

  /** Nothing runs until the policies are known. */
  private static final PolicyInForce UNKNOWN_POLICY =
      PolicyInForce.of(new Policy(null, null, null, null, null, null, null, true, null));

  private final Memory memory;
  private final Map<String, JobQueue> queues = new LinkedHashMap<>();
  private @Nullable Topology topology;
  private long claimsMade;
  private long madeWayAt = Nanos.NEVER;

  Catalog(Memory memory) {
    this.memory = memory;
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
    if (queue == null && tryRecord(JobQueue.BYTES)) {
      queue = new JobQueue(name);
      queue.peers = topology == null ? Peers.UNKNOWN : Peers.of(topology, name);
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
    int moreBytes = bytes - (type == null ? 0 : type.recordBytes);
    if (served && moreBytes > memory.typeRoomBytes()) {
      makeWay(type, now);
    }
    // In a wide queue, only a type that is noted here can call a worker from another dispatcher.
    boolean callsWorkers = queue.peers.wide() && !policy.paused();
    boolean fits =
        (served || callsWorkers) ? moreBytes <= memory.typeRoomBytes() : !memory.isShortOfRecords();
    if (!fits || !memory.tryTake(Use.RECORDS, moreBytes)) {
      session.missedTypes = true;
      session.missedWork |= served;
      return null;
    }
    if (type == null) {
      type = new JobType(queue, name, policy);
      applyLimits(type);
      queue.types.put(name, type);
      for (Pool pool : queue.pools.values()) {
        link(type, pool);
      }
    }
    type.recordBytes = bytes;
    return type;
  }

  /** Forgets the types that have nothing to run, for the sake of work that has come. */
  void makeWay(@Nullable JobType kept, long now) {
    if (now - madeWayAt < MAKE_WAY_EVERY) {
      return;
    }
    madeWayAt = now;
    for (JobQueue queue : queues.values()) {
      boolean missed = false;
      for (JobType type : List.copyOf(queue.types.values())) {
        if (!type.isServed() && !type.backlog.isEmpty()) {
          type.backlog.forgetAll();
          missed = true;
        }
        if (type.isIdle() && !type.equals(kept)) {
          forget(type);
        }
      }
      for (Session session : queue.sessions.values()) {
        session.missedTypes |= missed;
      }
    }
  }

  /** Null if memory is short. */
  @Nullable Pool addPool(JobQueue queue, Pool.Key key) {
    if (!tryRecord(key.bytes())) {
      return null;
    }
    var pool = new Pool(queue, key);
    queue.pools.put(key, pool);
    queue.types.values().forEach(type -> link(type, pool));
    queue.lookAgainForMissedTypes();
    return pool;
  }

  boolean tryRecord(long bytes) {
    return bytes <= memory.recordRoomBytes() && memory.tryTake(Use.RECORDS, bytes);
  }

  /** Calls {@code changed} for each type whose policy or limits change. */
  void topologyChanged(Topology next, Consumer<JobType> changed) {
    boolean samePolicies =
        topology != null && topology.map().policies().equals(next.map().policies());
    topology = next;
    for (JobQueue queue : queues.values()) {
      boolean wasWide = queue.peers.wide();
      queue.peers = Peers.of(next, queue.name);
      if (samePolicies && wasWide == queue.peers.wide()) {
        continue;
      }
      queue.lookAgainForMissedTypes();
      for (JobType type : queue.types.values()) {
        PolicyInForce policy = policyOf(queue.name, type.name);
        if (type.isLimited() || !policy.equals(type.policy)) {
          type.policy = policy;
          applyLimits(type);
          changed.accept(type);
        }
      }
    }
  }

  /** Calls {@code changed} for each type that loses a pool. */
  void forgetIdle(long now, Consumer<JobType> changed) {
    for (JobQueue queue : List.copyOf(queues.values())) {
      for (Pool pool : List.copyOf(queue.pools.values())) {
        if (pool.isUnused() && now - pool.usedAt > POOL_LINGER) {
          forget(pool, changed);
        }
      }
      long linger = memory.isShortOfRecords() ? 0 : TYPE_LINGER;
      List<JobType> idle = new ArrayList<>();
      for (JobType type : queue.types.values()) {
        if (type.isIdle() && (type.claims.isEmpty() || now - type.activeAt > linger)) {
          idle.add(type);
        }
      }
      idle.forEach(this::forget);
      if (queue.isUnused()) {
        queues.remove(queue.name);
        memory.free(Use.RECORDS, JobQueue.BYTES);
      }
    }
  }

  private void forget(Pool pool, Consumer<JobType> changed) {
    pool.queue.pools.remove(pool.key);
    memory.free(Use.RECORDS, pool.key.bytes());
    for (JobType type : pool.queue.types.values()) {
      if (pool.handles(type.name)) {
        type.claims.forEach(claim -> claim.pool.lanes.remove(claim));
        type.claims.removeIf(claim -> claim.pool == pool);
        changed.accept(type);
      }
    }
  }

  private void forget(JobType type) {
    type.claims.forEach(claim -> claim.pool.lanes.remove(claim));
    type.queue.types.remove(type.name);
    type.queue.sharedLimits.remove(type);
    memory.free(Use.RECORDS, type.recordBytes);
  }

  private void link(JobType type, Pool pool) {
    if (pool.handles(type.name)) {
      type.claims.add(new Claim(type, pool, claimsMade++));
    }
  }

  PolicyInForce policyOf(String queue, String type) {
    return topology == null ? UNKNOWN_POLICY : topology.policyOf(queue, type);
  }

  private static void applyLimits(JobType type) {
    boolean shared = type.isLimited() && type.queue.peers.wide();
    type.throttle.limit(type.policy, shared);
    if (shared) {
      type.queue.sharedLimits.add(type);
    } else {
      type.queue.sharedLimits.remove(type);
    }
  }
}
