package io.tidewater.consensus.raft;

import io.tidewater.consensus.Group;
import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.state.EntryLog;
import io.tidewater.consensus.state.Position;
import io.tidewater.consensus.wal.GroupStore;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a leader's entries and heartbeats, and answers them once a flush. */
final class Follower {
  private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

  private final AdmissionGate admissionGate;

  private final Replica replica;
  private final GroupStore store;
  private final EntryLog log;

  /** The leader of the present term, once it has been heard from. */
  private int leader;

  private long round;
  private long stamp;
  private long matched;
  private long ackedDurable;
  private long leaderCommit;
  private long commitAtLastHeartbeat;
  private boolean ackDue;
  private boolean refusing;
  private boolean needsState;
  private boolean behind = true;
  private boolean contradicted;
  private boolean diverged;
  private boolean mayOwe;

  /** The latest epoch in which the whole log was found to be part of a leader's. */
  private long matchedEpoch;

  /** That of any state which the machine holds beyond the log. */
  private long heldEpoch = Long.MAX_VALUE;

  Follower(Replica replica) {
    this.replica = replica;
    store = replica.store();
    log = store.log();
    admissionGate = new AdmissionGate(replica.host());
  }

  AdmissionGate admissionGate() {
    return admissionGate;
  }

  /** The latest of the present leader's rounds that it has seen. */
  long round() {
    return round;
  }

  boolean mayOwe() {
    return mayOwe;
  }

  void termChanged() {
    mayOwe = false;
    leader = 0;
    round = 0;
    stamp = 0;
    contradicted = false;
    logReplaced();
  }

  /** The state came from the present leader, though its last entry may be of an earlier epoch. */
  void installed() {
    matchedEpoch = Epochs.of(store.term());
  }

  void logReplaced() {
    matched = 0;
    ackedDurable = 0;
    admissionGate.forget();
    needsState = false;
  }

  void receive(int from, RaftMessage.Heartbeat heartbeat) {
    if (!heeds(from, heartbeat.term(), heartbeat.round(), heartbeat.stamp(), heartbeat.quiet())) {
      replica.recovery().askAgain(from);
      return;
    }
    Long lacksBefore = heartbeat.lacksBeforeEpoch();
    if (lacksBefore != null && log.last() > 0 && logEpoch() < lacksBefore) {
      diverge();
      return;
    }
    mayOwe = heartbeat.mayOwe() != null;
    Position previous = heartbeat.previous();
    if (previous == null || matches(previous, heartbeat.round())) {
      ackDue = true;
    } else if (heartbeat.oldest() && previous.index() > store.commit() && mayDiscardLog()) {
      commitWithin(Objects.requireNonNullElse(heartbeat.termEnds(), List.of()));
      needsState = true;
      replica.applier().wantCatchUp(from);
    }
    learnCommit(heartbeat.commit());
    behind = store.applied() < commitAtLastHeartbeat || needsState;
    commitAtLastHeartbeat = heartbeat.commit();
  }

  void receive(int from, RaftMessage.Append append) {
    if (!heeds(from, append.term(), append.round(), append.stamp(), false)
        || !matches(append.previous(), append.round())) {
      return;
    }
    if (append.entries().isEmpty() || !replica.health().accepting()) {
      ackDue = true;
    } else {
      take(append);
      replica.host().sharedSync().followed();
    }
    learnCommit(append.commit());
  }

  /** The leader sends nothing to a replica that has refused, until it hears otherwise. */
  void tick() {
    if (refusing) {
      replica.markDirty();
    }
  }

  void flush() {
    if (leader == 0 || contradicted || hasDiverged() || !replica.recovery().isSettled()) {
      return;
    }
    // The entries may readmit a run, which this node must then remember.
    long vouched = replica.host().runs().areStored() ? matched : ackedDurable;
    long durable = Math.min(vouched, store.durable());
    if (ackDue || durable > ackedDurable || (refusing && replica.health().accepting())) {
      ackDue = false;
      ackedDurable = durable;
      replica.send(
          leader,
          new RaftMessage.Ack(
              store.group(), store.term(), round, stamp, matched, durable, health()));
    }
  }

  void holdsStateOf(long term) {
    heldEpoch = Math.min(heldEpoch, Epochs.of(term));
  }

  long heldTerm() {
    long epoch = log.last() == 0 ? heldEpoch : Math.min(heldEpoch, logEpoch());
    return epoch == Long.MAX_VALUE ? Group.HOLDS_NOTHING : Epochs.firstTermOf(epoch);
  }

  private long logEpoch() {
    return Math.max(matchedEpoch, Epochs.of(log.end().term()));
  }

  void diverge() {
    if (!diverged) {
      LOG.error(
          "Group {} went on at an operator's risk without what this node holds", store.group());
    }
    diverged = true;
  }

  boolean hasDiverged() {
    return diverged || heldEpoch < Epochs.of(store.term());
  }

  String trouble() {
    if (contradicted || hasDiverged()) {
      return "it may hold saved jobs that the leader, node %d, lacks, as after an accepted risk; keep its data directory"
          .formatted(leader);
    }
    if (replica.leader() == 0) {
      return "no leader; it needs a majority of nodes " + log.membership().named();
    }
    if (waitsForSpace()) {
      return "its disk has no room for what the leader, node %d, has added".formatted(leader);
    }
    if (needsState) {
      return "too far behind for the log; fetching the state of node " + leader;
    }
    // A healthy follower under load may be one heartbeat behind, but never by a whole window.
    boolean lacksEntries = behind && (matched < commitAtLastHeartbeat || !replica.health().ready());
    return lacksEntries || store.applied() == 0
        ? "catching up with node %d: at entry %d of %d"
            .formatted(leader, store.applied(), leaderCommit)
        : "";
  }

  /** Notes who leads, and returns whether this replica may act on what it says. */
  private boolean heeds(int from, long term, long leaderRound, long leaderStamp, boolean quiet) {
    if (term < store.term()) {
      replica.send(
          from, new RaftMessage.Reject(store.group(), store.term(), 0, log.end(), Health.UNKNOWN));
      return false;
    }
    if (replica.isLeader()) {
      // Only an accepted risk can give a term two leaders. A new term puts that right.
      replica.observeTerm(term + 1);
      return false;
    }
    if (replica.leader() != from) {
      // What it heard before says nothing of how far this leader has got.
      behind = true;
      commitAtLastHeartbeat = Long.MAX_VALUE;
    }
    if (leaderStamp > 0) {
      replica.lastFollowed().renew();
    }
    leader = from;
    round = Math.max(round, leaderRound);
    stamp = Math.max(stamp, leaderStamp);
    replica.election().heardFrom(from, quiet);
    return replica.recovery().isSettled() && !contradicted && !hasDiverged();
  }

  private boolean matches(Position previous, long leaderRound) {
    if (log.contains(previous)) {
      matched = Math.max(matched, previous.index());
      needsState = false;
      if (matched == log.last()) {
        matchedEpoch = Epochs.of(store.term());
      }
      return true;
    }
    if (previous.index() <= log.last() && !mayDiscardLog()) {
      return false;
    }
    Position hint = hintFor(previous);
    if (hint != null) {
      replica.send(
          leader, new RaftMessage.Reject(store.group(), store.term(), leaderRound, hint, health()));
    }
    return false;
  }

  private @Nullable Position hintFor(Position previous) {
    if (previous.index() < log.base()) {
      return log.positionAt(Math.max(store.commit(), log.base()));
    }
    if (previous.index() <= store.commit()) {
      contradict(previous.index());
      return null;
    }
    long index = log.lastNotAfter(new Position(previous.term(), previous.index() - 1));
    return log.positionAt(Math.max(index, store.commit()));
  }

  private void take(RaftMessage.Append append) {
    List<Entry> entries = append.entries();
    long index = append.previous().index();
    int known = 0;
    while (known < entries.size()
        && index < log.last()
        && log.termAt(index + 1) == entries.get(known).term()) {
      known++;
      index++;
    }
    List<Entry> lacking = entries.subList(known, entries.size());
    if (!lacking.isEmpty() && index < log.last() && !mayDiscardLog()) {
      return;
    }
    if (!lacking.isEmpty() && index < store.commit()) {
      contradict(index + 1);
      return;
    }
    int admitted = admissionGate.admit(lacking, index + 1, Math.max(leaderCommit, append.commit()));
    if (admitted > 0 && index < log.last()) {
      LOG.debug("Group {} drops its uncommitted entries from {}", store.group(), index + 1);
      store.truncateAfter(index);
    }
    for (Entry entry : lacking.subList(0, admitted)) {
      replica.append(entry);
      // A debtor passes on its own cut entries, and its heartbeats cannot say that a debt may
      // stand.
      if (entry.term() < store.term() && replica.applier().isCut(entry)) {
        store.noteCutEntry();
      }
    }
    matched = Math.max(matched, index + admitted);
    ackDue |= admitted < lacking.size();
  }

  boolean waitsForSpace() {
    return !replica.isLeader() && admissionGate.isClosedAfter(matched, leaderCommit);
  }

  /**
   * A leader has every committed entry, unless a loss has been accepted since this log was written.
   * If one has, the replica diverges instead.
   */
  private boolean mayDiscardLog() {
    if (log.last() > 0 && logEpoch() < Epochs.of(store.term())) {
      diverge();
    }
    return !diverged;
  }

  /** Harmless if the leader is a deposed one, whose successor's checkpoint this replica holds. */
  private void contradict(long index) {
    LOG.warn("Node {} contradicts committed entry {} of group {}", leader, index, store.group());
    contradicted = true;
  }

  /**
   * A fetched state replaces the log, so what was committed of that is applied first. An entry that
   * has a committed one's term and no later index came before it in the same leader's log.
   */
  private void commitWithin(List<Position> termEnds) {
    for (Position end : termEnds) {
      long index = log.lastNotAfter(end);
      if (index <= end.index()
          && log.termAt(index) == end.term()
          && Epochs.of(end.term()) == Epochs.of(store.term())) {
        store.commitThrough(index);
      }
    }
  }

  private void learnCommit(long commit) {
    leaderCommit = Math.max(leaderCommit, commit);
    store.commitThrough(Math.min(commit, matched));
  }

  private Health health() {
    Health health = replica.health();
    refusing = !health.accepting();
    return health;
  }
}
