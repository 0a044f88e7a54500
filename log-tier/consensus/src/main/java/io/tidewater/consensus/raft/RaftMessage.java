package io.tidewater.consensus.raft;

import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.state.Membership;
import io.tidewater.consensus.state.Position;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's word to another of its group.
 *
 * <p>A leader numbers its attempts to reach a follower in rounds, and replies echo the latest. An
 * earlier incarnation of the follower cannot have seen a round that began after the present one's
 * recovery request, so starting a round is all that it takes to void acknowledgements still in
 * flight.
 *
 * <p>A leader's {@code stamp} says when it sent the message, by a clock of its own. A follower
 * returns the latest of the term, which shows that it still followed after that time. A caretaker's
 * is 0, and shows nothing.
 */
public sealed interface RaftMessage {
  int group();

  /** The sender's present term. */
  long term();

  /** With no entries it asks whether those sent before it on the same connection arrived. */
  @Tag(122)
  record Append(
      int group,
      long term,
      long round,
      long stamp,
      Position previous,
      long commit,
      List<Entry> entries)
      implements RaftMessage {}

  /**
   * Says who leads and what is committed, and checks one place of the log.
   *
   * @param previous a place that the follower should have, if any is known
   * @param oldest the leader can send nothing before {@code previous}
   * @param quiet the group is idle, and the next heartbeat may come later than usual
   * @param lacksBeforeEpoch a follower whose log is from before this epoch must keep what it has
   * @param mayOwe true if a majority of other voters holds every payload
   * @param termEnds committed entries that have left the log, if {@code oldest}
   */
  @Tag(123)
  record Heartbeat(
      int group,
      long term,
      long round,
      long stamp,
      @Nullable Position previous,
      long commit,
      boolean oldest,
      boolean quiet,
      @Extension(value = 290, advisory = true) @Nullable Long lacksBeforeEpoch,
      @Extension(5302) @Nullable Boolean mayOwe,
      @Extension(6001) @Nullable List<Position> termEnds)
      implements RaftMessage {}

  /** The log matches the leader's through {@code received}, and on disk through {@code durable}. */
  @Tag(124)
  record Ack(
      int group, long term, long round, long stamp, long received, long durable, Health health)
      implements RaftMessage {}

  /** The log does not match where the leader thought. It may at {@code hint}, or before. */
  @Tag(125)
  record Reject(int group, long term, long round, Position hint, Health health)
      implements RaftMessage {}

  /** A {@code preVote} asks about the next term, and changes nothing. */
  @Tag(126)
  record VoteRequest(int group, long term, long nonce, boolean preVote, Position last)
      implements RaftMessage {}

  /** For {@code followedAgoMillis} see {@link LastFollowed}. Without it, that may be just now. */
  @Tag(127)
  record Vote(
      int group,
      long term,
      long nonce,
      boolean granted,
      @Extension(5850) @Nullable Long followedAgoMillis)
      implements RaftMessage {}

  /** The leader asks this follower to stand for election at once. */
  @Tag(128)
  record TimeoutNow(int group, long term) implements RaftMessage {}

  /** The leader has stepped down, so nobody need wait out its silence. */
  @Tag(129)
  record Resign(int group, long term) implements RaftMessage {}

  /** The sender may have lost what it acknowledged or voted for. */
  @Tag(130)
  record RecoveryRequest(int group, long term, long nonce) implements RaftMessage {}

  /**
   * What the sender has, and what it knows that it lacks.
   *
   * @param lostThrough the sender may have acknowledged entries up to here that it no longer has
   * @param holders whom else to ask, if the sender's own log is too short to go by
   * @param givenUp if not null, an operator lets the group go on at a risk, and without these nodes
   */
  @Tag(131)
  record RecoveryResponse(
      int group,
      long term,
      long nonce,
      Position last,
      Membership membership,
      Position lostThrough,
      List<Integer> holders,
      @Extension(value = 451, advisory = true) @Nullable List<Integer> givenUp)
      implements RaftMessage {}

  /**
   * The asker may settle. Either the entry at {@code floor} was appended after the recovery request
   * and committed without the asker, or the sender has kept the asker's farewell.
   */
  @Tag(132)
  record Readmit(int group, long term, long nonce, Position floor) implements RaftMessage {}

  /**
   * The sender is about to stop, and will cast no vote and acknowledge nothing in this incarnation.
   */
  @Tag(133)
  record Farewell(int group, long term, long round) implements RaftMessage {}

  @Tag(134)
  record FarewellHeard(int group, long term) implements RaftMessage {}
}
