package io.tidewater.consensus.raft;

import io.tidewater.consensus.Room;
import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.state.Membership;
import java.util.function.IntPredicate;

/**
 * A leader's count of who holds the payloads. A spare follower whose disk is strained is sent
 * entries <i>cut</i>, without their payloads, and owes those to its machine. It stays a whole
 * voter, since it has every entry. An entry is cut only while a majority of other voters is known
 * to have it on disk and to lack no payload, so the copies that a commit promises are never the
 * ones put off.
 */
final class PayloadCopies {
  private final Replica replica;
  private final Leader leadership;

  /** No entry after this one is cut in any log. Earlier leaders may have cut any of theirs. */
  private long cutThrough;

  PayloadCopies(Replica replica, Leader leadership) {
    this.replica = replica;
    this.leadership = leadership;
    cutThrough = replica.log().last();
  }

  /** The applied proposal as a follower is to get it: cut, or else as it is. */
  Entry cutIfDue(Progress peer, long index, Entry entry) {
    LazyReplication lazy = leadership.lazyReplication();
    boolean isDue =
        peer.health().isStrained()
            && peer.health().room() == Room.AVAILABLE
            && lazy.wasThick()
            && lazy.isSpare(peer)
            && replica.log().membership().stage() == Membership.Stage.STABLE
            && isMajority(node -> !lazy.isSpare(node) && holds(node, Math.max(index, cutThrough)));
    byte[] cut = isDue ? replica.applier().cut(entry.data()) : null;
    if (cut == null) {
      return entry;
    }
    cutThrough = Math.max(cutThrough, index);
    peer.sentCut(index);
    return new Entry(entry.term(), entry.kind(), cut);
  }

  /** Whether the node is present, and has every payload that some replica may have put off. */
  boolean holdsAll(int node) {
    return holds(node, cutThrough);
  }

  boolean areOnMajority() {
    return isMajority(this::holdsAll);
  }

  /** Whether the node may leave a debt unpaid. */
  boolean areOnMajorityWithout(int debtor) {
    return isMajority(node -> node != debtor && holdsAll(node));
  }

  private boolean holds(int node, long index) {
    if (node == replica.host().self()) {
      return replica.servingTerm() != 0
          && replica.store().durable() >= index
          && !replica.applier().lacksPayloads();
    }
    Progress peer = leadership.peer(node);
    return peer != null && peer.isPresent() && peer.durable() >= index && peer.isKnownWhole();
  }

  private boolean isMajority(IntPredicate nodes) {
    return replica.log().membership().hasQuorum(nodes);
  }
}
