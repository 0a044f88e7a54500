package io.tidewater.relay;

import io.tidewater.consensus.Consensus;
import io.tidewater.consensus.Group;
import io.tidewater.log.LogTier;
import io.tidewater.log.ballast.Ballast;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Program;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A node that has the only copy of every shard, and their relays. */
final class RelayNode implements Program {
  private static final long QUOTA_BYTES = 40_000_000;

  /** The store then keeps about 100 types a shard, and spills whenever 150 are hot. */
  private static final long LOG_MEMORY_BYTES = 200_000;

  /** For about 20 types a shard. */
  private static final long LANE_BYTES = 30_000;

  final List<ShardLeader.Listener> attached = new ArrayList<>();
  boolean ticksRelays = true;

  private final Consensus consensus;
  private final LogTier log;
  private final RelayTier relays;
  private final List<Group> groups = new ArrayList<>();

  RelayNode(Platform bare, Topology topology, int memoryFactor) throws IOException {
    bare.disk().syncAll();
    Ballast ballast = new Ballast(bare, QUOTA_BYTES);
    Platform platform = ballast.platform();
    consensus = new Consensus(platform, LogTier.walBytesFor(QUOTA_BYTES));
    relays = new RelayTier(platform, memoryFactor * LANE_BYTES);
    log =
        new LogTier(
            platform,
            consensus,
            ballast,
            QUOTA_BYTES,
            memoryFactor * LOG_MEMORY_BYTES,
            this::attach);
    log.topologyChanged(topology);
    relays.topologyChanged(topology);
    for (ClusterMap.Shard shard : topology.map().shards()) {
      Group group =
          log.shardsOnDisk().contains(shard.id()) ? log.open(shard.id()) : log.found(shard.id());
      group.aimFor(shard.replicas(), platform.self());
      group.placedOn(shard.replicas());
      groups.add(group);
    }
  }

  private ShardLeader.Listener attach(ShardLeader leader) {
    attached.add(relays.attach(leader));
    return attached.getLast();
  }

  DrainMeter drainMeter() {
    return relays.drainMeter();
  }

  boolean leadsAll() {
    return groups.stream().allMatch(Group::canPropose);
  }

  @Override
  public void receive(int from, Message message) {
    relays.receive(from, (RelayMessage.ToRelay) message);
  }

  @Override
  public void receive(Link client, Message message) {
    log.receive(client, (ShardRequest) message);
  }

  @Override
  public void tick() {
    consensus.tick();
    log.tick();
    if (ticksRelays) {
      relays.tick();
    }
  }

  @Override
  public void flush() {
    log.flush();
    consensus.flush();
    log.flush();
    consensus.flush();
    relays.flush();
  }
}
