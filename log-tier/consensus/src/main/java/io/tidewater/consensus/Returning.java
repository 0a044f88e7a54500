package io.tidewater.consensus;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The returning-replica rule. A replica cannot tell from its disk that the disk is old, and nothing
 * on its machine can, so in each life it neither votes nor acknowledges until it has settled: by
 * answers from all its peers, by a leader's readmission, by the keeper of its {@link Farewell}, or
 * by an operator's word. Settling gives it a term and a floor that stand in for whatever it may
 * have forgotten.
 */
final class Returning {
  private static final Logger LOG = LoggerFactory.getLogger(Returning.class);
  private static final long ASK_MILLIS = 200;

  /** A disk from when this node was the only voter names nobody to ask, but others may call. */
  private static final long SOLE_VOTER_LISTEN_MILLIS = 1000;

  /** Nobody may reach the floor, if the node that set it has since lost an unsynced tail. */
  private static final long FLOOR_DOUBT_MILLIS = 1000;

  private final Replica replica;
  private final Host host;
  private final Store store;
  private final TreeMap<Integer, Signal.Answer> answers = new TreeMap<>();
  private final SortedSet<Integer> callers = new TreeSet<>();
  private List<Integer> holders = List.of();
  private @Nullable String doubt;
  private boolean settledInThisLife;
  private boolean polling;
  private long nonce;
  private long sinceMillis;
  private long askAtMillis;

  Returning(Replica replica) {
    this.replica = replica;
    host = replica.host;
    store = replica.store;
    sinceMillis = host.now();
  }

  boolean isSettled() {
    return settledInThisLife && store.standing().hasSettledSinceLoss();
  }

  /** Begins a poll to which no earlier answer counts. */
  void restart() {
    LOG.debug("Group {} polls its peers", store.group);
    polling = true;
    nonce = host.platform.random().nextLong();
    answers.clear();
    sinceMillis = host.now();
    askAtMillis = sinceMillis;
  }

  void tick() {
    if (isSettled() && (replica.leader() != 0 || !isBelowFloor())) {
      polling = false;
      sinceMillis = host.now();
      return;
    }
    if (!polling && (!isSettled() || host.now() - sinceMillis >= FLOOR_DOUBT_MILLIS)) {
      restart();
    }
    if (polling && host.now() >= askAtMillis) {
      askAtMillis = host.now() + ASK_MILLIS;
      SortedSet<Integer> nodes = latestMembership().named();
      nodes.addAll(callers);
      nodes.addAll(replica.aim());
      nodes.addAll(awaited());
      nodes.forEach(this::ask);
      settleIfAnswered();
    }
  }

  /** An empty replica learns only in this way whom to ask. */
  void heardOf(int node) {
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

  void receive(int from, Signal.Answer answer) {
    if (polling && answer.nonce() == nonce) {
      SortedSet<Integer> asked = awaited();
      answers.put(from, answer);
      awaited().stream().filter(node -> !asked.contains(node)).forEach(this::ask);
      settleIfAnswered();
    }
  }

  void receive(Signal.Readmit readmit) {
    if (polling && !isSettled() && readmit.nonce() == nonce) {
      LOG.debug("Group {} is readmitted by its leader", store.group);
      settle(readmit.term(), readmit.floor());
    }
  }

  void placedOn(List<Integer> nodes) {
    holders = List.copyOf(nodes);
  }

  Membership membershipToTell() {
    Membership own = store.log.membership();
    return isHollow() ? own.referral(host.self, holders) : own;
  }

  void noteIfCaughtUp() {
    Standing standing = store.standing();
    if (standing.lostEntries()
        && isSettled()
        && !isBelowFloor()
        && store.durable >= Math.min(standing.floor().index(), store.log.last())) {
      replica.save(standing.caughtUp());
    }
  }

  void doubtIfAlone(@Nullable String reason) {
    doubt = reason;
  }

  void acceptRisk() {
    if (!isSettled() || isBelowFloor()) {
      LOG.warn("Group {} goes on at an operator's risk: {}", store.group, trouble());
      settle(highestTerm(), Position.START);
    }
  }

  void settle(long term, Position floor) {
    boolean wasSettled = isSettled();
    replica.observeTerm(term);
    int vote = wasSettled ? store.standing().vote() : Standing.FORFEITED;
    boolean lacksEntries = !isIntact() && store.log.end().isBefore(floor);
    replica.save(store.standing().settling(vote, floor, lacksEntries));
    settledInThisLife = true;
    polling = false;
    sinceMillis = host.now();
    answers.clear();
    callers.clear();
  }

  @Nullable String trouble() {
    if (isSettled()) {
      return replica.leader() == 0 && isBelowFloor()
          ? "no leader; it votes only for a node whose log reaches entry %d of term %d, which it may once have acknowledged"
              .formatted(store.standing().floor().index(), store.standing().floor().term())
          : null;
    }
    if (latestMembership().named().isEmpty()) {
      return "empty; waiting to hear from a replica that knows the group";
    }
    String why =
        store.standing().lostEntries() || store.log.last() == 0
            ? "its disk lacks entries that it may have acknowledged"
            : "it has restarted, and cannot tell whether its disk is an old one";
    if (!awaited().isEmpty()) {
      return why + "; waiting for nodes " + awaited() + " to answer, or for a leader to readmit it";
    }
    if (!isIntact()) {
      return why + "; it has no peer to get them from";
    }
    return why + "; " + Objects.requireNonNullElse(doubt, "listening for peers");
  }

  private void ask(int node) {
    if (polling && node != host.self) {
      replica.send(node, new Signal.Poll(store.group, store.term(), nonce));
    }
  }

  private void settleIfAnswered() {
    SortedSet<Integer> named = latestMembership().named();
    if (named.isEmpty() || !awaited().isEmpty()) {
      return;
    }
    boolean alone = named.size() == 1 && named.contains(host.self);
    if (alone
        && (!isIntact() || doubt != null || host.now() - sinceMillis < SOLE_VOTER_LISTEN_MILLIS)) {
      return;
    }
    // A learner's log may be the longest, but nothing is committed for being there alone.
    Position floor = Position.START;
    for (Map.Entry<Integer, Signal.Answer> entry : answers.entrySet()) {
      Signal.Answer answer = entry.getValue();
      if (answer.membership().isVoter(entry.getKey()) && floor.isBefore(answer.last())) {
        floor = answer.last();
      }
    }
    if (isSettled()) {
      LOG.debug("Group {} replaces its floor with {}", store.group, floor);
    } else {
      LOG.debug("Group {} has heard from all its peers, and takes floor {}", store.group, floor);
    }
    settle(highestTerm(), floor);
  }

  private SortedSet<Integer> awaited() {
    SortedSet<Integer> awaited = latestMembership().named();
    if (isHollow()) {
      awaited.addAll(holders);
    }
    for (boolean grew = true; grew; ) {
      grew = false;
      for (Map.Entry<Integer, Signal.Answer> answer : answers.entrySet()) {
        Membership told = answer.getValue().membership();
        grew |= told.isReferral() && awaited.contains(answer.getKey()) && awaited.addAll(told.to());
      }
    }
    if (awaited.size() == 1 && awaited.contains(host.self)) {
      // The disk may be from before the group gained the voters that it was founded to have.
      awaited.addAll(replica.aim());
    }
    awaited.removeAll(answers.keySet());
    awaited.remove(host.self);
    return awaited;
  }

  /** That of the most advanced log known. */
  private Membership latestMembership() {
    Position best = store.log.end();
    Membership membership = store.log.membership();
    for (Signal.Answer answer : answers.values()) {
      if (best.isBefore(answer.last())) {
        best = answer.last();
        membership = answer.membership();
      }
    }
    return membership;
  }

  private long highestTerm() {
    return answers.values().stream().mapToLong(Signal.Answer::term).max().orElse(0);
  }

  private boolean isBelowFloor() {
    return store.log.end().isBefore(store.standing().floor());
  }

  /**
   * It may have left the group, deleted its log, and be joining again. An old disk's membership
   * still names it, but it knows nothing of what happened since. The nodes in its map do.
   */
  private boolean isHollow() {
    return store.log.last() == 0 || (store.standing().lostEntries() && isBelowFloor());
  }

  private boolean isIntact() {
    return !store.standing().lostEntries() && store.log.last() > 0;
  }
}
