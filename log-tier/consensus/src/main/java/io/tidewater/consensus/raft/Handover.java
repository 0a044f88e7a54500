package io.tidewater.consensus.raft;

import io.tidewater.consensus.Room;
import io.tidewater.consensus.state.Membership;
import io.tidewater.platform.Component;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when another voter should lead, and passes the leadership to it: proposals stop, what is
 * in flight is committed and applied, and the successor is told to stand.
 */
final class Handover {
  private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

  /** After this long the leader no longer waits for its own disk, which may be the very reason. */
  private static final long DRAIN_MILLIS = 50;

  private static final long GIVE_UP_MILLIS = 400;
  private static final long RETRY_MILLIS = 1000;
  private static final long CLOSE_BEHIND_MILLIS = 200;
  private static final long BEHIND_MILLIS_MAX = 1000;
  private static final long STEADY_MILLIS = 300;
  private static final long SLOW_DISK_PATIENCE_MILLIS = 400;
  private static final long CRAMPED_PATIENCE_MILLIS = 2000;

  /**
   * How long a node that was away, slow or out of room must do well before it gets its group back.
   */
  private static final long PROBATION_MILLIS = 5000;

  /** By then the failover has settled, and a node that only paused is back. */
  private static final long AWAY_MILLIS = 2000;

  /** A node that is meant to lead, and from when it has done well enough. */
  private static final class Heir {
    int node;
    long trustedAtMillis;
  }

  private final Heir preferred = new Heir();
  private final Heir deputy = new Heir();
  private final Replica replica;
  private final Leader leadership;
  private final RaftNode host;
  private @Nullable Progress successor;
  private long startedMillis;
  private long toldAtMillis;
  private long retryAtMillis;
  private long slowDiskMillis;
  private long crampedMillis;

  Handover(Replica replica, Leader leadership) {
    this.replica = replica;
    this.leadership = leadership;
    host = replica.host();
  }

  boolean isUnderWay() {
    return successor != null;
  }

  void tick() {
    if (successor != null) {
      if (host.now() - startedMillis >= GIVE_UP_MILLIS || !leadership.isCurrent(successor)) {
        successor = null;
        retryAtMillis = host.now() + RETRY_MILLIS;
        leadership.takeOffice();
      }
      replica.markDirty();
      return;
    }
    Health own = replica.health();
    watch(preferred, replica.preferredLeader(), own);
    watch(deputy, replica.deputy(), own);
    watchDisk(own);
    watchRoom(own);
    if (host.now() >= retryAtMillis && replica.store().commit() >= leadership.firstIndex()) {
      consider(own);
      if (successor == null) {
        leadership.takeOffice();
      }
    }
  }

  void proceed() {
    long last = replica.log().last();
    if (successor == null || host.now() < toldAtMillis + Leader.HEARTBEAT_MILLIS) {
      return;
    }
    boolean drained = replica.store().applied() == last && successor.durable() == last;
    if (drained || (host.now() - startedMillis >= DRAIN_MILLIS && successor.received() == last)) {
      toldAtMillis = host.now();
      successor.sendHeartbeat(false);
      replica.send(
          successor.node(), new RaftMessage.TimeoutNow(replica.store().group(), replica.term()));
    }
  }

  private void consider(Health own) {
    Membership membership = replica.log().membership();
    List<Integer> aim = replica.aim();
    boolean stable = membership.stage() == Membership.Stage.STABLE;
    // The group serves nobody until a majority has written its votes.
    boolean mayChoose = stable && mostDisks(own, disk -> disk.diskLagMillis() < GIVE_UP_MILLIS);
    if (host.isLeaving()) {
      start("it is stopping", Handover::isWilling);
    } else if (replica.hasUnmendedDamage()) {
      start("its log is damaged", Handover::isWilling);
    } else if (slowDiskMillis > (replica.isCongested() ? 0 : SLOW_DISK_PATIENCE_MILLIS)) {
      start("its disk is slow", peer -> relievesDisk(peer, own));
    } else if (crampedMillis > (own.isOutOfRoom() ? 0 : CRAMPED_PATIENCE_MILLIS)) {
      start(
          "it is out of room", peer -> isFit(peer, own) && peer.health().room() == Room.AVAILABLE);
    } else if (membership.stage() == Membership.Stage.JOINT
        && !membership.to().contains(host.self())) {
      start(
          "it is being removed", peer -> isWilling(peer) && membership.to().contains(peer.node()));
    } else if (stable
        && !aim.isEmpty()
        && !aim.contains(host.self())
        && membership.from().containsAll(aim)) {
      start("it is to be removed", peer -> isWilling(peer) && aim.contains(peer.node()));
    } else if (mayChoose && leadership.peers().stream().anyMatch(peer -> stallsLess(peer, own))) {
      start("its disk keeps stalling", peer -> stallsLess(peer, own));
    } else if (mayChoose && host.now() >= preferred.trustedAtMillis) {
      start("that node is preferred", peer -> peer.node() == preferred.node);
    } else if (mayChoose && isHeirsTurn()) {
      start(
          "that node is next in line",
          peer -> peer.node() == leadership.caretakerFor() && isFit(peer, own));
    } else if (mayChoose && isDeputysTurn()) {
      start("that node is the deputy", peer -> peer.node() == deputy.node && isFit(peer, own));
    }
  }

  /** Whether a majority of the voters is present, and passes this test. */
  private boolean mostDisks(Health own, Predicate<Health> test) {
    return replica
        .log()
        .membership()
        .hasQuorum(node -> {
          Progress peer = leadership.peer(node);
          return node == host.self()
              ? test.test(own)
              : peer != null && peer.isPresent() && test.test(peer.health());
        });
  }

  /** Unless the preferred leader is back already, and so will soon have the group anyway. */
  private boolean isHeirsTurn() {
    Progress peer = leadership.peer(preferred.node);
    return leadership.isCaretaker()
        && (peer == null || peer.node() == leadership.caretakerFor() || !peer.hasAnswered());
  }

  private boolean isDeputysTurn() {
    Progress peer = leadership.peer(preferred.node);
    return peer != null
        && host.now() >= deputy.trustedAtMillis
        && peer.silentMillis() >= AWAY_MILLIS;
  }

  private void start(String reason, Predicate<Progress> suitable) {
    Health own = replica.health();
    successor =
        leadership.peers().stream()
            .filter(peer -> replica.log().membership().isVoter(peer.node()) && suitable.test(peer))
            .max(
                Comparator.comparing((Progress peer) -> isFit(peer, own))
                    .thenComparing(peer -> replica.aim().contains(peer.node()))
                    .thenComparing(peer -> peer.node() == preferred.node)
                    .thenComparing(peer -> peer.node() == deputy.node)
                    .thenComparingLong(Progress::durable))
            .orElse(null);
    if (successor != null) {
      LOG.info(
          "Node {} hands group {} to node {}, as {}",
          host.self(),
          replica.store().group(),
          successor.node(),
          reason);
      startedMillis = host.now();
      toldAtMillis = host.now() - Leader.HEARTBEAT_MILLIS;
      replica.markDirty();
    }
  }

  private void watch(Heir heir, int node, Health own) {
    if (heir.node != node) {
      heir.node = node;
      heir.trustedAtMillis = host.now() + STEADY_MILLIS;
    }
    Progress peer = leadership.peer(heir.node);
    if (peer == null || !isFit(peer, own) || !peer.isWithin(CLOSE_BEHIND_MILLIS)) {
      boolean ailing =
          peer != null
              && (!peer.isPresent()
                  || (!peer.health().equals(Health.UNKNOWN) && isAiling(peer.health(), own)));
      heir.trustedAtMillis =
          Math.max(heir.trustedAtMillis, host.now() + (ailing ? PROBATION_MILLIS : STEADY_MILLIS));
    }
  }

  /** Only time spent writing counts, so that one slow write on an idle node is no reason. */
  private void watchDisk(Health own) {
    boolean outdone = false;
    for (Progress peer : leadership.peers()) {
      outdone |= relievesDisk(peer, own);
    }
    if (!outdone || !mostDisks(own, own::hasMuchSlowerDiskThan)) {
      slowDiskMillis = 0;
    } else if (host.wal().isBusy()) {
      slowDiskMillis += Component.TICK_MILLIS;
    }
  }

  private void watchRoom(Health own) {
    boolean cramped = own.isOutOfRoom() || host.wal().ring().isShortOfSpace();
    crampedMillis =
        cramped && leadership.majorityRoom() == Room.AVAILABLE
            ? crampedMillis + Component.TICK_MILLIS
            : 0;
  }

  private static boolean relievesDisk(Progress peer, Health own) {
    // Where every disk is full, one whose log still moves can at least drain.
    boolean drains = own.isOutOfRoom() && isWilling(peer);
    return own.hasMuchSlowerDiskThan(peer.health()) && (drains || isFit(peer, own));
  }

  /** A disk whose every write is slow reports no stalls, and is no better for that. */
  private static boolean stallsLess(Progress peer, Health own) {
    return own.stallsMuchMoreThan(peer.health())
        && own.stallsMuchLongerThan(peer.writeMillis())
        && isFit(peer, own);
  }

  private static boolean isFit(Progress peer, Health own) {
    return isWilling(peer)
        && !peer.owesPayloads()
        && !isAiling(peer.health(), own)
        && !peer.health().stallsMuchMoreThan(own);
  }

  private static boolean isWilling(Progress peer) {
    return peer.isWithin(BEHIND_MILLIS_MAX) && peer.health().ready();
  }

  private static boolean isAiling(Health other, Health own) {
    return other.isOutOfRoom()
        || other.room().compareTo(own.room()) > 0
        || other.hasMuchSlowerDiskThan(own);
  }
}
