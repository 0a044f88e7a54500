package io.tidewater.consensus.raft;

import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.state.EntryLog;
import io.tidewater.consensus.state.Membership;
import io.tidewater.consensus.wal.GroupStore;
import io.tidewater.platform.Invariant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term as leader: its followers, its commit index, and the check that it has a quorum. */
final class Leader {
  static final long HEARTBEAT_MILLIS = 80;

  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
  private static final List<Room> ROOMS = List.of(Room.values());
  private static final long SILENCE_MILLIS = 500;

  /** Until then a silent follower may be about to offer its room, and enqueues wait for it. */
  private static final long ROOMLESS_AFTER_MILLIS = 3_000;

  private static final long QUIET_AFTER_MILLIS = 2000;
  private static final int BEATS_PER_QUIET_BEAT = 4;
  private static final long QUIET_GRACE_MILLIS = 400;

  /** The no-op that opened the term. */
  private final long firstIndex;

  private final List<Progress> peers = new ArrayList<>();
  private final LazyReplication lazyReplication;
  private final PayloadCopies payloadCopies;
  private final long term;

  /** Stamps count from here, and are positive. */
  private final long originMillis;

  private final long predecessorsFollowedAtMillis;
  private final Replica replica;
  private final RaftNode host;
  private final GroupStore store;
  private final EntryLog log;
  private final Reconfiguration reconfiguration;
  private final Handover handover;
  private long peersMembershipIndex = -1;
  private List<Integer> peersAim = List.of();
  private long rounds;
  private long lastBeat = -1;
  private long lastActiveIndex;
  private long activeMillis;
  private long graceUntilMillis;
  private int caretakerFor;

  Leader(Replica replica, long predecessorsFollowedAtMillis, int caretakerFor) {
    this.predecessorsFollowedAtMillis = predecessorsFollowedAtMillis;
    this.caretakerFor = caretakerFor;
    this.replica = replica;
    host = replica.host();
    store = replica.store();
    log = store.log();
    term = store.term();
    originMillis = host.platform().clock().monotonicMillis() - 1;
    Invariant.check(
        store.isHardStateDurable() && store.hardState().vote() == host.self(),
        "a leader has its own vote on disk",
        store);
    Invariant.check(
        !log.end().isBefore(store.hardState().floor()), "a leader's log reaches its floor", store);
    reconfiguration = new Reconfiguration(replica, this);
    handover = new Handover(replica, this);
    lazyReplication = new LazyReplication(replica, this);
    payloadCopies = new PayloadCopies(replica, this);
    updatePeers();
    peers.forEach(Progress::assumeUpToDate);
    firstIndex = replica.append(Entry.Kind.NO_OP, Entry.NO_DATA);
  }

  List<Progress> peers() {
    return Collections.unmodifiableList(peers);
  }

  long firstIndex() {
    return firstIndex;
  }

  LazyReplication lazyReplication() {
    return lazyReplication;
  }

  PayloadCopies payloadCopies() {
    return payloadCopies;
  }

  long nextRound() {
    return ++rounds;
  }

  /**
   * A caretaker has won only to bring the lost leader's heir up to date and hand over to it. On a
   * thin log the heir trails as a rule. The caretaker serves nobody and makes no stamp, so the heir
   * inherits nothing from its term but the log.
   */
  boolean isCaretaker() {
    return caretakerFor != 0;
  }

  int caretakerFor() {
    return caretakerFor;
  }

  void takeOffice() {
    if (isCaretaker()) {
      caretakerFor = 0;
      replica.markDirty();
    }
  }

  long predecessorsFollowedAtMillis() {
    return predecessorsFollowedAtMillis;
  }

  /** See {@link RaftMessage}. */
  long stamp() {
    return isCaretaker() ? 0 : host.platform().clock().monotonicMillis() - originMillis;
  }

  /** See {@link Group#followedAtMillis}. */
  long followedAtMillis() {
    long stamp = log.membership().quorumIndex(this::stampReturnedBy);
    return stamp == 0 ? Group.NEVER : originMillis + stamp;
  }

  /** How long a follower may say nothing and still count as present. */
  long silenceLimitMillis() {
    return SILENCE_MILLIS + (host.now() < graceUntilMillis ? QUIET_GRACE_MILLIS : 0);
  }

  @Nullable Progress peer(int node) {
    for (Progress peer : peers) {
      if (peer.node() == node) {
        return peer;
      }
    }
    return null;
  }

  /** False once this term is over for this node, or the peer has been dropped. */
  boolean isCurrent(Progress peer) {
    return replica.isLeader() && store.term() == term && peers.contains(peer);
  }

  boolean isHandingOver() {
    return handover.isUnderWay();
  }

  void receive(int from, RaftMessage.Ack ack) {
    Progress peer = peer(from);
    if (peer != null) {
      peer.receive(ack);
    }
  }

  void receive(int from, RaftMessage.Reject reject) {
    Progress peer = peer(from);
    if (peer != null) {
      peer.receive(reject);
    }
  }

  void receive(int from, RaftMessage.Farewell farewell) {
    Progress peer = peer(from);
    if (peer != null && peer.isValid(farewell.round())) {
      replica.keptFarewells().keep(from);
    }
  }

  void recoveryRequestedBy(int node, long nonce) {
    Progress peer = peer(node);
    if (peer != null) {
      peer.recoveryRequested(nonce);
    }
  }

  void tick(long beat) {
    if (!log.membership().hasQuorum(this::isPresent)) {
      resign("its majority is silent");
      return;
    }
    if (isBlocked() && log.membership().hasQuorum(this::couldTakeOver)) {
      host.shunTheLead();
      resign("its entries reach no majority");
      return;
    }
    if (lastActiveIndex != log.last()) {
      lastActiveIndex = log.last();
      activeMillis = host.now();
    }
    peers.forEach(Progress::tick);
    lazyReplication.tick();
    if (beat != lastBeat) {
      beat(beat);
    }
    handover.tick();
    reconfiguration.step();
  }

  /** Heartbeats are small and have their own connection, so they may pass where entries do not. */
  boolean isBlocked() {
    return peers.stream().anyMatch(Progress::isBlocked)
        && !log.membership().hasQuorum(this::getsEntries);
  }

  private boolean getsEntries(int node) {
    Progress peer = peer(node);
    return isPresent(node) && (peer == null || !peer.isBlocked());
  }

  private boolean couldTakeOver(int node) {
    Progress peer = peer(node);
    return peer != null && peer.health().ready();
  }

  private void resign(String reason) {
    LOG.warn("Node {} stops leading group {}: {}", host.self(), store.group(), reason);
    peers.forEach(
        peer -> replica.send(peer.node(), new RaftMessage.Resign(store.group(), store.term())));
    replica.stepDown();
  }

  void flush() {
    long agreed = log.membership().quorumIndex(this::durableAt);
    if (agreed >= firstIndex && agreed > store.commit()) {
      Invariant.check(
          log.termAt(agreed) == term, "a leader counts copies only of its own entries", store);
      store.commitThrough(agreed);
      reconfiguration.step();
    }
    updatePeers();
    lazyReplication.review();
    long sentToAll = store.applied();
    for (Progress peer : peers) {
      peer.flush();
      sentToAll = Math.min(sentToAll, peer.needsMemoryAfter());
    }
    store.forget(sentToAll, 0);
    store.forget(lazyReplication.agedIndex(), host.windowBytes());
    handover.proceed();
  }

  Room majorityRoom() {
    Room own = replica.health().room();
    for (Room room : ROOMS) {
      if (log.membership().hasQuorum(node -> roomAt(node, own).compareTo(room) <= 0)) {
        return room == Room.EXHAUSTED && mostDisksHaveRoom(own) ? Room.OVERRUN : room;
      }
    }
    return Room.OVERRUN;
  }

  double majorityReserveUsed() {
    Health own = replica.health();
    return DoubleStream.concat(
            DoubleStream.of(reserveUsedAt(host.self(), own)),
            peers.stream().mapToDouble(peer -> reserveUsedAt(peer.node(), own)))
        .filter(used -> log.membership().hasQuorum(node -> reserveUsedAt(node, own) <= used))
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private double reserveUsedAt(int node, Health own) {
    Progress peer = peer(node);
    Health health = node == host.self() ? own : peer == null ? Health.UNKNOWN : peer.health();
    if (isLongSilent(node) || health.room() == Room.OVERRUN) {
      return Double.POSITIVE_INFINITY;
    }
    // A full node of an earlier release keeps no such reserve.
    return Objects.requireNonNullElse(health.reserveUsed(), health.isOutOfRoom() ? 1.0 : 0.0);
  }

  /** A replica that is only over its memory will spill, so jobs wait for it and are not refused. */
  private boolean mostDisksHaveRoom(Room own) {
    return log.membership()
        .hasQuorum(node -> !isLongSilent(node) && roomAt(node, own) != Room.EXHAUSTED);
  }

  private boolean isLongSilent(int node) {
    Progress peer = peer(node);
    return peer != null && peer.silentMillis() >= ROOMLESS_AFTER_MILLIS;
  }

  int smallestLogBytes() {
    int bytes = host.wal().ring().bytesMin();
    for (Progress peer : peers) {
      Integer reported = peer.logBytesMin();
      bytes = reported == null ? bytes : Math.min(bytes, reported);
    }
    return bytes;
  }

  private void beat(long beat) {
    boolean quiet =
        host.now() - activeMillis >= QUIET_AFTER_MILLIS
            && store.commit() == log.last()
            && peers.stream().allMatch(Progress::isAtRest);
    // Followers hear that the group is quiet before any beat is left out.
    boolean skip =
        quiet
            && host.now() < graceUntilMillis
            && beat / BEATS_PER_QUIET_BEAT == lastBeat / BEATS_PER_QUIET_BEAT
            && host.now() - activeMillis >= QUIET_AFTER_MILLIS + SILENCE_MILLIS;
    lastBeat = beat;
    if (quiet) {
      graceUntilMillis = host.now() + QUIET_GRACE_MILLIS;
    }
    if (!skip) {
      peers.forEach(peer -> peer.beat(quiet));
    }
  }

  private void updatePeers() {
    if (peersMembershipIndex == log.membershipIndex() && peersAim.equals(replica.aim())) {
      return;
    }
    peersMembershipIndex = log.membershipIndex();
    peersAim = replica.aim();
    Membership membership = log.membership();
    SortedSet<Integer> nodes = membership.named();
    nodes.addAll(peersAim);
    nodes.remove(host.self());
    if (membership.stage() == Membership.Stage.CLOSING) {
      // With this entry a leaving node could neither stand nor vote for one that lacks it.
      nodes.removeIf(node -> membership.from().contains(node) && !membership.isVoter(node));
    }
    peers.removeIf(peer -> !nodes.contains(peer.node()));
    for (int node : nodes) {
      if (peer(node) == null) {
        peers.add(new Progress(replica, this, node));
      }
    }
  }

  private long durableAt(int node) {
    Progress peer = peer(node);
    return node == host.self() ? store.durable() : peer == null ? 0 : peer.durable();
  }

  private long stampReturnedBy(int node) {
    Progress peer = peer(node);
    return node == host.self() ? stamp() : peer == null ? 0 : peer.returnedStamp();
  }

  private boolean isPresent(int node) {
    Progress peer = peer(node);
    return node == host.self() || (peer != null && peer.isPresent());
  }

  private Room roomAt(int node, Room own) {
    Progress peer = peer(node);
    if (isLongSilent(node)) {
      return Room.OVERRUN;
    }
    if (peer != null && peer.room() == Room.AVAILABLE && hasFullStandIn(peer)) {
      return Room.RECLAIMING;
    }
    return node == host.self() ? own : peer == null ? Health.UNKNOWN.room() : peer.room();
  }

  /** Whether it is so late that a follower with no room takes the jobs in its place. */
  private boolean hasFullStandIn(Progress peer) {
    return !peer.isWithin(AdmissionGate.NEEDED_AFTER_MILLIS - HEARTBEAT_MILLIS)
        && peers.stream()
            .anyMatch(other -> other.health().isOutOfRoom() && other.durable() > peer.durable());
  }
}
