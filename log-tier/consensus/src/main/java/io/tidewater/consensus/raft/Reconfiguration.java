package io.tidewater.consensus.raft;

import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.state.Membership;
import io.tidewater.consensus.state.Membership.Stage;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a leader's group to the voters that it aims for, once the learners have caught up. Voters
 * come and go in one change: with both at once, their zone would have half of the votes. A leader
 * that is to go hands over in the joint stage.
 */
final class Reconfiguration {
  private static final Logger LOG = LoggerFactory.getLogger(Reconfiguration.class);
  private static final long CAUGHT_UP_MILLIS = 1000;

  private final Replica replica;
  private final Leader leadership;
  private final int self;

  Reconfiguration(Replica replica, Leader leadership) {
    this.replica = replica;
    this.leadership = leadership;
    self = replica.host().self();
  }

  void step() {
    long committed = replica.store().commit();
    if (committed < Math.max(leadership.firstIndex(), replica.log().membershipIndex())
        || leadership.isHandingOver()) {
      return;
    }
    Membership next = after(replica.log().membership());
    if (next != null) {
      replica.append(Entry.Kind.MEMBERSHIP, next.encode());
      if (next.stage() == Stage.CLOSING) {
        LOG.info(
            "Group {} goes from voters {} to {}", replica.store().group(), next.from(), next.to());
      }
    }
  }

  private @Nullable Membership after(Membership now) {
    return switch (now.stage()) {
      case STABLE -> announcement(now.from());
      case ANNOUNCED -> now.at(canDecide(now.to()) ? Stage.JOINT : Stage.ABANDONED);
      case JOINT -> now.to().contains(self) ? now.at(Stage.CLOSING) : null;
      case CLOSING -> Membership.stable(now.to());
      case ABANDONED -> Membership.stable(now.from());
    };
  }

  private @Nullable Membership announcement(List<Integer> voters) {
    List<Integer> aim = replica.aim();
    if (aim.isEmpty() || aim.equals(voters) || !replica.trustsAim()) {
      return null;
    }
    List<Integer> next =
        aim.stream().filter(node -> voters.contains(node) || isWholeCopy(node)).toList();
    boolean dropsNoneTooSoon = next.equals(aim) || next.containsAll(voters);
    return dropsNoneTooSoon && !next.equals(voters) && canDecide(next)
        ? new Membership(Stage.ANNOUNCED, voters, next)
        : null;
  }

  private boolean canDecide(List<Integer> voters) {
    return Membership.isMajority(voters, this::isWholeCopy);
  }

  /** A voter that goes may have had one of the two copies of a payload. */
  private boolean isWholeCopy(int node) {
    return keepsUp(node) && leadership.payloadCopies().holdsAll(node);
  }

  /** One that is out of room may decline what it lacks, and could then never take the change. */
  private boolean keepsUp(int node) {
    Progress peer = leadership.peer(node);
    return node == self
        || (peer != null
            && peer.isWithin(CAUGHT_UP_MILLIS)
            && (!peer.health().isOutOfRoom() || peer.received() >= replica.store().commit()));
  }
}
