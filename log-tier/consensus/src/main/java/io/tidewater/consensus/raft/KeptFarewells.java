package io.tidewater.consensus.raft;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The followers that said {@link Farewell} to this leader. It may readmit each of them once, with
 * no third replica and whatever disk that one returns on.
 *
 * <p>The two are a quorum, so while the follower is silent and this replica stays in its term,
 * nobody is elected and nothing is committed without it. Nor can another incarnation of the
 * follower have settled unseen: it would have asked this replica, or needed a leader of a later
 * term. This is never written to disk, where it could be rolled back.
 */
final class KeptFarewells {
  /**
   * @param recoveryNonce of the one incarnation that has come for it
   */
  private record Kept(long term, long membershipIndex, @Nullable Long recoveryNonce) {}

  private final Replica replica;
  private final Map<Integer, Kept> byNode = new HashMap<>();

  KeptFarewells(Replica replica) {
    this.replica = replica;
  }

  /** The caller has made sure that the node has sent no recovery request since it said so. */
  void keep(int node) {
    if (replica.log().membership().isQuorumOfTwo(replica.host().self(), node)) {
      byNode.put(node, new Kept(replica.term(), replica.log().membershipIndex(), null));
    }
  }

  /** Returns whether this request is the first since the node's farewell, or a repeat of that. */
  boolean redeem(int node, long nonce) {
    Kept kept = byNode.remove(node);
    if (kept == null
        || kept.term != replica.term()
        || kept.membershipIndex != replica.log().membershipIndex()
        || (kept.recoveryNonce != null && kept.recoveryNonce != nonce)) {
      return false;
    }
    byNode.put(node, new Kept(kept.term, kept.membershipIndex, nonce));
    return true;
  }

  /** This replica has lost entries, and can vouch for nobody. */
  void forget() {
    byNode.clear();
  }
}
