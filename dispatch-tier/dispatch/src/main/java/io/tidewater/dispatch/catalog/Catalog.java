package io.tidewater.dispatch.catalog;

import io.tidewater.dispatch.catalog.TypeEviction.Victims;
import io.tidewater.dispatch.limits.Limiter;
import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.policy.Lag;
import io.tidewater.dispatch.state.Agenda;
import io.tidewater.dispatch.state.Claim;
import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Lane;
import io.tidewater.dispatch.state.Matcher;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Peers;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.dispatch.state.Recount;
import io.tidewater.dispatch.state.Session;
import io.tidewater.dispatch.state.SessionTable;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyInForce;
import io.tidewater.protocol.Records;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Creates queues, types and pools as they are named, pays for them, and forgets the idle. */
public final class Catalog {
  /** A type's run time is worth keeping across the gaps between its jobs. */
  private static final long TYPE_LINGER = 120 * Nanos.SECOND;

  /** Bridges the gap between one poll and the next. */
  private static final long POOL_LINGER = 5 * Nanos.SECOND;

  /** Each job is offered to all of its type's pools, so only the latest are kept while unused. */
  private static final int KEPT_POOLS_PER_TYPE_MAX = 32;

  /**
   * A narrow queue with no worker is noted only to explain it, and to call polls from the first.
   */
  private static final int WORKERLESS_QUEUES_MAX = 64;

  /** Among a hundred thousand, one look at all could outlast a start lease. */
  private static final int TYPES_CHECKED_AT_ONCE = 4_096;

  /** A type with no record calls no worker here, so a wide queue's are asked for again. */
  private static final long STRANDED_MAX = 10 * Nanos.SECOND;

  static final int TYPE_BYTES = 416 + Claim.BYTES;

  /** What a limited tenant's record takes beyond that, mostly for its part of the limit. */
  private static final int TENANT_BYTES = 640;

  /** Nothing runs until the policies are known. */
  private static final PolicyInForce UNKNOWN_POLICY =
      PolicyInForce.of(Policy.EMPTY.withPaused(true));

  private final Memory memory;
  private final Limiter limiter;
  private final Agenda agenda;
  private final Lag lag;
  private final SessionTable sessions;
  private final TypeEviction eviction;
  private final TypeEviction tenantEviction;
  private final Listings listings;
  private final PoolLists lists;
  private final ObjLongConsumer<JobType> changed;
  private final Map<String, JobQueue> queues = new LinkedHashMap<>();
  private final Set<Matcher> matchers = new LinkedHashSet<>();

  /** The types that {@link #forgetIdle} has yet to look at. Some may have been evicted since. */
  private final ArrayDeque<JobType> mayBeIdle = new ArrayDeque<>();

  private @Nullable Topology topology;
  private int workerlessQueues;
  private long poolsMade;
  private long strandedAskedAt;

  /** Calls {@code changed} for a type whose policy, limits or pools change, or that must leave. */
  public Catalog(
      Memory memory,
      SessionTable sessions,
      Limiter limiter,
      Agenda agenda,
      Lag lag,
      ObjLongConsumer<JobType> changed) {
    this.memory = memory;
    this.sessions = sessions;
    this.limiter = limiter;
    this.agenda = agenda;
    this.lag = lag;
    this.changed = changed;
    eviction = new TypeEviction(memory, Use.TYPES, changed, this::evict);
    tenantEviction = new TypeEviction(memory, Use.TENANTS, changed, this::evict);
    lists = new PoolLists(memory);
    listings = new Listings(memory, sessions, eviction);
  }

  public Listings listings() {
    return listings;
  }

  public Session sessionAt(int index) {
    return sessions.at(index);
  }

  public @Nullable JobType find(TypeName name) {
    JobQueue queue = queues.get(name.queue());
    return queue == null ? null : queue.find(name);
  }

  /** The lane in which the job is to wait, by this dispatcher's map. */
  public TypeName laneOf(Job job) {
    return isOfLimitedTenant(job) ? job.lane().forTenant(job.tenant()) : job.lane();
  }

  /** Whether a job may not wait in this record, as it would pass its tenant's limit there. */
  public boolean isMisplaced(Job job, JobType type) {
    return type.tenant() == null && isOfLimitedTenant(job);
  }

  public boolean hasLimitedTenants(JobQueue queue) {
    return topology != null && !topology.limitedTenants().of(queue.name()).isEmpty();
  }

  private boolean isOfLimitedTenant(Job job) {
    return topology != null && topology.limitedTenants().contains(job.queue(), job.tenant());
  }

  public boolean isServed(TypeName name) {
    JobQueue queue = queues.get(name.queue());
    return queue != null && queue.isHandled(name.type()) && !policyOf(name).paused();
  }

  public boolean hasIdleWorkerFor(TypeName name) {
    JobQueue queue = queues.get(name.queue());
    return queue != null
        && queue.pools().values().stream()
            .anyMatch(pool -> pool.hasIdleWorker() && pool.handles(name.type()));
  }

  /** The types here that the pool handles. */
  public static List<JobType> typesOf(Pool pool) {
    return pool.key().types().isEmpty()
        ? List.copyOf(pool.queue().types().values())
        : pool.key().types().stream().distinct().flatMap(pool.queue()::recordsOf).toList();
  }

  public Collection<JobQueue> queues() {
    return queues.values();
  }

  public @Nullable JobQueue find(String queue) {
    return queues.get(queue);
  }

  /** Whether jobs of the queue are being fetched, or wait only for their first permits. */
  public boolean expectsJobsSoon(JobQueue queue) {
    return queue.openPulls() > 0 || limiter.awaitsPermits(queue.name());
  }

  public void forEachType(Consumer<JobType> action) {
    queues.values().forEach(queue -> queue.types().values().forEach(action));
  }

  /** Null if memory is short. */
  public @Nullable JobQueue queue(String name) {
    JobQueue queue = queues.get(name);
    if (queue == null && memory.tryRecord(Use.WORKERS, JobQueue.BYTES)) {
      queue = new JobQueue(name, peersOf(name));
      queues.put(name, queue);
    }
    return queue;
  }

  /** Null if no record is kept. The session is then asked again when the type may run. */
  public @Nullable JobType type(Session session, TypeName name, Victims victims, long now) {
    JobQueue queue = queues.get(name.queue());
    queue = queue != null ? queue : queueWithoutWorkers(name.queue());
    if (queue == null) {
      session.missTypes();
      return null;
    }
    queue.fedBy().set(session.index());
    JobType type = queue.find(name);
    int bytes = TYPE_BYTES + 2 * name.type().length() + session.index() / 8 * 10;
    bytes += name.level() == null ? 0 : 2 * Lane.BYTES;
    bytes += name.tenant() == null ? 0 : TENANT_BYTES + 2 * name.sizeBytes();
    if (type != null && bytes <= type.recordBytes()) {
      type.markNamedAgain();
      return type;
    }
    boolean fits = makeRoom(queue, name, bytes, victims, now);
    type = queue.find(name);
    int moreBytes = bytes - (type == null ? 0 : type.recordBytes());
    boolean paid =
        fits
            ? memory.tryRecord(useOf(name), moreBytes)
            : victims == Victims.ANY && name.tenant() == null && tryBorrow(queue, name, moreBytes);
    if (!paid) {
      missed(queue, name, session);
      return null;
    }
    type = type == null ? add(queue, name) : type;
    type.paidFor(bytes);
    return type;
  }

  /**
   * Running jobs pin their types, perhaps for hours. So a type with an idle worker may take a
   * little of the jobs' room, which {@link #tick} wins back. Half of that is kept for queues that
   * have no type.
   */
  private boolean tryBorrow(JobQueue queue, TypeName name, int bytes) {
    return bytes
            <= memory.recordRoomBytes(Use.TYPES)
                + memory.limitBytes() / (queue.types().isEmpty() ? 16 : 32)
        && bytes <= memory.roomBytes()
        && isServed(name)
        && hasIdleWorkerFor(name)
        && memory.tryTake(Use.TYPES, bytes);
  }

  private @Nullable JobQueue queueWithoutWorkers(String name) {
    boolean wide = topology != null && topology.widthOf(name) > 1;
    if (!wide && (workerlessQueues >= WORKERLESS_QUEUES_MAX || memory.isShortOfRecords())) {
      return null;
    }
    workerlessQueues++;
    return queue(name);
  }

  private boolean makeRoom(JobQueue queue, TypeName lane, int bytes, Victims victims, long now) {
    boolean paused = policyOf(lane).paused();
    if (lane.tenant() != null) {
      // Tenants that could run take turns in their own room, and push out the rest.
      boolean couldRun = !paused && (queue.isHandled(lane.type()) || queue.peers().wide());
      return tenantEviction.makeRoom(bytes, couldRun ? Victims.SERVED_ONCE : Victims.IDLE, now);
    }
    if (paused || !queue.isHandled(lane.type())) {
      // In a wide queue, only a type that is noted here can call a worker from another dispatcher.
      return (queue.peers().wide() && !paused)
          ? eviction.makeRoom(bytes, Victims.IDLE, now)
          : !memory.isShortOfRecords();
    }
    return eviction.makeRoom(bytes, victims, now)
        || (victims == Victims.ANY
            && topology != null
            && topology.limitsOf(lane).isEmpty()
            && eviction.displaceLimited(bytes, now));
  }

  /** Jobs of a type that has no record wait at this session's shard. */
  private void missed(JobQueue queue, TypeName lane, Session session) {
    session.missTypes();
    String type = lane.type();
    if (!policyOf(lane).paused()) {
      if (!queue.isHandled(type)) {
        queue.missType();
      }
      if (lane.tenant() != null) {
        queue.missTenant();
        return;
      }
      for (Pool pool : queue.pools().values()) {
        if (pool.handles(type)) {
          listings.want(queue, pool, session);
        }
      }
    }
  }

  /** The session's relay has not named all of its waiting types. */
  public void relist(Session session) {
    session.missTypes();
    for (JobQueue queue : queues.values()) {
      queue.missType();
      queue.pools().values().forEach(pool -> listings.want(queue, pool, session));
    }
  }

  /** Types that were not worth a record may be now. */
  private void lookAgain(JobQueue queue, @Nullable Pool pool) {
    for (Session session : sessions.all()) {
      if (session.missedTypes() && session.inRound() && !session.recalled()) {
        listings.want(queue, pool, session);
      }
    }
  }

  /** Gives back the room that workers and sessions have come to need. */
  public void tick(long now) {
    matchers.forEach(Matcher::tick);
    forgetSomeIdleTypes(now);
    eviction.tick(now);
    tenantEviction.tick(now);
    eviction.makeRoom(0, Victims.ANY, now);
  }

  /** For what is worth knowing only while there is room to spare. */
  public @Nullable JobType spareType(JobQueue queue, String name, long now) {
    JobType type = queue.types().get(name);
    int bytes = TYPE_BYTES + 2 * name.length();
    if (type == null && !memory.isShortOfRecords() && memory.tryRecord(Use.TYPES, bytes)) {
      type = add(queue, new TypeName(queue.name(), name));
      type.paidFor(bytes);
      type.markActive(now);
    }
    return type;
  }

  private JobType add(JobQueue queue, TypeName lane) {
    var type = new JobType(queue, lane, policyOf(lane), agenda);
    evictionOf(type).add(type);
    limiter.bind(type.throttle(), lane);
    queue.add(type);
    for (Pool pool : queue.pools().values()) {
      link(type, pool);
    }
    return type;
  }

  /** Null if memory is short. */
  public @Nullable Pool addPool(JobQueue queue, Pool.Key asked) {
    Pool.Key key = lists.tryAdd(asked);
    if (key == null) {
      return null;
    }
    var pool = new Pool(queue, key, lag);
    poolsMade++;
    if (pool.isSparse() && queue.matcher() == null) {
      queue.setMatcher(new Matcher(queue, memory, agenda));
      matchers.add(queue.matcher());
    }
    queue.pools().put(key, pool);
    typesOf(pool).forEach(type -> link(type, pool));
    lookAgain(queue, pool);
    return pool;
  }

  public long poolsMade() {
    return poolsMade;
  }

  public void recount(Recount recount) {
    for (JobQueue queue : queues.values()) {
      recount.add(Use.WORKERS, JobQueue.BYTES);
      for (Pool pool : queue.pools().values()) {
        recount.add(Use.WORKERS, pool.isSparse() ? Pool.BYTES : pool.key().bytes());
      }
    }
    recount.add(Use.WORKERS, lists.sparseListBytes());
    forEachType(type -> recount.add(useOf(type.laneName()), type.recordBytes()));
    matchers.forEach(matcher -> matcher.recount(recount));
    listings.recount(recount);
  }

  public long bytesToAdd(Pool.Key key) {
    return lists.bytesToAdd(key);
  }

  public void topologyChanged(Topology next, long now) {
    boolean samePolicies =
        topology != null
            && topology.map().policies().equals(next.map().policies())
            && topology.map().defined().limits().equals(next.map().defined().limits());
    Topology last = topology;
    topology = next;
    limiter.topologyChanged(next);
    for (JobQueue queue : queues.values()) {
      Peers before = queue.peers();
      queue.changePeers(Peers.of(next, queue.name()));
      if (samePolicies && before.wide() == queue.peers().wide()) {
        continue;
      }
      queue.pools().values().forEach(pool -> lookAgain(queue, pool));
      Map<String, Policy> tenantsBefore =
          last == null ? Map.of() : last.limitedTenants().of(queue.name());
      Map<String, Policy> tenants = next.limitedTenants().of(queue.name());
      boolean limitsMoreTenants = !tenantsBefore.keySet().containsAll(tenants.keySet());
      for (JobType type : queue.types().values()) {
        PolicyInForce policy = policyOf(type.laneName());
        String tenant = type.tenant();
        boolean tenantsChanged =
            tenant == null
                ? limitsMoreTenants && type.hasJobs()
                : !Objects.equals(tenantsBefore.get(tenant), tenants.get(tenant));
        if (policy.limit() != null || !policy.equals(type.policy()) || tenantsChanged) {
          type.changePolicy(policy);
          limiter.bind(type.throttle(), type.laneName());
          changed.accept(type, now);
        }
      }
    }
  }

  public void forgetIdle(long now) {
    boolean asksForStranded = now - strandedAskedAt >= STRANDED_MAX;
    strandedAskedAt = asksForStranded ? now : strandedAskedAt;
    workerlessQueues = 0;
    boolean checksAll = mayBeIdle.isEmpty();
    for (JobQueue queue : List.copyOf(queues.values())) {
      if (queue.takeMissedTenants()) {
        queue.pools().values().forEach(pool -> lookAgain(queue, pool));
      }
      if (asksForStranded && queue.takeMissedTypes()) {
        lookAgain(queue, null);
      }
      for (Pool pool : List.copyOf(queue.pools().values())) {
        // One whose workers have all been lent to its peers must keep what it is being told.
        if (pool.isUnused()
            && now - Math.max(pool.usedAt(), queue.briefingAskedAt()) > POOL_LINGER
            && (memory.isShortOfRecords() || !knowsWhoseTurnItIs(pool))) {
          forget(pool, now);
        }
      }
      if (!queue.isWanted() && ++workerlessQueues > WORKERLESS_QUEUES_MAX) {
        evictUnpinned(queue, now);
      } else if (checksAll) {
        mayBeIdle.addAll(queue.types().values());
      }
      forgetIfUnused(queue);
    }
    forgetSomeIdleTypes(now);
    if (asksForStranded) {
      lookAgainAtForgottenQueues();
    }
  }

  private void forgetSomeIdleTypes(long now) {
    long linger = memory.isShortOfRecords() ? 0 : TYPE_LINGER;
    for (int left = TYPES_CHECKED_AT_ONCE; left > 0 && !mayBeIdle.isEmpty(); left--) {
      JobType type = mayBeIdle.remove();
      if ((now - type.activeAt() > linger || type.claims().isEmpty())
          && type.isIdle(now)
          && eviction.has(type)) {
        evict(type, now);
        forgetIfUnused(type.queue());
      }
    }
  }

  private void evictUnpinned(JobQueue queue, long now) {
    queue.types().values().stream()
        .filter(type -> !type.isPinned(now))
        .toList()
        .forEach(type -> evict(type, now));
  }

  /**
   * A wide queue's workers come only when they are asked for. One that has lost its record here,
   * with its last type, would have nobody to ask for them.
   */
  private void lookAgainAtForgottenQueues() {
    if (topology == null || sessions.all().stream().noneMatch(Session::missedTypes)) {
      return;
    }
    for (String name : topology.map().seated().keySet()) {
      JobQueue queue =
          topology.widthOf(name) > 1 && !queues.containsKey(name)
              ? queueWithoutWorkers(name)
              : null;
      if (queue != null) {
        lookAgain(queue, null);
      }
    }
  }

  /**
   * Whether it was among the last to serve a type whose jobs still wait. A new pool would begin
   * with the same types and tenants each time.
   */
  private static boolean knowsWhoseTurnItIs(Pool pool) {
    return pool.hasStartedJobs()
        && typesOf(pool).stream()
            .filter(type -> type.hasJobs() || type.hasBacklog())
            .anyMatch(type ->
                type.claims().stream()
                        .filter(claim -> claim.pool().usedAt() > pool.usedAt())
                        .limit(KEPT_POOLS_PER_TYPE_MAX)
                        .count()
                    < KEPT_POOLS_PER_TYPE_MAX);
  }

  void forgetIfUnused(JobQueue queue) {
    if (queue.isUnused() && queues.remove(queue.name(), queue)) {
      listings.forget(queue, null);
      memory.free(Use.WORKERS, JobQueue.BYTES);
    }
  }

  /** Without lingering, as a worker needs their room. Queues that are left with none go too. */
  public void forgetUnusedPools(long now) {
    for (JobQueue queue : List.copyOf(queues.values())) {
      List.copyOf(queue.pools().values()).forEach(pool -> forgetIfUnused(pool, now));
      if (!queue.isWanted()) {
        evictUnpinned(queue, now);
        forgetIfUnused(queue);
      }
    }
  }

  public void forgetIfUnused(Pool pool, long now) {
    if (pool.isUnused()) {
      forget(pool, now);
      forgetIfUnused(pool.queue());
    }
  }

  private void forget(Pool pool, long now) {
    pool.queue().pools().remove(pool.key());
    lists.remove(pool.key());
    if (pool.queue().matcher() != null) {
      pool.queue().matcher().forget(pool);
    }
    listings.forget(pool.queue(), pool);
    for (JobType type : typesOf(pool)) {
      if (type.claims().removeIf(claim -> claim.pool() == pool)) {
        if (type.claims().isEmpty() && pool.queue().matcher() != null) {
          pool.queue().pools().values().forEach(other -> link(type, other));
        }
        changed.accept(type, now);
      }
    }
    if (pool.isSparse() && pool.queue().pools().values().stream().noneMatch(Pool::isSparse)) {
      matchers.remove(pool.queue().matcher());
      pool.queue().setMatcher(null);
    }
  }

  private void evict(JobType type, long now) {
    if (!type.isIdle(now)) {
      type.setLeaving(true);
      changed.accept(type, now);
      BitSet waitsAt = new BitSet();
      type.lanes().forEach(lane -> waitsAt.or(lane.backlog().forgetAll()));
      waitsAt.andNot(sessions.lapsed());
      waitsAt.stream().forEach(index -> missed(type.queue(), type.laneName(), sessions.at(index)));
    }
    type.claims().forEach(Claim::close);
    if (type.queue().matcher() != null) {
      type.queue().matcher().forget(type);
    }
    type.queue().remove(type);
    limiter.unbind(type.throttle());
    evictionOf(type).remove(type);
    memory.free(useOf(type.laneName()), type.recordBytes());
  }

  private TypeEviction evictionOf(JobType type) {
    return type.tenant() == null ? eviction : tenantEviction;
  }

  private static Use useOf(TypeName lane) {
    return lane.tenant() == null ? Use.TYPES : Use.TENANTS;
  }

  private void link(JobType type, Pool pool) {
    if ((type.claims().isEmpty() || !pool.isSparse()) && pool.handles(type.name())) {
      type.claims().add(new Claim(type, pool));
    }
  }

  /** How many shards of average size have sent it the queue's jobs, or 1 if none has. */
  public double shardsFeeding(JobQueue queue) {
    double shards = 0;
    for (Session session : sessions.all()) {
      if (topology != null && queue.fedBy().get(session.index())) {
        ClusterMap.Shard shard = topology.shard(session.shard());
        shards +=
            shard == null
                ? 1
                : (shard.lastHash() - shard.firstHash()) / 0x1p63 * topology.shards().size();
      }
    }
    return shards == 0 ? 1 : shards;
  }

  public Peers peersOf(String queue) {
    return topology == null ? Peers.UNKNOWN : Peers.of(topology, queue);
  }

  /** A paused tenant's lane has its type's policy, but paused. */
  private PolicyInForce policyOf(TypeName lane) {
    if (topology == null) {
      return UNKNOWN_POLICY;
    }
    PolicyInForce policy = topology.policyOf(lane.queue(), lane.type());
    return topology.limitedTenants().pauses(lane)
        ? Records.with(PolicyInForce.class, policy, "paused", true)
        : policy;
  }
}
