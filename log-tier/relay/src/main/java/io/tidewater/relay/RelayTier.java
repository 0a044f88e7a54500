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
  private final Platform platform;
  private final Patience patience;
  private final Map<Integer, Relay> relays = new TreeMap<>();
  private Topology topology = new Topology(ClusterMap.NONE);

  public RelayTier(Platform platform) {
    this.platform = platform;
    patience = new Patience(platform);
  }

  public ShardLeader.Listener attach(ShardLeader leader) {
    Relay relay =
        new Relay(leader, platform, patience, () -> topology, () -> relays.remove(leader.shard()));
    relays.put(leader.shard(), relay);
    return relay;
  }

  public void topologyChanged(Topology newTopology) {
    topology = newTopology;
    patience.shardsAre(topology.map().shards().size());
    relays.values().forEach(Relay::topologyChanged);
  }

  /** A node spoke of something else. {@code answers}: in reply to this node. */
  public void heardFrom(int node, boolean answers) {
    patience.heardFrom(node, answers);
  }

  public void receive(int from, RelayMessage.ToRelay message) {
    patience.heardFrom(from, message);
    Relay relay = relays.get(message.shard());
    if (relay != null) {
      relay.receive(from, message);
    }
  }

  @Override
  public void tick() {
    patience.tick();
    relays.values().forEach(Relay::tick);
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
