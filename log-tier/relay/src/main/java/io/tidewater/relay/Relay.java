package io.tidewater.relay;

import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.store.LaneReads;
import io.tidewater.log.store.TenantReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Position;
import io.tidewater.platform.Census;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's relay, for one term. It follows the store, and keeps each unfinished job either in
 * {@link Lanes} or {@link InFlight}.
 */
final class Relay implements ShardLeader.Listener {
  /** Listing a backlog takes tens of milliseconds, so the enqueues that waited for it go first. */
  private static final long SCAN_AFTER_MILLIS = 50;

  /** What a node's relays share. {@code laneBytes} is the budget of each. */
  record Context(
      Platform platform,
      FailureDetector detector,
      DrainMeter drainMeter,
      Supplier<Topology> topology,
      LongSupplier laneBytes) {}

  private final ShardLeader leader;
  private final Platform platform;
  private final Runnable detach;
  private final Sessions sessions;
  private final Peeks peeks;
  private final Lanes lanes;
  private final DrainMeter drainMeter;
  private final PullWindow pullWindow = new PullWindow();
  private final InFlight inFlight;
  private final LeftLeases leftLeases;
  private final Lister lister;
  private final TenantReads tenantReads;
  private final long firstOwnSequence;
  private long scanAtMillis;
  private boolean stopped;

  Relay(ShardLeader leader, Context context, Runnable detach) {
    this.leader = leader;
    this.detach = detach;
    platform = context.platform();
    drainMeter = context.drainMeter();
    sessions =
        new Sessions(
            leader,
            platform,
            context.topology(),
            (holder, inherited) -> new Session(this, context.detector(), holder, inherited));
    peeks = new Peeks(platform.clock(), (lane, done) -> Puller.peek(this, lane, done));
    tenantReads = new TenantReads(leader.store());
    lanes =
        new Lanes(
            leader.store(),
            platform.clock(),
            sessions,
            peeks,
            new TenantLanes(context.topology()),
            context.laneBytes());
    leftLeases =
        new LeftLeases(
            platform.clock(),
            () -> context.laneBytes().getAsLong() / 4,
            leader.expiry()::watchLease);
    inFlight = new InFlight(leader.store(), lanes, leftLeases);
    lister = new Lister(lanes, new LaneReads(leader.store()), platform.clock());
    sessions.inherit();
    firstOwnSequence = leader.store().nextSequence();
    scanAtMillis = platform.clock().monotonicMillis() + SCAN_AFTER_MILLIS;
  }

  @Override
  public void rescan() {
    tenantReads.forgetMarks();
    lanes.rescan(job -> {
      if (!inFlight.contains(job.sequence())) {
        lanes.add(job);
        leftLeases.note(job);
      }
    });
    leftLeases.noteCold(leader.store());
  }

  @Override
  public void expectJobOf(String queue) {
    drainMeter.jobAdded();
    lanes.queue(queue).findTarget();
  }

  @Override
  public void added(JobRef job) {
    QueueLanes queue = lanes.queue(job.name().queue());
    Job fresh =
        job.status() == null && leader.mayRelay(job) ? leader.applying(job.sequence()) : null;
    Session target = fresh == null ? null : queue.target();
    TypeName name = lanes.tenants().nameOf(job);
    Lane lane = name.tenant() == null ? lanes.existingLaneOfHot(name) : lanes.existingLane(name);
    boolean flows =
        fresh != null
            && target != null
            && (lane == null || !(lane.isHeld() || target.stream().has(lane)))
            && target.tryPush(queue, job, fresh);
    if (!flows) {
      (lane != null ? lane : queue.lane(name)).add(job);
    }
  }

  @Override
  public void changed(@Nullable JobRef before, JobRef after) {
    Dispatched out = inFlight.get(after.sequence());
    if (out == null || !after.isLeased() || out.queue().feedsAnother(out.session())) {
      leftLeases.note(after);
    }
    if (out != null) {
      JobRef sent = out.job();
      boolean replaced =
          after.version() != null && (sent == null || !after.version().equals(sent.version()));
      out.changedTo(after);
      Picks pull = out.loadingFor();
      if (replaced && pull != null) {
        pull.edited(after);
      }
      if (replaced || !after.isInLane()) {
        inFlight.withdraw(out.session(), after);
      }
    } else {
      leftLane(before);
      lanes.add(after);
    }
  }

  @Override
  public void removed(long sequence, @Nullable JobRef before) {
    leftLeases.forget(sequence);
    if (!inFlight.finished(sequence)) {
      leftLane(before);
    }
  }

  private void leftLane(@Nullable JobRef resident) {
    if (resident == null) {
      peeks.coldJobLeft();
    }
    lanes.remove(resident);
  }

  @Override
  public boolean willComeTo(JobRef job) {
    Lane lane = lanes.existingLane(lanes.tenants().nameOf(job));
    return lane != null && lane.coldPlainFrom().compareTo(Position.of(null, job.sequence())) <= 0;
  }

  @Override
  public void evicted(JobRef job) {
    if (!inFlight.contains(job.sequence())) {
      lanes.addCold(job);
    }
  }

  @Override
  public void spillingPlain(TypeName name, long lastSequence) {
    lanes.spillingPlain(name, lastSequence);
    Lane lane = lanes.existingLaneOfHot(name);
    if (lane != null) {
      lane.turnColdThrough(lastSequence);
    }
    lanes.tenants().beside(name).forEach(ofTenant -> ofTenant.turnColdThrough(lastSequence));
  }

  @Override
  public boolean isDispatched(long sequence) {
    return inFlight.contains(sequence);
  }

  @Override
  public void foundLeased(JobRef job) {
    leftLeases.note(job);
  }

  @Override
  public boolean hasBeenSent(long sequence) {
    Dispatched out = inFlight.get(sequence);
    return out != null && !out.isLoading();
  }

  @Override
  public @Nullable JobRef dispatched(long sequence) {
    Dispatched out = inFlight.get(sequence);
    return out == null ? null : out.job();
  }

  @Override
  public boolean hasSentNewest(JobRef job) {
    Dispatched out = inFlight.get(job.sequence());
    JobRef sent = out == null || out.isRecalled() ? null : out.job();
    return sent != null && Objects.equals(sent.version(), job.version());
  }

  @Override
  public boolean mayBeDispatched(long sequence) {
    return isDispatched(sequence) || sessions.hasUnknownJobs();
  }

  @Override
  public boolean refer(JobRef job, Outcome outcome, Consumer<Outcome.Status> done) {
    Session session = sessions.with(outcome.lease().dispatcher());
    if (session == null
        || session.isWrittenOff()
        || !(session.hasUnknownJobs() || inFlight.heldBy(session, job.sequence()) != null)) {
      return false;
    }
    session.refer(outcome, done);
    return true;
  }

  @Override
  public void afterDrops(Runnable action) {
    sessions.afterDrops(action);
  }

  @Override
  public long enforceMap(long version) {
    return sessions.enforceMap(version);
  }

  @Override
  public void forEachOldestDue(ObjLongConsumer<TypeName> visitor) {
    long now = platform.clock().wallMillis();
    lanes.forEach(lane -> {
      long oldest = lane.oldestDueAtMillis(now);
      if (oldest > 0) {
        visitor.accept(lane.name(), oldest);
      }
    });
  }

  @Override
  public void enrol(Census census) {
    long now = platform.clock().wallMillis();
    lanes.walk(
        census,
        lane -> {
          if (!stopped) {
            census.noteOldest(lane.name(), lane.oldestDueAtMillis(now));
          }
        });
  }

  @Override
  public void recallBuffered() {
    sessions.all().forEach(Session::recall);
  }

  @Override
  public boolean hasShortLeasesFrom(long hash) {
    inFlight.lookUpInherited(leader.reads().promptly());
    return sessions.hasUnknownJobs()
        || sessions.oweDropsBetweenRounds()
        || inFlight.select(
                    out -> {
                      JobRef job = out.lastSeen();
                      return job == null || (job.hash() >= hash && !job.isLeased());
                    })
                .length
            > 0;
  }

  @Override
  public void revokeFrom(long hash) {
    inFlight.revoke(out -> out.lastSeen() != null && out.lastSeen().hash() >= hash);
  }

  @Override
  public void stopped() {
    stopped = true;
    detach.run();
  }

  boolean isStopped() {
    return stopped;
  }

  boolean isAtRest() {
    return sessions.areIdle() && lanes.isAtRest() && scanAtMillis == Long.MAX_VALUE;
  }

  void topologyChanged() {
    lanes.topologyChanged();
    sessions.changed();
  }

  void tick() {
    if (platform.clock().monotonicMillis() >= scanAtMillis) {
      scanAtMillis = Long.MAX_VALUE;
      rescan();
    }
    sessions.tick(lanes::hasDueJobsFor);
    lanes.tick();
    leader.store().sharedScan().tick();
  }

  /** Follows each message too, as the next may count on the queues having chosen. */
  void rerouteIfChanged() {
    while (sessions.takeChange()) {
      lanes.reroute();
      inFlight.recallMisplaced();
      leftLeases.rerouted();
    }
  }

  void flush() {
    pullWindow.serve();
    rerouteIfChanged();
    lanes.flush();
    for (Session session : sessions.all()) {
      if (session.stream().flush()) {
        lanes.flush();
      }
    }
    leftLeases.flush(lanes, inFlight, sessions);
    sessions.flush();
  }

  ShardLeader leader() {
    return leader;
  }

  Platform platform() {
    return platform;
  }

  /** No earlier leader knew a job with this number or a higher one. */
  long firstOwnSequence() {
    return firstOwnSequence;
  }

  Sessions sessions() {
    return sessions;
  }

  Lanes lanes() {
    return lanes;
  }

  DrainMeter drainMeter() {
    return drainMeter;
  }

  PullWindow pullWindow() {
    return pullWindow;
  }

  InFlight inFlight() {
    return inFlight;
  }

  TenantReads tenantReads() {
    return tenantReads;
  }

  Lister lister() {
    return lister;
  }
}
