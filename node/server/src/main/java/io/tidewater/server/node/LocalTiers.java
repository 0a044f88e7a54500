package io.tidewater.server.node;

import io.tidewater.consensus.Group;
import io.tidewater.control.Tiers;
import io.tidewater.log.LogTier;
import io.tidewater.platform.Activity;
import io.tidewater.protocol.InForce;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.QueueLoad;
import io.tidewater.protocol.Reading;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeList;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.mirror.CopyProgress;
import io.tidewater.protocol.mirror.KnownStandby;
import io.tidewater.relay.RelayTier;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A node's tiers, as its control plane sees them. */
record LocalTiers(
    LogTier log,
    RelayTier relays,
    DispatchSide dispatcher,
    Detours detours,
    Censuses censuses,
    Function<Boolean, NodeStats> nodeStats)
    implements Tiers {
  @Override
  public void topologyChanged(Topology topology) {
    detours.topologyChanged(topology);
    log.topologyChanged(topology);
    relays.topologyChanged(topology);
    dispatcher.topologyChanged(topology);
  }

  @Override
  public List<InForce> enforceMap(long version) {
    return log.enforceMap(version);
  }

  @Override
  public Set<Integer> nodesToCompareMapsWith() {
    Set<Integer> nodes = new TreeSet<>(log.nodesWithLaterMaps());
    nodes.addAll(relays.dispatchersWithOldMaps());
    return nodes;
  }

  @Override
  public Set<Integer> shardsOnDisk() {
    return log.shardsOnDisk();
  }

  @Override
  public Set<Integer> shardsSetAside() {
    return log.shardsSetAside();
  }

  @Override
  public int votersOnDisk() {
    return log.votersOnDisk();
  }

  @Override
  public Group openShard(int shard) {
    return log.open(shard);
  }

  @Override
  public Group foundShard(int shard) {
    return log.found(shard);
  }

  @Override
  public boolean mayRemoveShard(int shard) {
    return log.mayRemove(shard);
  }

  @Override
  public void removeShard(int shard) {
    log.remove(shard);
  }

  @Override
  public List<Integer> finishedSplits() {
    return List.copyOf(log.finishedSplits());
  }

  @Override
  public List<Integer> calledOffSplits() {
    return log.calledOffSplits();
  }

  @Override
  public @Nullable CopyProgress copyProgressOf(int shard) {
    return log.copyProgressOf(shard);
  }

  @Override
  public KnownStandby knownStandbyOf(int shard) {
    return log.knownStandbyOf(shard);
  }

  @Override
  public Map<String, QueueLoad> queueLoads() {
    return dispatcher.queueLoads();
  }

  @Override
  public Activity takeActivity() {
    return log.takeActivity();
  }

  @Override
  public long roomBytes() {
    return log.roomBytes();
  }

  @Override
  public Map<Integer, Long> shardBytes() {
    return log.shardBytes();
  }

  @Override
  public boolean holdsJobs() {
    return dispatcher.holdsJobs();
  }

  @Override
  public NodeStats stats(boolean withTypes) {
    return nodeStats.apply(withTypes);
  }

  @Override
  public void takeCensus(List<TypeName> watched, Consumer<List<Reading>> done) {
    censuses.take(watched, done);
  }

  @Override
  public void readTypes(String queue, Consumer<List<TypeList>> done) {
    log.readTypes(queue, done);
  }
}
