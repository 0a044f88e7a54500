package io.tidewater.control;

import io.tidewater.consensus.Group;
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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rest of the node, as the control plane sees it. */
public interface Tiers {
  /** Comes before any shard that the new map lists is opened. */
  void topologyChanged(Topology topology);

  /** Works towards having this version in force at the shards led here, and says what is so far. */
  List<InForce> enforceMap(long version);

  /** Jobs wait because this node's map is too old, or that of one of these. */
  Set<Integer> nodesToCompareMapsWith();

  Set<Integer> shardsOnDisk();

  /** The shards with set-aside files here, whose jobs may have yet to be salvaged. */
  Set<Integer> shardsSetAside();

  /** The most voters that a shard on this disk last had, or 0. For before any is opened. */
  default int votersOnDisk() {
    return 0;
  }

  Group openShard(int shard);

  Group foundShard(int shard);

  /** Whether an open replica that the map does not list here is known to be needed no longer. */
  boolean mayRemoveShard(int shard);

  void removeShard(int shard);

  /** The children, among the shards led here, that hold all of their range. */
  List<Integer> finishedSplits();

  /** The children whose parents, led here, have committed never to give them a range. */
  List<Integer> calledOffSplits();

  /** Null unless this node leads the shard as a standby's. */
  default @Nullable CopyProgress copyProgressOf(int shard) {
    return null;
  }

  /** For a shard that this node leads. */
  default KnownStandby knownStandbyOf(int shard) {
    return KnownStandby.NONE;
  }

  /** What each queue asks of this node's dispatcher. */
  Map<String, QueueLoad> queueLoads();

  /** What the shards here have done since the last call. */
  Activity takeActivity();

  /** Whether this node's dispatcher has any job buffered or leased. */
  boolean holdsJobs();

  /** How much more this node would take in jobs. */
  long roomBytes();

  /** The bytes of the jobs in each open replica. */
  Map<Integer, Long> shardBytes();

  /** Without the types of its shards. */
  NodeStats stats(boolean withTypes);

  /** A few readings of its queues and its types in trouble, and of those that are watched. */
  default void takeCensus(List<TypeName> watched, Consumer<List<Reading>> done) {
    done.accept(List.of());
  }

  /** The types of each shard that it leads: one queue's, or all. */
  default void readTypes(String queue, Consumer<List<TypeList>> done) {
    done.accept(List.of());
  }
}
