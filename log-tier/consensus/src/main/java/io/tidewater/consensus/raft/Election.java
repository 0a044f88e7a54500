package io.tidewater.consensus.raft;

import io.tidewater.consensus.state.HardState;
import io.tidewater.consensus.state.Membership;
import io.tidewater.consensus.wal.GroupStore;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Watches the leader, stands for election when it is gone, and votes. */
final class Election {
  private static final long SILENCE_MILLIS = 350;
  private static final long QUIET_SILENCE_MILLIS = 750;

  /** Once the connection to the leader is known to be broken, one missed heartbeat is enough. */
  private static final long BROKEN_SILENCE_MILLIS = 100;

  private static final long JITTER_MILLIS = 200;

  /** Pre-votes settle most ties, so a first try needs less of it. */
  private static final int FIRST_JITTER_PARTS = 4;

  private static final long RETRY_MILLIS = 100;
  private static final long HANDICAP_MILLIS_MAX = 1000;
  private static final int DOUBLINGS_MAX = 5;

  private enum Phase {
    WATCHING,
    PRE_VOTE,
    CANDIDATE
  }

  private record Ballot(int candidate, RaftMessage.Vote vote) {}

  private final Replica replica;
  private final RaftNode host;
  private final GroupStore store;
  private final Set<Integer> granted = new HashSet<>();
  private final Set<Integer> voided = new HashSet<>();
  private Phase phase = Phase.WATCHING;
  private long nonce;
  private int leader;
  private int silentLeader;
  private boolean leaderQuiet;
  private long heardMillis;
  private long jitterMillis;
  private long standAtMillis;
  private int termsWithoutLeader;
  private @Nullable Ballot unsentBallot;

  Election(Replica replica) {
    this.replica = replica;
    host = replica.host();
    store = replica.store();
    waitFor(RETRY_MILLIS);
  }

  int leader() {
    return leader;
  }

  /** The last leader that this replica followed, if that fell silent; else 0. */
  int silentLeader() {
    return silentLeader;
  }

  void heardFrom(int node, boolean quiet) {
    silentLeader = 0;
    phase = Phase.WATCHING;
    leader = node;
    leaderQuiet = quiet;
    heardMillis = host.now();
    termsWithoutLeader = 0;
  }

  /** Gives up any candidacy, and allows another node the time to finish its own. */
  void standDown() {
    phase = Phase.WATCHING;
    leader = 0;
    unsentBallot = null;
    waitFor(RETRY_MILLIS << Math.min(termsWithoutLeader, DOUBLINGS_MAX));
  }

  void leaderResigned() {
    if (leader != 0) {
      leader = 0;
      waitFor(0);
    }
  }

  void tick() {
    if (leader != 0) {
      // A trailing follower cannot win, so the wait is often for the later of the two.
      long jitter = jitterMillis / FIRST_JITTER_PARTS;
      if (host.now() - heardMillis < silenceLimitMillis() + jitter + handicapMillis()) {
        return;
      }
      silentLeader = leader;
      leader = 0;
      standAtMillis = host.now();
    }
    boolean due = host.now() >= standAtMillis || (phase == Phase.WATCHING && isSoleVoter());
    // A new candidacy would only queue another write behind the one that this one waits for.
    if (due && mayStand() && store.isHardStateDurable()) {
      waitFor(RETRY_MILLIS);
      canvass(Phase.PRE_VOTE);
    }
  }

  void timeoutNow() {
    if (mayStand() && !replica.isLeader() && !host.isLeaving()) {
      stand();
    }
  }

  /** Votes count, this replica's own too, only once they are on disk. */
  void flush() {
    if (phase == Phase.PRE_VOTE && hasWon()) {
      stand();
    }
    if (!store.isHardStateDurable()) {
      return;
    }
    if (unsentBallot != null) {
      replica.send(unsentBallot.candidate, unsentBallot.vote);
      unsentBallot = null;
    }
    if (phase == Phase.CANDIDATE && hasWon()) {
      phase = Phase.WATCHING;
      termsWithoutLeader = 0;
      replica.lead();
    }
  }

  void receive(int from, RaftMessage.VoteRequest request) {
    if (!replica.recovery().isSettled()) {
      return;
    }
    HardState hardState = store.hardState();
    boolean eligible =
        request.term() >= hardState.term()
            && !request.last().isBefore(store.log().end())
            && !request.last().isBefore(hardState.floor());
    boolean grant =
        eligible
            && (request.preVote()
                ? !hasLiveLeader()
                : hardState.vote() == HardState.UNCAST || hardState.vote() == from);
    RaftMessage.Vote vote =
        new RaftMessage.Vote(store.group(), hardState.term(), request.nonce(), grant);
    if (grant && !request.preVote()) {
      replica.save(hardState.voting(hardState.term(), from));
      termsWithoutLeader++;
      standDown();
      unsentBallot = new Ballot(from, vote);
      return;
    }
    replica.send(from, vote);
    if (request.preVote()
        && phase == Phase.PRE_VOTE
        && request.last().isBefore(store.log().end())) {
      // It cannot win, but has lost the leader too, and so will now grant what it may have refused.
      standAtMillis = Math.min(standAtMillis, host.now() + handicapMillis());
    }
    // Of two that try at once, one gives way, or they would split the real vote.
    if (grant
        && phase != Phase.CANDIDATE
        && (phase == Phase.WATCHING
            || from < host.self()
            || !store.log().end().equals(request.last()))) {
      phase = Phase.WATCHING;
      leader = 0;
      if (standAtMillis < host.now() + RETRY_MILLIS) {
        waitFor(RETRY_MILLIS);
      }
    }
  }

  void receive(int from, RaftMessage.Vote vote) {
    if (vote.granted() && vote.nonce() == nonce && !voided.contains(from)) {
      granted.add(from);
    }
  }

  /** The node may have forgotten the vote that it gave, or that is still on its way. */
  void voidVoteOf(int node) {
    if (phase == Phase.CANDIDATE) {
      granted.remove(node);
      voided.add(node);
    }
  }

  private void stand() {
    termsWithoutLeader++;
    replica.observeTerm(store.term() + 1);
    replica.save(store.hardState().voting(store.term(), host.self()));
    canvass(Phase.CANDIDATE);
  }

  private void canvass(Phase next) {
    phase = next;
    nonce = host.platform().random().nextLong();
    granted.clear();
    voided.clear();
    granted.add(host.self());
    Membership membership = store.log().membership();
    RaftMessage request =
        new RaftMessage.VoteRequest(
            store.group(), store.term(), nonce, next == Phase.PRE_VOTE, store.log().end());
    for (int node : membership.named()) {
      if (node != host.self() && membership.isVoter(node)) {
        replica.send(node, request);
      }
    }
    replica.markDirty();
  }

  private boolean hasWon() {
    return store.log().membership().hasQuorum(granted::contains);
  }

  private boolean mayStand() {
    return replica.recovery().isSettled()
        && !replica.hasDiverged()
        && store.log().membership().isVoter(host.self())
        && !store.log().end().isBefore(store.hardState().floor());
  }

  private boolean isSoleVoter() {
    return store.log().membership().hasQuorum(node -> node == host.self());
  }

  private boolean hasLiveLeader() {
    // A little short of the limit, since two followers do not hear a heartbeat at the same moment.
    return replica.isLeader()
        || (leader != 0 && host.now() - heardMillis < silenceLimitMillis() * 4 / 5);
  }

  private long silenceLimitMillis() {
    if (isLeaderBroken()) {
      return BROKEN_SILENCE_MILLIS;
    }
    return leaderQuiet ? QUIET_SILENCE_MILLIS : SILENCE_MILLIS;
  }

  private boolean isLeaderBroken() {
    return host.platform().network().isBroken(leader);
  }

  /** A node that would lead badly lets the others try first. */
  private long handicapMillis() {
    if (host.shunsTheLead()) {
      return HANDICAP_MILLIS_MAX;
    }
    return Math.min(HANDICAP_MILLIS_MAX, host.wal().lagMillis())
        + (host.isLeaving() || replica.hasMuchToApply() ? JITTER_MILLIS : 0);
  }

  private void waitFor(long millis) {
    jitterMillis = host.platform().random().nextLong(JITTER_MILLIS);
    standAtMillis = host.now() + millis + jitterMillis + handicapMillis();
  }
}
