package io.tidewater.consensus.raft;

import io.tidewater.consensus.Standing;
import io.tidewater.consensus.state.HardState;
import io.tidewater.consensus.state.Position;
import io.tidewater.consensus.wal.GroupStore;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The returning-replica rule. A replica cannot tell from its disk that the disk is old, and nothing
 * on its machine can, so in each incarnation it neither votes nor acknowledges until it has
 * settled: by answers from all its peers, by a leader's readmission, by the keeper of its {@link
 * Farewell}, or by an operator's word. Settling gives it a term and a floor that stand in for
 * whatever it may have forgotten. If the answers show that a majority has lost entries, it waits
 * for the operator.
 */
final class ReplicaRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRecovery.class);
  private static final long ASK_MILLIS = 200;

  /** A disk from when this node was the only voter names nobody to ask, but others may call. */
  private static final long SOLE_VOTER_LISTEN_MILLIS = 1000;

  /** Nobody may reach the floor, if the node that set it has since lost an unsynced tail. */
  private static final long FLOOR_DOUBT_MILLIS = 1000;

  /**
   * Long enough for empty nodes to start. After it, the group may have gone on without this replica
   * and had another loss.
   */
  private static final long OUT_OF_TOUCH_MILLIS = 60_000;

  /** Every copy of a new group is empty too, until one of them founds it. */
  private static final long FOUNDING_MILLIS = 3000;

  /** A node that was heard this shortly before an acceptance was there for it. */
  private static final long PRESENT_MILLIS = 1000;

  private final Replica replica;
  private final RaftNode host;
  private final GroupStore store;
  private final TreeMap<Integer, RaftMessage.RecoveryResponse> answers = new TreeMap<>();
  private final SortedSet<Integer> callers = new TreeSet<>();
  private List<Integer> holders = List.of();
  private @Nullable String doubt;
  private boolean settledSinceStart;
  private boolean asking;
  private boolean lossLogged;

  /**
   * Not null from an operator's acceptance until the group has a leader: the nodes that were silent
   * then, and have been since. The best copy may yet be set aside, which is part of the same loss.
   */
  private @Nullable SortedSet<Integer> givenUp;

  private final SortedSet<Integer> heardSinceInTouch = new TreeSet<>();
  private final Map<Integer, Long> heardAtMillis = new HashMap<>();
  private long acceptedAtMillis;
  private long inTouchAtMillis;
  private long epochUsedBefore;
  private long nonce;
  private long sinceMillis;
  private long askAtMillis;

  ReplicaRecovery(Replica replica) {
    this.replica = replica;
    host = replica.host();
    store = replica.store();
    sinceMillis = host.now();
    inTouchAtMillis = sinceMillis;
  }

  boolean isSettled() {
    return settledSinceStart && store.hardState().hasSettledSinceLoss();
  }

  /** Begins a round of requests to which no earlier answer counts. */
  void restart() {
    LOG.debug("Group {} asks its peers", store.group());
    asking = true;
    lossLogged = false;
    nonce = host.platform().random().nextLong();
    answers.clear();
    sinceMillis = host.now();
    askAtMillis = sinceMillis;
  }

  /** As after a restart. */
  void unsettle() {
    settledSinceStart = false;
    restart();
  }

  void peerReplaced(int node) {
    answers.remove(node);
    // The operator has judged what that run had. Its successor may have lost more.
    if (heardAtMillis.getOrDefault(node, Long.MIN_VALUE) >= acceptedAtMillis - PRESENT_MILLIS) {
      givenUp = null;
    }
  }

  void endAcceptanceIfOver() {
    if (replica.leader() != 0 || holders.size() <= 1) {
      inTouchAtMillis = host.now();
    }
    if (replica.leader() != 0 || host.now() - inTouchAtMillis >= OUT_OF_TOUCH_MILLIS) {
      givenUp = null;
    }
  }

  /** It is in touch each time that it has heard from a majority. */
  private void noteContact(int node) {
    // After a pause, messages may come before the next tick.
    endAcceptanceIfOver();
    heardSinceInTouch.add(node);
    if (heardSinceInTouch.size() >= holders.size() / 2) {
      heardSinceInTouch.clear();
      inTouchAtMillis = host.now();
    }
  }

  void tick() {
    // Voters that are all empty leave it to the longest log, which may be a learner's.
    if (isAtEase() && (givenUp == null || store.log().membership().isVoter(host.self()))) {
      asking = false;
      sinceMillis = host.now();
      return;
    }
    if (!asking && (!isSettled() || host.now() - sinceMillis >= FLOOR_DOUBT_MILLIS)) {
      restart();
    }
    if (asking && host.now() >= askAtMillis) {
      askAtMillis = host.now() + ASK_MILLIS;
      SortedSet<Integer> nodes = heard().latestMembership().named();
      nodes.addAll(callers);
      nodes.addAll(replica.aim());
      nodes.addAll(awaited());
      nodes.forEach(this::ask);
      settleIfAnswered();
    }
  }

  /** An empty replica learns only in this way whom to ask. */
  void heardOf(int node) {
    if (replica.leader() == 0) {
      heardAtMillis.put(node, host.now());
      noteContact(node);
    }
    if (givenUp != null) {
      givenUp.remove(node);
    }
    if (!isSettled() && callers.add(node)) {
      ask(node);
    }
  }

  /** What a leader gets in place of an acknowledgement. */
  void askAgain(int leader) {
    if (!isSettled()) {
      ask(leader);
    }
  }

  void receive(int from, RaftMessage.RecoveryResponse answer) {
    if (asking && answer.nonce() == nonce) {
      SortedSet<Integer> asked = awaited();
      answers.put(from, answer);
      shareAcceptance(answer.givenUp());
      awaited().stream().filter(node -> !asked.contains(node)).forEach(this::ask);
      settleIfAnswered();
    }
  }

  void receive(RaftMessage.Readmit readmit) {
    if (asking && !isSettled() && readmit.nonce() == nonce) {
      LOG.debug("Group {} is readmitted by its leader", store.group());
      settle(readmit.term(), readmit.floor());
    }
  }

  void placedOn(List<Integer> nodes) {
    holders = List.copyOf(nodes);
  }

  RaftMessage.RecoveryResponse answerTo(long recoveryNonce) {
    return new RaftMessage.RecoveryResponse(
        store.group(),
        store.term(),
        recoveryNonce,
        store.log().end(),
        store.log().membership(),
        store.hardState().lostThrough(),
        isEmptyReplica() ? holders : List.of(),
        givenUp == null ? null : List.copyOf(givenUp));
  }

  void noteIfCaughtUp() {
    HardState hardState = store.hardState();
    if (hardState.lostEntries()
        && isSettled()
        && !isBelowFloor()
        && store.durable() >= Math.min(hardState.floor().index(), store.log().last())) {
      replica.save(hardState.caughtUp());
    }
  }

  void doubtIfAlone(@Nullable String reason) {
    doubt = reason;
  }

  void acceptRisk(long epochUsed) {
    epochUsedBefore = epochUsed;
    inTouchAtMillis = host.now();
    giveUp(isAtEase() ? List.of() : awaited());
    if (!isAtEase()) {
      goOnAtRisk();
    }
  }

  private void giveUp(Collection<Integer> nodes) {
    if (givenUp == null) {
      givenUp = new TreeSet<>();
      acceptedAtMillis = host.now();
    }
    givenUp.addAll(nodes);
  }

  /** A replica that has left the group must not found it anew beside the others. */
  private void shareAcceptance(@Nullable List<Integer> nodes) {
    if (nodes != null && holders.contains(host.self())) {
      giveUp(nodes);
    }
  }

  Optional<Standing> standing() {
    if (!isSettled()) {
      return Optional.empty();
    }
    // Nobody counts on a leader's copy of what it has not committed.
    Position promised =
        replica.servingTerm() != 0 ? store.log().positionAt(store.commit()) : store.log().end();
    Position floor = store.hardState().floor();
    // A group with a leader can lose only what is set aside now, and that is salvaged.
    List<Integer> accepted =
        givenUp != null ? List.copyOf(givenUp) : replica.leader() != 0 ? List.of() : null;
    return Optional.of(
        new Standing(
            store.group(),
            host.runs().own(),
            store.term(),
            floor.isBefore(promised) ? promised : floor,
            accepted));
  }

  void resume(Standing standing) {
    host.runs().resume(standing.run());
    inTouchAtMillis = host.now();
    settle(standing.term(), standing.floor());
    shareAcceptance(standing.givenUp());
  }

  boolean awaitsLongerLog() {
    return isSettled() && replica.leader() == 0 && isBelowFloor();
  }

  private boolean isAtEase() {
    return isSettled() && !awaitsLongerLog();
  }

  private void goOnAtRisk() {
    RecoveryResponses heard = heard();
    boolean founds = !heard.hasVoter();
    if (founds && (heard.mostAdvanced() != host.self() || !awaited().isEmpty())) {
      return;
    }
    LOG.warn("Group {} goes on at an operator's risk: {}", store.group(), trouble());
    long term =
        Epochs.firstTermAfter(Math.max(heard.highestTerm(), Epochs.firstTermOf(epochUsedBefore)));
    if (founds) {
      replica.found(term);
    } else {
      settle(term, heard.floor());
    }
  }

  void settle(long term, Position floor) {
    boolean wasSettled = isSettled();
    replica.observeTerm(term);
    int vote = wasSettled ? store.hardState().vote() : HardState.FORFEITED;
    boolean lacksEntries = !isIntact() && store.log().end().isBefore(floor);
    replica.save(store.hardState().settling(vote, floor, lacksEntries));
    settledSinceStart = true;
    replica.lastFollowed().renew();
    host.runs().tookPart();
    asking = false;
    sinceMillis = host.now();
    answers.clear();
    callers.clear();
  }

  @Nullable String trouble() {
    String loss = majorityLoss();
    if (loss != null) {
      return loss;
    }
    if (isSettled()) {
      return awaitsLongerLog()
          ? "no leader; it votes only for a node whose log reaches entry %d of term %d, which it may once have acknowledged"
              .formatted(store.hardState().floor().index(), store.hardState().floor().term())
          : null;
    }
    RecoveryResponses heard = heard();
    if (heard.latestMembership().named().isEmpty()) {
      return isEveryCopyEmpty(heard)
          ? "every copy is empty, so all that it held may be gone. " + remedy()
          : "empty; waiting to hear from a replica that knows the group";
    }
    String why =
        !isIntact()
            ? "its disk lacks entries that it may have acknowledged"
            : "it has restarted, and cannot tell whether its disk is an old one";
    if (!awaited().isEmpty()) {
      return why + "; waiting for nodes " + awaited() + " to answer, or for a leader to readmit it";
    }
    return why + "; " + Objects.requireNonNullElse(doubt, "listening for peers");
  }

  private void ask(int node) {
    if (asking && node != host.self()) {
      replica.send(node, new RaftMessage.RecoveryRequest(store.group(), store.term(), nonce));
    }
  }

  private void settleIfAnswered() {
    RecoveryResponses heard = heard();
    if (givenUp != null && givenUp.containsAll(awaited()) && needsAcceptance(heard)) {
      goOnAtRisk();
      return;
    }
    SortedSet<Integer> named = heard.latestMembership().named();
    if (isEveryCopyEmpty(heard) && host.now() - sinceMillis >= FOUNDING_MILLIS) {
      logLoss();
    }
    if (named.isEmpty() || !awaited().isEmpty() || isAtEase()) {
      return;
    }
    if (!heard.lostMajority().isEmpty()) {
      logLoss();
      return;
    }
    boolean alone = named.size() == 1 && named.contains(host.self());
    if (alone && (doubt != null || host.now() - sinceMillis < SOLE_VOTER_LISTEN_MILLIS)) {
      return;
    }
    LOG.debug(
        "Group {} has heard from all its peers, and takes floor {}", store.group(), heard.floor());
    settle(heard.highestTerm(), heard.floor());
  }

  private boolean isEveryCopyEmpty(RecoveryResponses heard) {
    return heard.latestMembership().named().isEmpty() && !holders.isEmpty() && awaited().isEmpty();
  }

  private void logLoss() {
    if (!lossLogged) {
      LOG.error("Group {} waits for an operator: {}", store.group(), trouble());
    }
    lossLogged = true;
  }

  private boolean needsAcceptance(RecoveryResponses heard) {
    boolean waitsInVain =
        !isSettled() || (isBelowFloor() && heard.floor().isBefore(store.hardState().floor()));
    return replica.leader() == 0
        && (!heard.hasVoter()
            || (waitsInVain && !(awaited().isEmpty() && heard.lostMajority().isEmpty())));
  }

  private @Nullable String majorityLoss() {
    if (!asking || !awaited().isEmpty()) {
      return null;
    }
    RecoveryResponses heard = heard();
    List<Integer> lost = heard.lostMajority();
    if (lost.isEmpty()) {
      return null;
    }
    Position end = heard.furthestEnd();
    return "nodes %s, a majority, have lost data. The best copy left is node %d's, and whatever was saved after its entry %d of term %d may be gone. %s"
        .formatted(lost, heard.mostAdvanced(), end.index(), end.term(), remedy());
  }

  private String remedy() {
    return "Put a lost data directory back, or else run: tidewater node accept-risk %d --yes"
        .formatted(store.group());
  }

  private RecoveryResponses heard() {
    return new RecoveryResponses(host.self(), answerTo(nonce), answers);
  }

  private SortedSet<Integer> awaited() {
    return heard().awaited(replica.aim());
  }

  private boolean isBelowFloor() {
    return store.log().end().isBefore(store.hardState().floor());
  }

  /**
   * It may have left the group, deleted its log, and be joining again. An old disk's membership
   * still names it, but it knows nothing of what happened since. The nodes in its map do.
   */
  private boolean isEmptyReplica() {
    return store.log().last() == 0 || (store.hardState().lostEntries() && isBelowFloor());
  }

  private boolean isIntact() {
    return store.hardState().lostThrough().equals(Position.START) && store.log().last() > 0;
  }
}
