package io.tidewater.consensus.raft;

import io.tidewater.consensus.state.HardState;
import io.tidewater.consensus.state.Membership;
import io.tidewater.consensus.wal.GroupStore;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Watches the leader, stands for election when it is gone, and votes.
 *
 * <p>A vote may take any time to reach the voter's disk, so no timer ends a candidacy. Only a later
 * term does, which takes a majority's pre-votes, and a replica gives none while it writes a vote.
 */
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

  /** The answers to one request for votes or pre-votes. */
  private static final class Tally {
    final long nonce;
    final Set<Integer> granted = new HashSet<>();
    final Set<Integer> voided = new HashSet<>();
    long lastFollowedAtMillis = Long.MIN_VALUE;

    Tally(long nonce) {
      this.nonce = nonce;
    }
  }

  private record Ballot(int candidate, RaftMessage.Vote vote) {}

  private final Replica replica;
  private final RaftNode host;
  private final GroupStore store;

  /** For the next term, while this replica asks whether it could win that. */
  private @Nullable Tally preVotes;

  /** For the present term, while this replica is a candidate in it. */
  private @Nullable Tally votes;

  private int leader;

  /** The last leader that this replica followed, if that fell silent; else 0. */
  private int silentLeader;

  private boolean leaderQuiet;
  private boolean heirCannotWin;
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

  void heardFrom(int node, boolean quiet) {
    silentLeader = 0;
    heirCannotWin = false;
    stopCanvassing();
    leader = node;
    leaderQuiet = quiet;
    heardMillis = host.now();
    termsWithoutLeader = 0;
  }

  /** Gives up any candidacy, and allows another node the time to finish its own. */
  void standDown() {
    stopCanvassing();
    leader = 0;
    unsentBallot = null;
    waitForOutcome();
  }

  void leaderResigned() {
    if (leader != 0) {
      leader = 0;
      waitFor(0);
    }
  }

  void tick() {
    if (leader != 0) {
      if (host.now() - heardMillis < silenceLimitMillis() + turnMillis() + handicapMillis()) {
        return;
      }
      silentLeader = leader;
      leader = 0;
      standAtMillis = host.now();
    }
    boolean due =
        host.now() >= standAtMillis || (preVotes == null && votes == null && isSoleVoter());
    // A new candidacy would only queue another write behind the one that this one waits for.
    if (due && mayStand() && store.isHardStateDurable()) {
      waitFor(RETRY_MILLIS);
      preVotes = canvass(/* preVote= */ true);
    }
  }

  void timeoutNow() {
    if (mayStand() && !replica.isLeader() && !host.isLeaving()) {
      stand();
    }
  }

  /** Votes count, this replica's own too, only once they are on disk. */
  void flush() {
    if (hasWon(preVotes) && !hasWon(votes)) {
      stand();
    }
    if (!store.isHardStateDurable()) {
      return;
    }
    if (unsentBallot != null) {
      replica.send(unsentBallot.candidate, unsentBallot.vote);
      unsentBallot = null;
      waitForOutcome();
    }
    Tally won = votes;
    if (won != null && hasWon(won)) {
      stopCanvassing();
      termsWithoutLeader = 0;
      int heir = heirOf(silentLeader);
      silentLeader = 0;
      replica.lead(
          Math.max(won.lastFollowedAtMillis, replica.lastFollowed().atMillis()),
          heir == host.self() ? 0 : heir);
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
                ? !hasLiveLeader() && store.isHardStateDurable()
                : hardState.vote() == HardState.UNCAST || hardState.vote() == from);
    RaftMessage.Vote vote =
        new RaftMessage.Vote(
            store.group(),
            hardState.term(),
            request.nonce(),
            grant,
            replica.lastFollowed().agoMillis());
    if (grant && !request.preVote()) {
      replica.save(hardState.voting(hardState.term(), from));
      termsWithoutLeader++;
      standDown();
      unsentBallot = new Ballot(from, vote);
      return;
    }
    replica.send(from, vote);
    heirCannotWin |= from == heirOf(leader) && request.last().isBefore(store.log().end());
    if (request.preVote() && preVotes != null && request.last().isBefore(store.log().end())) {
      // It cannot win, but has lost the leader too, and so will now grant what it may have refused.
      standAtMillis = Math.min(standAtMillis, host.now() + handicapMillis());
    }
    // Of two that try at once, one gives way, or they would split the real vote.
    if (grant
        && (preVotes == null || from < host.self() || !store.log().end().equals(request.last()))) {
      preVotes = null;
      leader = 0;
      if (standAtMillis < host.now() + RETRY_MILLIS) {
        waitFor(RETRY_MILLIS);
      }
    }
  }

  void receive(int from, RaftMessage.Vote vote) {
    Tally tally = votes != null && votes.nonce == vote.nonce() ? votes : preVotes;
    if (vote.granted()
        && tally != null
        && tally.nonce == vote.nonce()
        && !tally.voided.contains(from)) {
      tally.granted.add(from);
      long agoMillis = Objects.requireNonNullElse(vote.followedAgoMillis(), 0L);
      tally.lastFollowedAtMillis =
          Math.max(tally.lastFollowedAtMillis, replica.lastFollowed().ofVoter(agoMillis));
    }
  }

  /** The node may have forgotten the vote that it gave, or that is still on its way. */
  void voidVoteOf(int node) {
    if (votes != null) {
      votes.granted.remove(node);
      votes.voided.add(node);
    }
  }

  private void stand() {
    termsWithoutLeader++;
    replica.observeTerm(store.term() + 1);
    replica.save(store.hardState().voting(store.term(), host.self()));
    votes = canvass(/* preVote= */ false);
  }

  private Tally canvass(boolean preVote) {
    Tally tally = new Tally(host.platform().random().nextLong());
    tally.granted.add(host.self());
    Membership membership = store.log().membership();
    RaftMessage request =
        new RaftMessage.VoteRequest(
            store.group(), store.term(), tally.nonce, preVote, store.log().end());
    for (int node : membership.named()) {
      if (node != host.self() && membership.isVoter(node)) {
        replica.send(node, request);
      }
    }
    replica.markDirty();
    return tally;
  }

  private void stopCanvassing() {
    preVotes = null;
    votes = null;
  }

  private boolean hasWon(@Nullable Tally tally) {
    return tally != null && store.log().membership().hasQuorum(tally.granted::contains);
  }

  /** The node that is meant to lead once this leader is lost, or 0. */
  private int heirOf(int lost) {
    if (lost == 0) {
      return 0;
    }
    int preferred = replica.preferredLeader();
    int heir = preferred == lost || preferred == 0 ? replica.deputy() : preferred;
    return heir == lost ? 0 : heir;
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

  /** The heir stands first, even if it heard the leader a heartbeat later than the others. */
  private long turnMillis() {
    int heir = heirOf(leader);
    if (heir == host.self() || heirCannotWin) {
      return 0;
    }
    return (heir != 0 ? Leader.HEARTBEAT_MILLIS : 0) + jitterMillis / FIRST_JITTER_PARTS;
  }

  /** A node that would lead badly lets the others try first. */
  private long handicapMillis() {
    if (host.shunsTheLead()) {
      return HANDICAP_MILLIS_MAX;
    }
    return Math.min(HANDICAP_MILLIS_MAX, host.wal().lagMillis())
        + (host.isLeaving() || replica.hasMuchToApply() ? JITTER_MILLIS : 0);
  }

  private void waitForOutcome() {
    waitFor(RETRY_MILLIS << Math.min(termsWithoutLeader, DOUBLINGS_MAX));
  }

  private void waitFor(long millis) {
    jitterMillis = host.platform().random().nextLong(JITTER_MILLIS);
    standAtMillis = host.now() + millis + jitterMillis + handicapMillis();
  }
}
