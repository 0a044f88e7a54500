package io.tidewater.relay;

import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.store.JobRef;
import io.tidewater.log.store.Status;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One shard's relay, for one term. It knows which jobs are out, and where each type's others wait.
 */
final class Relay implements ShardLeader.Listener {
  /**
   * Listing a backlog takes tens of milliseconds. The enqueues that waited for this leader go
   * first, and so do the latest jobs, which the last one may not have relayed.
   */
  private static final long SCAN_AFTER_MILLIS = 50;

  private static final int LATEST_JOBS = 2_048;

  final ShardLeader leader;
  final Platform platform;
  final Patience patience;
  final Long2ObjectHashMap<Dispatched> dispatched = new Long2ObjectHashMap<>();

  private final Supplier<Topology> topology;
  private final Runnable detach;
  private final Map<String, QueueRelay> queues = new LinkedHashMap<>();
  private final Set<Session> unflushed = new LinkedHashSet<>();
  private final LaneAlarms alarms = new LaneAlarms();
  private long scanAtMillis;
  private int rounds;
  private boolean stopped;

  Relay(
      ShardLeader leader,
      Platform platform,
      Patience patience,
      Supplier<Topology> topology,
      Runnable detach) {
    this.leader = leader;
    this.platform = platform;
    this.patience = patience;
    this.topology = topology;
    this.detach = detach;
    leader.store().holders().forEach(holders -> queue(holders.queue()).inherit(holders.holders()));
    long next = leader.store().nextSequence();
    LongStream.range(Math.max(0, next - LATEST_JOBS), next)
        .mapToObj(leader.store()::resident)
        .filter(Objects::nonNull)
        .forEach(this::waitIfFree);
    scanAtMillis = platform.clock().monotonicMillis() + SCAN_AFTER_MILLIS;
  }

  @Override
  public void rescan() {
    leader
        .store()
        .forEachColdType((name, tally) ->
            lane(name).rewind(tally.plain() > 0, tally.timed() + tally.leased() > 0));
    leader.store().forEachResident(this::waitIfFree);
  }

  @Override
  public void added(JobRef job) {
    QueueRelay queue = queue(job.name().queue());
    Job fresh =
        job.status() == null && leader.mayRelay(job) ? leader.applying(job.sequence()) : null;
    if (fresh == null || !queue.tryPush(job, fresh)) {
      queue.lane(job.name().type()).add(job);
    }
  }

  @Override
  public void changed(@Nullable JobRef before, JobRef after) {
    forget(before);
    Dispatched out = dispatched.get(after.sequence());
    if (out != null) {
      out.job = after;
    }
    waitIfFree(after);
  }

  @Override
  public void removed(long sequence, @Nullable JobRef before) {
    Dispatched out = dispatched.remove(sequence);
    if (out == null) {
      forget(before);
    } else {
      out.session.gone(sequence, !out.completing);
    }
  }

  @Override
  public void evicted(JobRef job) {
    if (job.isUnfinished() && !dispatched.containsKey(job.sequence())) {
      lane(job.name()).evict(job);
    }
  }

  @Override
  public void spillingPlain(TypeName name, long lastSequence) {
    Lane lane = existingLane(name);
    if (lane != null) {
      lane.evictPlainThrough(lastSequence);
    }
  }

  private void waitIfFree(JobRef job) {
    if (job.isUnfinished() && !dispatched.containsKey(job.sequence())) {
      lane(job.name()).add(job);
    }
  }

  private void forget(@Nullable JobRef job) {
    Lane lane = job == null ? null : existingLane(job.name());
    if (job != null && lane != null) {
      lane.remove(job);
    }
  }

  /** Records that a session has a job, or is about to. */
  Dispatched dispatch(Session session, long sequence, String type, @Nullable JobRef job) {
    Dispatched out = new Dispatched(session, type, job);
    dispatched.put(sequence, out);
    session.jobs++;
    return out;
  }

  /** Takes over a job that a dispatcher says it holds. False if it must drop it. */
  boolean adopt(Session session, RelayMessage.Held held) {
    Dispatched out = dispatched.get(held.sequence());
    if (out != null || !leader.store().contains(held.sequence())) {
      return out != null && out.session.equals(session);
    }
    JobRef resident = leader.store().resident(held.sequence());
    forget(resident);
    dispatch(session, held.sequence(), held.type(), resident);
    return true;
  }

  /** Puts a job that this session holds back among the waiting. */
  void takeBack(Session session, long sequence, boolean tellDispatcher) {
    Dispatched out = dispatched.get(sequence);
    if (out == null || !out.session.equals(session)) {
      return;
    }
    dispatched.remove(sequence);
    session.gone(sequence, tellDispatcher);
    JobRef resident = leader.store().resident(sequence);
    if (resident != null) {
      waitIfFree(resident);
    } else if (out.job != null) {
      evicted(out.job);
    } else {
      session.queue.lane(out.type).rewind(true, true);
    }
  }

  /** The numbers of the dispatched jobs that pass a test. */
  long[] select(Predicate<Dispatched> test) {
    LongArrayList found = new LongArrayList();
    dispatched.forEachLong((sequence, out) -> {
      if (test.test(out)) {
        found.addLong(sequence);
      }
    });
    return found.toLongArray();
  }

  @Override
  public boolean isDispatched(long sequence) {
    return dispatched.containsKey(sequence);
  }

  @Override
  public boolean refer(JobRef job, Outcome outcome, Consumer<Outcome.Status> done) {
    int node = outcome.lease().dispatcher();
    Dispatched out = dispatched.get(job.sequence());
    Session holder =
        out != null && out.session.holder.node() == node
            ? out.session
            : queue(job.name().queue()).inheritedFrom(node);
    if (holder != null) {
      holder.refer(outcome, done);
    }
    return holder != null;
  }

  @Override
  public void forEachOldestDue(ObjLongConsumer<TypeName> visitor) {
    long now = platform.clock().wallMillis();
    for (QueueRelay queue : queues.values()) {
      for (Lane lane : queue.lanes()) {
        long oldest = lane.oldestDueAtMillis(now);
        if (oldest > 0) {
          visitor.accept(lane.name, oldest);
        }
      }
    }
  }

  @Override
  public void recallBuffered() {
    queues.values().forEach(QueueRelay::recall);
  }

  @Override
  public boolean hasShortLeasesFrom(long hash) {
    if (queues.values().stream().anyMatch(QueueRelay::hasUnknownJobs)) {
      return true;
    }
    return select(out ->
            out.job == null || (out.job.hash() >= hash && out.job.state() != Status.State.LEASED))
            .length
        > 0;
  }

  @Override
  public void revokeFrom(long hash) {
    for (long sequence : select(out -> out.job != null && out.job.hash() >= hash)) {
      takeBack(Objects.requireNonNull(dispatched.get(sequence)).session, sequence, true);
    }
  }

  @Override
  public void stopped() {
    stopped = true;
    detach.run();
  }

  boolean hasQueues() {
    return !queues.isEmpty() || scanAtMillis != Long.MAX_VALUE;
  }

  boolean isStopped() {
    return stopped;
  }

  void receive(int from, RelayMessage.ToRelay message) {
    QueueRelay queue = queues.get(message.queue());
    if (queue != null) {
      queue.receive(from, message);
    }
  }

  void topologyChanged() {
    queues.values().forEach(QueueRelay::topologyChanged);
  }

  void tick() {
    if (platform.clock().monotonicMillis() >= scanAtMillis) {
      scanAtMillis = Long.MAX_VALUE;
      rescan();
    }
    alarms.ring(platform.clock().wallMillis());
    queues.values().removeIf(queue -> !queue.tick());
  }

  void flush() {
    alarms.review(platform.clock().wallMillis());
    if (!unflushed.isEmpty()) {
      unflushed.forEach(Session::flush);
      unflushed.clear();
    }
  }

  void wantsFlush(Session session) {
    unflushed.add(session);
  }

  LaneAlarms alarms() {
    return alarms;
  }

  long nextRound() {
    return RelayMessage.firstRoundOf(leader.term()) + ++rounds;
  }

  List<Integer> dispatchersOf(String queue) {
    return topology.get().dispatchersFedBy(queue, leader.shard(), platform.self());
  }

  private QueueRelay queue(String name) {
    QueueRelay queue = queues.get(name);
    if (queue == null) {
      queue = new QueueRelay(this, name);
      queues.put(name, queue);
    }
    return queue;
  }

  private Lane lane(TypeName name) {
    return queue(name.queue()).lane(name.type());
  }

  private @Nullable Lane existingLane(TypeName name) {
    QueueRelay queue = queues.get(name.queue());
    return queue == null ? null : queue.existingLane(name.type());
  }
}
