package io.tidewater.relay;

import io.tidewater.log.store.Changes;
import io.tidewater.log.store.JobRef;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** One queue of one shard: its lanes, and which dispatcher they feed. */
final class QueueRelay {
  /** A dispatcher that has come back gets this long for its workers to reconnect. */
  private static final long FAILBACK_MILLIS = 2_000;

  private static final long SUSPECT_MILLIS = 2_000;
  private static final long IDLE_MILLIS = 10_000;
  private static final long PEEK_AFTER_MILLIS = 1_000;
  private static final Logger LOG = LoggerFactory.getLogger(QueueRelay.class);

  final Relay relay;
  final String name;

  private final Map<String, Lane> lanes = new LinkedHashMap<>();
  private final Set<Lane> due = new LinkedHashSet<>();
  private final List<Session> sessions = new ArrayList<>();
  private final Map<Integer, Long> suspectUntilMillis = new HashMap<>();
  private List<Integer> candidates;
  private @Nullable Session active;

  /** Takes fresh jobs, which no other can hold, while an inherited session has yet to answer. */
  private @Nullable Session interim;

  private final long createdAtMillis;
  private long busyAtMillis;

  QueueRelay(Relay relay, String name) {
    this.relay = relay;
    this.name = name;
    candidates = relay.dispatchersOf(name);
    createdAtMillis = now();
    busyAtMillis = createdAtMillis;
  }

  /** Nothing is relayed until these have said what they hold, or have been written off. */
  void inherit(List<Changes.Holder> holders) {
    holders.forEach(holder -> sessions.add(new Session(this, holder, true)));
  }

  void topologyChanged() {
    candidates = relay.dispatchersOf(name);
  }

  Lane lane(String type) {
    return lanes.computeIfAbsent(type, _ -> new Lane(this, new TypeName(name, type)));
  }

  Collection<Lane> lanes() {
    return lanes.values();
  }

  @Nullable Lane existingLane(String type) {
    return lanes.get(type);
  }

  /** The session with this node, if it has yet to tell a new leader what it holds. */
  @Nullable Session inheritedFrom(int node) {
    return sessions.stream()
        .filter(session -> session.holder.node() == node && session.hasUnknownJobs())
        .findAny()
        .orElse(null);
  }

  boolean hasUnknownJobs() {
    return sessions.stream().anyMatch(Session::hasUnknownJobs);
  }

  /** Whether jobs are due, or go to a dispatcher that may not be the best. */
  boolean needsDispatcher() {
    return !due.isEmpty() || active != null;
  }

  boolean feeds(Session session) {
    return session.equals(active);
  }

  /** Hands a job over straight from its commit, if its type is flowing and there is credit. */
  boolean tryPush(JobRef ref, Job job) {
    Lane lane = lanes.get(job.type());
    Session to = active != null ? active : interim;
    return to != null && (lane == null || !lane.held) && to.tryPush(ref, job);
  }

  void setHeld(Session session, String type, boolean held) {
    if (feeds(session) || session.equals(interim)) {
      lane(type).held = held;
    }
  }

  /**
   * Queues the answer to a pull, which also settles whether the dispatcher knows of waiting jobs.
   */
  void pulled(
      Session session,
      String type,
      List<RelayMessage.Relayed> jobs,
      boolean leftSome,
      int nextBytes) {
    Lane lane = lane(type);
    boolean more = feeds(session) && (leftSome || lane.held || nextBytes > 0);
    if (feeds(session)) {
      lane.announced = more;
    }
    session.pulled(new RelayMessage.Pulled(type, jobs, more, nextBytes, oldestDue(lane)));
    lane.changed();
  }

  /** Follows every change to a lane. */
  void review(Lane lane, boolean isDue) {
    if (!isDue) {
      due.remove(lane);
      if (lane.isIdle()) {
        lanes.remove(lane.name.type(), lane);
      }
      return;
    }
    due.add(lane);
    if (active == null) {
      chooseDispatcher();
    } else if (!lane.announced) {
      lane.announced = true;
      active.waiting(new RelayMessage.Waiting(lane.name.type(), oldestDue(lane)));
    }
  }

  private long oldestDue(Lane lane) {
    long now = relay.platform.clock().wallMillis();
    long oldest = lane.oldestDueAtMillis(now);
    return oldest == 0 ? now : oldest;
  }

  void recall() {
    sessions.forEach(Session::recall);
  }

  void receive(int from, RelayMessage.ToRelay message) {
    for (Session session : sessions) {
      if (session.holder.node() == from) {
        session.receive(message);
        break;
      }
    }
    if (active == null) {
      chooseDispatcher();
    }
  }

  /** The session's round has ended, and with it all that its dispatcher knew of the lanes. */
  void interrupted(Session session) {
    if (feeds(session) || session.equals(interim)) {
      activate(null);
    }
  }

  /** Returns false once there is nothing left to do for the queue. */
  boolean tick() {
    long now = now();
    if (!due.isEmpty() || sessions.stream().anyMatch(Session::wasBusy)) {
      busyAtMillis = now;
    }
    boolean idle = now - busyAtMillis > IDLE_MILLIS;
    for (Session session : List.copyOf(sessions)) {
      if (!session.tick()) {
        LOG.atLevel(
                session.jobs > 0 || session.hasUnknownJobs() || feeds(session)
                    ? Level.INFO
                    : Level.DEBUG)
            .log(
                "shard {} has lost touch with the dispatcher on node {}",
                relay.leader.shard(),
                session.holder.node());
        suspectUntilMillis.put(session.holder.node(), now + SUSPECT_MILLIS);
        end(session);
      } else if (session.isEmpty() && (idle || isSuperseded(session))) {
        end(session);
      }
    }
    if (!idle) {
      chooseDispatcher();
    }
    peekOne(now);
    return !(idle && sessions.isEmpty() && lanes.isEmpty());
  }

  private boolean isSuperseded(Session session) {
    return active != null && rank(session) > rank(active);
  }

  /** Workers subscribe at the first two dispatchers, and leave one that a join has displaced. */
  private boolean hasWorkers(@Nullable Session session) {
    return session != null && rank(session) < 2;
  }

  private int rank(Session session) {
    int rank = candidates.indexOf(session.holder.node());
    return rank < 0 ? Integer.MAX_VALUE : rank;
  }

  /** Feeds the best dispatcher that answers, and keeps trying those that are better still. */
  private void chooseDispatcher() {
    long now = now();
    for (int node : candidates) {
      if (sessions.stream()
          .anyMatch(session -> session.holder.node() == node && session.isOpen())) {
        break;
      }
      if (now >= suspectUntilMillis.getOrDefault(node, Long.MIN_VALUE)) {
        if (sessions.stream().noneMatch(session -> session.holder.node() == node)) {
          sessions.add(new Session(this, new Changes.Holder(node, relay.nextRound()), false));
          recordHolders();
        }
        boolean overdue =
            now - createdAtMillis > RelayMessage.HEARTBEAT_MILLIS && inheritedFrom(node) != null;
        if (!relay.platform.network().isBroken(node) && !overdue) {
          break;
        }
      }
    }
    if (!hasUnknownJobs()) {
      sessions.stream()
          .filter(session ->
              session.isOpen()
                  && (!hasWorkers(active) || now - session.openedAtMillis >= FAILBACK_MILLIS))
          .min(Comparator.comparingInt(this::rank))
          .filter(best -> active == null || rank(best) < rank(active))
          .ifPresent(this::activate);
    } else if (interim == null) {
      interim =
          sessions.stream()
              .filter(session -> session.isOpen() && hasWorkers(session))
              .min(Comparator.comparingInt(this::rank))
              .orElse(null);
    }
  }

  private void activate(@Nullable Session session) {
    Session before = active;
    active = session;
    interim = null;
    if (before != null && session != null) {
      LOG.debug("shard {} moves a queue to a better dispatcher", relay.leader.shard());
      before.recall();
    }
    if (session != null) {
      // A session that this leader inherited was never active, yet may hold jobs far from workers.
      sessions.stream()
          .filter(other -> !feeds(other) && other.jobs > 0 && !hasWorkers(other))
          .forEach(Session::recall);
    }
    for (Lane lane : lanes.values()) {
      lane.held = false;
      lane.announced = false;
      lane.changed();
    }
  }

  private void end(Session session) {
    interrupted(session);
    sessions.remove(session);
    session.close();
    recordHolders();
  }

  private void recordHolders() {
    relay.leader.recordHolders(
        new Changes.Holders(name, sessions.stream().map(session -> session.holder).toList()));
  }

  /** A lane that nobody pulls would otherwise show no age, and never charge its expired leases. */
  private void peekOne(long now) {
    if (!due.isEmpty() && active != null) {
      Lane lane = due.iterator().next();
      due.remove(lane);
      due.add(lane);
      if (lane.pulls.isEmpty() && lane.readAtMillis < now - PEEK_AFTER_MILLIS) {
        Puller.peek(lane);
      }
    }
  }

  private long now() {
    return relay.platform.clock().monotonicMillis();
  }
}
