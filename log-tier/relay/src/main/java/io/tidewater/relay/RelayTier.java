package io.tidewater.relay;

import io.tidewater.log.lead.ShardLeader;
import io.tidewater.platform.Component;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Demand;
import io.tidewater.protocol.message.RelayMessage.DispatcherHeartbeat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The relays of the shards that a node leads. */
public final class RelayTier implements Component {

  private final Platform platform;
  private final FailureDetector detector;
  private final DrainMeter drainMeter;
  private final Relay.Context context;
  private final Map<Integer, Relay> relays = new TreeMap<>();
  private Topology topology = new Topology(ClusterMap.NONE);

  /** {@code laneBytes} is the memory for the types whose waiting jobs are all on disk. */
  public RelayTier(Platform platform, long laneBytes) {
    this.platform = platform;
    detector = new FailureDetector(platform);
    drainMeter = new DrainMeter(platform.clock());
    context =
        new Relay.Context(
            platform,
            detector,
            drainMeter,
            () -> topology,
            () -> laneBytes / Math.max(1, relays.size()));
  }

  public ShardLeader.Listener attach(ShardLeader leader) {
    Relay relay = new Relay(leader, context, () -> relays.remove(leader.shard()));
    relays.put(leader.shard(), relay);
    return relay;
  }

  public DrainMeter drainMeter() {
    return drainMeter;
  }

  public void topologyChanged(Topology newTopology) {
    topology = newTopology;
    detector.shardsAre(topology.map().shards().size());
    relays.values().forEach(Relay::topologyChanged);
  }

  /** Those that get no jobs until they have a later map. */
  public List<Integer> dispatchersWithOldMaps() {
    return relays.values().stream()
        .flatMap(relay -> relay.sessions().all().stream())
        .filter(Session::hasOldMap)
        .map(Session::node)
        .toList();
  }

  /** A node spoke of something else. {@code answers}: in reply to this node. */
  public void heardFrom(int node, boolean answers) {
    detector.heardFrom(node, answers);
  }

  public void receive(int from, RelayMessage.ToRelay message) {
    detector.heardFrom(from, message);
    switch (message) {
      case RelayMessage.Inquiry inquiry -> answer(from, inquiry);
      case DispatcherHeartbeat heartbeat ->
          heartbeat.beats().forEach(beat -> pass(from, Demand.of(beat)));
      case RelayMessage.ToShard toShard -> pass(from, toShard);
    }
  }

  private void answer(int from, RelayMessage.Inquiry inquiry) {
    Relay relay = relays.get(inquiry.shard());
    if (relay != null && relay.sessions().hasEnded(from, inquiry.round())) {
      platform.network().send(from, new RelayMessage.Close(inquiry.shard(), inquiry.round()));
    }
  }

  private void pass(int from, RelayMessage.ToShard message) {
    Relay relay = relays.get(message.shard());
    Session session = relay == null ? null : relay.sessions().with(from);
    if (relay != null && session != null) {
      session.receive(message);
      relay.lanes().heardFromDispatcher();
      relay.rerouteIfChanged();
    }
  }

  @Override
  public void tick() {
    detector.tick();
    relays.values().forEach(Relay::tick);
    for (Relay relay : relays.values()) {
      relay.sessions().all().stream()
          .filter(Session::needsHeartbeat)
          .forEach(session -> sendHeartbeat(session.node()));
    }
  }

  /** One speaks for all of this node's sessions with that one. */
  private void sendHeartbeat(int node) {
    List<RelayMessage.RelayBeat> beats = new ArrayList<>();
    for (Relay relay : relays.values()) {
      Session session = relay.sessions().with(node);
      if (session != null && session.isOpen()) {
        beats.add(session.nextBeat());
      }
    }
    platform.network().send(node, new RelayMessage.RelayHeartbeat(beats));
  }

  @Override
  public boolean isAtRest() {
    return relays.values().stream().allMatch(Relay::isAtRest);
  }

  @Override
  public void flush() {
    drainMeter.serve();
    for (Relay relay : relays.values()) {
      relay.flush();
    }
  }
}
