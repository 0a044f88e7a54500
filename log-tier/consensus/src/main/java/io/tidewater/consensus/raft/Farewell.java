package io.tidewater.consensus.raft;

import org.jspecify.annotations.Nullable;

/**
 * A stopping follower's last word to its leader. From then on it takes no part in the group, so
 * that what the leader knows of it stays complete. {@link KeptFarewells} is the other side.
 */
final class Farewell {
  private final Replica replica;
  private RaftMessage.@Nullable Farewell said;
  private int keeper;
  private boolean heard;

  Farewell(Replica replica) {
    this.replica = replica;
  }

  boolean isSaid() {
    return said != null;
  }

  /** Whether a moment more may yet get it to a leader. */
  boolean isPending() {
    return isSaid()
        ? !heard
        : replica.recovery().isSettled()
            && replica.log().membership().named().stream().anyMatch(this::couldKeep);
  }

  /** Says it as soon as there is a leader to keep it, and repeats it until that one has heard. */
  void say() {
    if (said == null && replica.recovery().isSettled() && couldKeep(replica.leader())) {
      keeper = replica.leader();
      said =
          new RaftMessage.Farewell(
              replica.store().group(), replica.term(), replica.follower().round());
    }
    if (said != null && !heard) {
      replica.send(keeper, said);
    }
  }

  void receive(int from, RaftMessage message) {
    heard |= from == keeper && message instanceof RaftMessage.FarewellHeard;
  }

  private boolean couldKeep(int node) {
    return node != 0 && replica.log().membership().isQuorumOfTwo(replica.host().self(), node);
  }
}
