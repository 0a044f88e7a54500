package io.tidewater.log.salvage;

import io.tidewater.consensus.Group;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds out whether the replicas that the map no longer lists here may be deleted. The map alone
 * proves nothing: after an accepted loss such a replica may have the last copy of saved jobs. It
 * then diverges, and is salvaged.
 */
public final class LeavingReplicas {
  private static final long ASK_MILLIS = 100;

  private static final class Leaving {
    final Group group;
    final long queryId;
    long askAtMillis = Long.MIN_VALUE;
    boolean storesJobs;
    Opening opening = Opening.UNKNOWN;
    boolean released;

    Leaving(Group group, long queryId) {
      this.group = group;
      this.queryId = queryId;
    }
  }

  private final Platform platform;
  private final Map<Integer, Leaving> byShard = new TreeMap<>();

  public LeavingReplicas(Platform platform) {
    this.platform = platform;
  }

  /** The first call for a replica starts the inquiry, which ends if the map lists it again. */
  public boolean isReleased(int shard, Group group, boolean storesJobs, Opening opening) {
    Leaving replica =
        byShard.computeIfAbsent(shard, _ -> new Leaving(group, platform.random().nextLong()));
    replica.storesJobs = storesJobs;
    replica.opening = opening;
    return replica.released && !group.hasDiverged();
  }

  public void removed(int shard) {
    byShard.remove(shard);
  }

  public void tick(Topology topology) {
    byShard.entrySet().removeIf(each -> !pursue(each.getKey(), each.getValue(), topology));
  }

  /** Returns whether the replica is still to leave. */
  private boolean pursue(int shard, Leaving replica, Topology topology) {
    ClusterMap.Shard listed = topology.shard(shard);
    if (listed != null && listed.replicas().contains(platform.self())) {
      return false;
    }
    if (replica.group.heldTerm() == Group.HOLDS_NOTHING
        || replica.opening.isDiscarded(shard, topology)) {
      replica.released = true;
    } else if (listed != null) {
      ask(listed, replica);
    } else if (topology.map().coversAllHashes()) {
      // Nobody can vouch for a shard that the map has lost.
      if (replica.storesJobs || replica.group.logHasProposal()) {
        replica.group.diverge();
      } else {
        replica.released = true;
      }
    }
    return true;
  }

  private void ask(ClusterMap.Shard listed, Leaving replica) {
    long now = platform.clock().monotonicMillis();
    if (!replica.released && !replica.group.hasDiverged() && now >= replica.askAtMillis) {
      replica.askAtMillis = now + ASK_MILLIS;
      var query =
          new LogMessage.LossQuery(
              listed.id(), replica.queryId, replica.group.heldTerm(), /* leaving= */ true);
      listed.replicas().forEach(node -> platform.network().send(node, query));
    }
  }

  public void receive(LogMessage.ToSalvage answer) {
    if (answer instanceof LogMessage.LossAnswer loss) {
      Leaving replica = byShard.get(loss.shard());
      if (replica == null || replica.queryId != loss.id()) {
        return;
      }
      if (loss.lossAccepted()) {
        replica.group.diverge();
      } else {
        replica.released = true;
      }
    }
  }
}
