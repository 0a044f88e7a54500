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
public final class Departures {
  private static final long ASK_MILLIS = 100;

  private static final class Departure {
    final Group group;
    final long queryId;
    long askAtMillis = Long.MIN_VALUE;
    boolean storesJobs;
    Opening opening = Opening.UNKNOWN;
    boolean released;

    Departure(Group group, long queryId) {
      this.group = group;
      this.queryId = queryId;
    }
  }

  private final Platform platform;
  private final Map<Integer, Departure> departures = new TreeMap<>();

  public Departures(Platform platform) {
    this.platform = platform;
  }

  /** The first call for a replica starts the inquiry, which ends if the map lists it again. */
  public boolean isReleased(int shard, Group group, boolean storesJobs, Opening opening) {
    Departure departure =
        departures.computeIfAbsent(shard, _ -> new Departure(group, platform.random().nextLong()));
    departure.storesJobs = storesJobs;
    departure.opening = opening;
    return departure.released && !group.hasDiverged();
  }

  public void removed(int shard) {
    departures.remove(shard);
  }

  public void tick(Topology topology) {
    departures.entrySet().removeIf(each -> !pursue(each.getKey(), each.getValue(), topology));
  }

  /** Returns whether the replica is still to leave. */
  private boolean pursue(int shard, Departure departure, Topology topology) {
    ClusterMap.Shard listed = topology.shard(shard);
    if (listed != null && listed.replicas().contains(platform.self())) {
      return false;
    }
    if (departure.group.heldTerm() == Group.HOLDS_NOTHING
        || departure.opening.isDiscarded(shard, topology)) {
      departure.released = true;
    } else if (listed != null) {
      ask(listed, departure);
    } else if (topology.map().coversAllHashes()) {
      // Nobody can vouch for a shard that the map has lost.
      if (departure.storesJobs || departure.group.logHasProposal()) {
        departure.group.diverge();
      } else {
        departure.released = true;
      }
    }
    return true;
  }

  private void ask(ClusterMap.Shard listed, Departure departure) {
    long now = platform.clock().monotonicMillis();
    if (!departure.released && !departure.group.hasDiverged() && now >= departure.askAtMillis) {
      departure.askAtMillis = now + ASK_MILLIS;
      var query =
          new LogMessage.LossQuery(
              listed.id(), departure.queryId, departure.group.heldTerm(), /* leaving= */ true);
      listed.replicas().forEach(node -> platform.network().send(node, query));
    }
  }

  public void receive(LogMessage.ToSalvage answer) {
    if (answer instanceof LogMessage.LossAnswer loss) {
      Departure departure = departures.get(loss.shard());
      if (departure == null || departure.queryId != loss.id()) {
        return;
      }
      if (loss.lossAccepted()) {
        departure.group.diverge();
      } else {
        departure.released = true;
      }
    }
  }
}
