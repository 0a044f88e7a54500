package io.tidewater.consensus.raft;

import io.tidewater.consensus.state.Membership;
import io.tidewater.consensus.state.Position;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What a returning replica has heard in one round of recovery, beside what it would answer itself.
 */
final class RecoveryResponses {
  private final int self;
  private final TreeMap<Integer, RaftMessage.RecoveryResponse> answers;

  RecoveryResponses(
      int self,
      RaftMessage.RecoveryResponse own,
      Map<Integer, RaftMessage.RecoveryResponse> others) {
    this.self = self;
    answers = new TreeMap<>(others);
    answers.put(self, own);
  }

  /** The node with the most advanced log. Of equals it is the lowest, whoever asks. */
  int mostAdvanced() {
    int best = answers.firstKey();
    for (int node : answers.keySet()) {
      best = of(best).last().isBefore(of(node).last()) ? node : best;
    }
    return best;
  }

  Position furthestEnd() {
    return of(mostAdvanced()).last();
  }

  Membership latestMembership() {
    return of(mostAdvanced()).membership();
  }

  long highestTerm() {
    return answers.values().stream()
        .mapToLong(RaftMessage.RecoveryResponse::term)
        .max()
        .orElseThrow();
  }

  /** The nodes that have yet to answer. {@code aim} has the voters that the group should have. */
  SortedSet<Integer> awaited(List<Integer> aim) {
    SortedSet<Integer> awaited = latestMembership().named();
    awaited.add(self);
    awaited.addAll(of(mostAdvanced()).holders());
    for (boolean grew = true; grew; ) {
      grew = false;
      for (int node : answers.keySet()) {
        grew |= awaited.contains(node) && awaited.addAll(of(node).holders());
      }
    }
    if (awaited.size() == 1) {
      // The disk may be from before the group gained the voters that it was founded to have.
      awaited.addAll(aim);
    }
    awaited.removeAll(answers.keySet());
    return awaited;
  }

  /** The longest log of another voter. Nothing is committed for being in a learner's alone. */
  Position floor() {
    return furthestVoterEnd(node -> node != self);
  }

  /** Whether any of the logs could be elected. */
  boolean hasVoter() {
    return answers.keySet().stream().anyMatch(this::isVoter);
  }

  /**
   * The voters that have lost entries which no other has, if they are enough to have committed
   * them. Otherwise it is empty, and every committed entry is in one of the logs.
   */
  List<Integer> lostMajority() {
    Position reached = furthestVoterEnd(_ -> true);
    Membership membership = latestMembership();
    List<Integer> lost =
        answers.keySet().stream()
            .filter(node -> membership.isVoter(node) && reached.isBefore(of(node).lostThrough()))
            .toList();
    return membership.hasMajorityAmong(lost::contains) ? lost : List.of();
  }

  private Position furthestVoterEnd(Predicate<Integer> counts) {
    Position end = Position.START;
    for (int node : answers.keySet()) {
      if (counts.test(node) && isVoter(node) && end.isBefore(of(node).last())) {
        end = of(node).last();
      }
    }
    return end;
  }

  private boolean isVoter(int node) {
    return of(node).membership().isVoter(node);
  }

  private RaftMessage.RecoveryResponse of(int node) {
    return Objects.requireNonNull(answers.get(node));
  }
}
