package io.tidewater.relay;

import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Seating;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.RelayMessage;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * A shard's sessions, one with each dispatcher that it needs. The shard's log names them all, so
 * that the next leader knows whom to ask for its jobs.
 */
final class Sessions {
  /** The name under which the log keeps them. Earlier releases kept a list for each queue. */
  private static final String ALL_QUEUES = "";

  private static final int OLD_LISTS_DELETED_PER_TICK = 256;

  /** A dispatcher that has come back gets this long for its workers to reconnect. */
  private static final long FAILBACK_MILLIS = 2_000;

  private static final long RETRY_MILLIS = 2_000;
  private static final long IDLE_MILLIS = 10_000;
  private static final Logger LOG = LoggerFactory.getLogger(Sessions.class);

  /** All that a queue's choice of dispatcher depends on. */
  private enum Standing {
    /** It is expected to answer soon. */
    AWAITED,
    PASSED_OVER,
    NEWLY_OPEN,
    OPEN
  }

  /** Makes a session. {@code inherited}: an earlier leader may have sent it jobs. */
  interface Factory {
    Session make(Changes.Holder holder, boolean inherited);
  }

  private final ShardLeader leader;
  private final Platform platform;
  private final Supplier<Topology> topology;
  private final Factory factory;
  private final long startedAtMillis;
  private final Map<Integer, Session> byNode = new TreeMap<>();
  private final Map<Integer, Standing> standings = new HashMap<>();

  /** Until it answers again, or has long not been needed. */
  private final Map<Integer, Long> writtenOffAtMillis = new TreeMap<>();

  /** The nodes that some queue feeds or would rather feed, since the last {@link #takeChange}. */
  private final Set<Integer> needed = new HashSet<>();

  private final ArrayDeque<String> oldLists = new ArrayDeque<>();

  private int rounds;
  private boolean changed;
  private boolean hasUnknownJobs;

  Sessions(ShardLeader leader, Platform platform, Supplier<Topology> topology, Factory factory) {
    this.leader = leader;
    this.platform = platform;
    this.topology = topology;
    this.factory = factory;
    startedAtMillis = now();
  }

  /** No older job is relayed until these have said what they hold, or have been written off. */
  void inherit() {
    for (Changes.Holders list : leader.store().holders()) {
      if (list.queue().equals(ALL_QUEUES)) {
        list.holders().forEach(holder -> byNode.put(holder.node(), factory.make(holder, true)));
      } else {
        // Those dispatchers spoke another protocol, and so have since restarted.
        oldLists.add(list.queue());
      }
    }
    changed();
  }

  long nextRound() {
    return RelayMessage.firstRoundOf(leader.term()) + ++rounds;
  }

  @Nullable Session with(int node) {
    return byNode.get(node);
  }

  List<Session> all() {
    return List.copyOf(byNode.values());
  }

  void flush() {
    for (Session session : byNode.values()) {
      session.flush();
    }
  }

  /** Whether only heartbeats are due. */
  boolean areIdle() {
    for (Session session : byNode.values()) {
      if (!session.isEmpty()) {
        return false;
      }
    }
    return oldLists.isEmpty();
  }

  /** Whether a dispatcher that is not in a round may still start a job that has left the shard. */
  boolean oweDropsBetweenRounds() {
    return byNode.values().stream().anyMatch(each -> !each.isOpen() && each.drops().areOwed());
  }

  /** Whether no leader from this one on will take up what the node has from that round. */
  boolean hasEnded(int node, long round) {
    return !byNode.containsKey(node) && RelayMessage.termOf(round) <= leader.term();
  }

  /** Runs the action once no dispatcher can start a job that has left the shard by now. */
  void afterDrops(Runnable action) {
    long[] awaited = {byNode.size() + 1};
    Runnable countDown =
        () -> {
          if (--awaited[0] == 0) {
            action.run();
          }
        };
    all().forEach(session -> session.drops().await(countDown));
    countDown.run();
  }

  /** See {@link ShardLeader.Listener#enforceMap}. */
  long enforceMap(long version) {
    long enforced = version;
    for (Session session : byNode.values()) {
      enforced = Math.min(enforced, session.enforceMap(version));
    }
    return enforced;
  }

  boolean hasUnknownJobs() {
    return hasUnknownJobs;
  }

  List<Integer> dispatchersOf(String queue) {
    return topology.get().withLastResorts(topology.get().dispatchersOf(queue, firstHash()));
  }

  /** Null for a quiet queue. */
  Seating.@Nullable Seat seatOf(String queue) {
    return topology.get().seatOf(queue, firstHash());
  }

  private long firstHash() {
    ClusterMap.Shard shard = topology.get().shard(leader.shard());
    return shard == null ? 0 : shard.firstHash();
  }

  /**
   * The best of a queue's dispatchers that answers. It keeps trying those that are better still.
   *
   * @param isSeatedAnew the map has just given the first its seat, and so its workers too
   */
  @Nullable Session choose(
      List<Integer> dispatchers, @Nullable Session current, boolean isSeatedAnew) {
    Session best = null;
    for (int node : dispatchers) {
      Session session = reach(node);
      Standing standing = session == null ? Standing.PASSED_OVER : standingOf(session);
      if (standing != Standing.PASSED_OVER) {
        best = standing == Standing.AWAITED ? null : session;
        break;
      }
    }
    if (current == null || !current.isOpen() || (best != null && current.lags())) {
      return best;
    }
    // Workers subscribe at the first two dispatchers, and leave one that a join has displaced.
    boolean hasWorkers =
        dispatchers.subList(0, Math.min(2, dispatchers.size())).contains(current.node());
    if (best == null || (hasWorkers && !isSeatedAnew && standingOf(best) == Standing.NEWLY_OPEN)) {
      needed.add(current.node());
      return current;
    }
    return best;
  }

  /** Any dispatcher may have workers for a queue that this shard has forgotten. */
  void haveAllRelist() {
    topology.get().rankingOf(ALL_QUEUES).forEach(this::reach);
    byNode.values().forEach(Session::relist);
  }

  /** Null while the node is not to be tried again. */
  private @Nullable Session reach(int node) {
    needed.add(node);
    Long writtenOff = writtenOffAtMillis.get(node);
    if (!byNode.containsKey(node) && (writtenOff == null || now() - writtenOff >= RETRY_MILLIS)) {
      Session session = factory.make(new Changes.Holder(node, nextRound()), false);
      byNode.put(node, session);
      standings.put(node, standingOf(session));
      recordHolders();
    }
    return byNode.get(node);
  }

  private Standing standingOf(Session session) {
    if (session.isWrittenOff() || session.lags()) {
      return Standing.PASSED_OVER;
    }
    if (session.isOpen()) {
      return !session.neverLeft() && now() - session.firstOpenedAtMillis() < FAILBACK_MILLIS
          ? Standing.NEWLY_OPEN
          : Standing.OPEN;
    }
    boolean overdue =
        session.hasUnknownJobs() && now() - startedAtMillis > RelayMessage.HEARTBEAT_MILLIS;
    return overdue
            || writtenOffAtMillis.containsKey(session.node())
            || platform.network().isBroken(session.node())
        ? Standing.PASSED_OVER
        : Standing.AWAITED;
  }

  /** A round has opened or ended, or the map has changed. */
  void changed() {
    changed = true;
    hasUnknownJobs = byNode.values().stream().anyMatch(Session::hasUnknownJobs);
  }

  /** Whether queues must choose again, which the caller then has them do. */
  boolean takeChange() {
    if (!changed) {
      return false;
    }
    changed = false;
    needed.clear();
    byNode.forEach((node, session) -> {
      standings.put(node, standingOf(session));
      if (session.isOpen()) {
        writtenOffAtMillis.remove(node);
      }
    });
    return true;
  }

  void tick(Predicate<Session> hasDueJobs) {
    long now = now();
    for (Session session : all()) {
      if (session.isWrittenOff()) {
        endIfLapsed(session);
      } else if (!session.tick()) {
        writeOff(session);
      } else if (session.isEmpty() && !changed && !isUseful(session, hasDueJobs)) {
        remove(session);
      } else if (standingOf(session) != standings.get(session.node())) {
        changed = true;
      }
    }
    if (!writtenOffAtMillis.isEmpty()) {
      writtenOffAtMillis.values().removeIf(atMillis -> now - atMillis > IDLE_MILLIS);
      writtenOffAtMillis.keySet().stream().filter(needed::contains).forEach(this::reach);
    }
    for (int left = OLD_LISTS_DELETED_PER_TICK; left > 0 && !oldLists.isEmpty(); left--) {
      leader.recordHolders(new Changes.Holders(oldLists.remove(), List.of()));
    }
  }

  private boolean isUseful(Session session, Predicate<Session> hasDueJobs) {
    if (session.idleMillis() > IDLE_MILLIS && hasDueJobs.test(session)) {
      session.markBusy();
    }
    // One that is still opening may be for a job that has yet to commit.
    boolean wanted = needed.contains(session.node()) || standingOf(session) == Standing.AWAITED;
    return wanted && session.idleMillis() <= IDLE_MILLIS;
  }

  /** Its queues move on at once, and the jobs that it has follow when it has lapsed. */
  private void writeOff(Session session) {
    LOG.atLevel(session.isOpen() || session.mayStartJobs() ? Level.INFO : Level.DEBUG)
        .log(
            "shard {} has lost touch with the dispatcher on node {}",
            leader.shard(),
            session.node());
    writtenOffAtMillis.put(session.node(), now());
    if (session.mayStartJobs()) {
      session.writeOff();
      changed();
    } else {
      remove(session);
    }
  }

  private void endIfLapsed(Session session) {
    if (session.hasLapsed()) {
      remove(session);
    }
  }

  private void remove(Session session) {
    byNode.remove(session.node());
    standings.remove(session.node());
    recordHolders();
    session.close();
    changed();
  }

  void recordHolders() {
    List<Changes.Holder> holders = byNode.values().stream().map(Session::holder).toList();
    leader.recordHolders(new Changes.Holders(ALL_QUEUES, holders));
  }

  private long now() {
    return platform.clock().monotonicMillis();
  }
}
