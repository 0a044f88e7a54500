package io.tidewater.relay;

import io.tidewater.log.lead.ShardLeader;
import io.tidewater.platform.Component;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.RelayMessage;
import java.util.Map;
import java.util.TreeMap;

/** The relays of the shards that a node leads. */
public final class RelayTier implements Component {
  /** A longer gap between ticks means that this node was paused, not that its peers were silent. */
  private static final long PAUSE_MILLIS = 200;

  private final Platform platform;
  private final Map<Integer, Relay> relays = new TreeMap<>();
  private Topology topology = new Topology(ClusterMap.NONE);
  private long tickedAtMillis;

  public RelayTier(Platform platform) {
    this.platform = platform;
    tickedAtMillis = platform.clock().monotonicMillis();
  }

  public ShardLeader.Listener attach(ShardLeader leader) {
    Relay relay = new Relay(leader, platform, () -> topology, () -> relays.remove(leader.shard()));
    relays.put(leader.shard(), relay);
    return relay;
  }

  public void topologyChanged(Topology newTopology) {
    topology = newTopology;
    relays.values().forEach(Relay::topologyChanged);
  }

  public void receive(int from, RelayMessage.ToRelay message) {
    Relay relay = relays.get(message.shard());
    if (relay != null) {
      relay.receive(from, message);
    }
  }

  @Override
  public void tick() {
    long now = platform.clock().monotonicMillis();
    boolean wasPaused = now - tickedAtMillis > PAUSE_MILLIS;
    tickedAtMillis = now;
    relays.values().forEach(relay -> relay.tick(wasPaused));
  }

  @Override
  public boolean isAtRest() {
    return relays.values().stream().noneMatch(Relay::hasQueues);
  }

  @Override
  public void flush() {
    for (Relay relay : relays.values()) {
      relay.flush();
    }
  }
}
