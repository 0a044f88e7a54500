package io.tidewater.protocol.message;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Topology;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Which shards to ask for a queue's issuer. */
public final class IssuerSearch {
  /** Each further shard is asked to stand in after this long, which is several elections. */
  public static final long STAND_IN_MILLIS = 2_000;

  private IssuerSearch() {}

  /**
   * The queue's home shard, which takes over whenever it can, the one that last issued, and after a
   * silence the others in turn. Each comes with whether it is asked to stand in.
   */
  public static Map<ClusterMap.Shard, Boolean> shardsToAsk(
      Topology topology, String queue, int lastIssuer, long silentMillis) {
    Map<ClusterMap.Shard, Boolean> asked = new LinkedHashMap<>();
    ClusterMap.Shard home = topology.shardOf(JobKey.hashOf(queue));
    if (home == null) {
      return asked;
    }
    asked.put(home, false);
    ClusterMap.Shard last = topology.shard(lastIssuer);
    if (last != null) {
      asked.put(last, false);
    }
    List<ClusterMap.Shard> shards = topology.shards();
    long turn = silentMillis / STAND_IN_MILLIS;
    if (turn > 0 && shards.size() > 1) {
      long place = shards.indexOf(home) + 1 + (turn - 1) % (shards.size() - 1);
      asked.put(shards.get((int) (place % shards.size())), true);
    }
    return asked;
  }
}
