package io.tidewater.control;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.consensus.Run;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.FormatWait;
import io.tidewater.protocol.History;
import io.tidewater.protocol.InForce;
import io.tidewater.protocol.MapDelta;
import io.tidewater.protocol.QueueLoad;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.mirror.CopyProgress;
import io.tidewater.protocol.mirror.KnownStandby;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What nodes say to each other about the cluster. */
public sealed interface ControlMessage extends Message {
  /** What every node exchanges with the control group all the time. */
  sealed interface Beat extends ControlMessage {}

  /**
   * To the control group's leader, or to whoever may know of one. It also asks to join, and
   * acknowledges the map.
   *
   * @param boot a random number for this life of the node
   * @param dispatching false once the node knows that it takes no work, and its dispatcher is empty
   * @param roomBytes for more jobs, by its quota or its file system, whichever has less
   * @param shardsKept of how many it has a replica or set-aside files
   * @param inForce at the shards that it led when a version was last awaited
   * @param holdsFormat whether it runs with {@code --hold-format}
   * @param shardBytes of the jobs in each of its replicas
   * @param caughtUp whether those are, which unlike {@code ready} owes nothing to its health
   * @param diskLagMillis how long a write takes now
   * @param warming it has yet to compile the code of a leader and a dispatcher
   */
  @Tag(75)
  record Heartbeat(
      long clusterId,
      ClusterMap.Member member,
      long boot,
      long mapVersion,
      int formatVersionMax,
      boolean ready,
      boolean stopping,
      boolean dispatching,
      long diskBytes,
      long diskQuotaBytes,
      long roomBytes,
      List<Led> led,
      List<Integer> finishedSplits,
      Load load,
      int shardsKept,
      @Extension(value = 202, advisory = true) @Nullable List<Integer> calledOffSplits,
      List<InForce> inForce,
      boolean holdsFormat,
      Map<Integer, Long> shardBytes,
      boolean caughtUp,
      long diskLagMillis,
      boolean warming)
      implements Beat {}

  /**
   * How much the sender has to do, and how it copes.
   *
   * @param intake jobs a second that its shards take in, a large one counting for several
   * @param queueIntake the same for each busy queue
   * @param dispatched what the busy queues ask of its dispatcher
   * @param arriving by queue, the workers that have just asked it where to subscribe
   * @param busyPercent how much of the time its busiest loop runs or waits for a core
   * @param lagMicros how long a client's message waits for its threads, on average
   * @param commitMicros how long the entries that it proposes take, on average; 0 with too few. A
   *     node that has given up a lead gives its probes' round trip
   * @param newUses some queues that have had a job, though the map does not say so, and when
   */
  record Load(
      long intake,
      Map<String, Long> queueIntake,
      Map<String, QueueLoad> dispatched,
      Map<String, QueueLoad> arriving,
      int busyPercent,
      long lagMicros,
      long commitMicros,
      @Extension(value = 972, advisory = true) @Nullable Map<String, Long> newUses) {}

  /** There and back. See {@link LinkProbes}. */
  @Tag(670)
  record Echo(long sentAtNanos, boolean returning) implements ControlMessage {
    @Override
    public boolean isAdvisory() {
      return true;
    }
  }

  /**
   * A group that the sender leads. It names no voters while it is changing them.
   *
   * @param copy null unless it is a standby's shard
   * @param knownStandby null for {@link KnownStandby#NONE}
   */
  record Led(
      int group,
      long term,
      List<Integer> voters,
      @Extension(value = 7102, advisory = true) @Nullable CopyProgress copy,
      @Extension(value = 7103, advisory = true) @Nullable KnownStandby knownStandby) {}

  /**
   * The answer to a heartbeat, or the leader's news.
   *
   * @param version of the sender's map
   * @param leader of the control group as far as the sender knows, or 0
   * @param wantsHeartbeat whether to answer at once
   * @param moved where the sender has found nodes that are not where its map says
   * @param finishedSplits children that serve their ranges, though the map has yet to say so
   * @param awaited an edit is not confirmed until this version is in force at every shard
   * @param formatWait present while the cluster lacks the newest format that the sender reads
   */
  @Tag(76)
  record Update(
      long clusterId,
      String address,
      long version,
      int leader,
      boolean wantsHeartbeat,
      @Nullable ClusterMap whole,
      List<MapDelta> deltas,
      @Extension(value = 141, advisory = true) @Nullable Map<Integer, String> moved,
      @Extension(value = 144, advisory = true) @Nullable List<Integer> finishedSplits,
      @Extension(value = 491, advisory = true) @Nullable Long awaited,
      @Extension(value = 402, advisory = true) @Nullable FormatWait formatWait)
      implements Beat {
    @Override
    public Traffic traffic() {
      return whole == null ? Traffic.URGENT : Traffic.BULK;
    }
  }

  /**
   * That life of the receiver has no place in the sender's cluster.
   *
   * @param replacedInVersion of a map that gives its ID to another process, which has just answered
   * @param owner the process that has answered under its ID
   */
  @Tag(77)
  record Unwelcome(
      long boot,
      String reason,
      @Extension(value = 1112, advisory = true) @Nullable Long replacedInVersion,
      @Extension(value = 1171, advisory = true) @Nullable Run owner)
      implements ControlMessage {}

  /**
   * Where the sender is. It opens each connection, and stands in for what the sender says on it
   * while the receiver knows that node at another address.
   *
   * @param boot of the sender's life, or 0 if that is not known
   */
  @Tag(140)
  record Introduction(String address, long boot) implements ControlMessage {}

  /**
   * Another claims the receiver's ID. Is it still there? The answer goes to {@code replyTo}.
   *
   * @param errand set if the question goes through a third node, which is the receiver unless the
   *     errand is about it
   */
  @Tag(141)
  record WhoIsThere(
      long nonce, String replyTo, @Extension(value = 142, advisory = true) @Nullable Errand errand)
      implements ControlMessage {}

  @Tag(142)
  record StillHere(
      long nonce,
      String address,
      @Extension(value = 143, advisory = true) @Nullable Errand errand,
      @Extension(value = 1172, advisory = true) @Nullable Run run)
      implements ControlMessage {}

  /** Node {@code asker} wants to know whether node {@code about} is still at its old address. */
  record Errand(int asker, int about) {}

  /** Before founding a cluster: does this seed know of one? */
  @Tag(78)
  record Probe(long attempt, int seed, String address) implements ControlMessage {}

  /** {@code taken}: the seed belongs to a cluster, or is founding one. */
  @Tag(79)
  record Probed(long attempt, int seed, String address, boolean taken) implements ControlMessage {}

  /** A client's request, repeated under the same ID until it is answered. */
  @Tag(80)
  record Forward(long id, ControlRequest.ForLeader request) implements ControlMessage {}

  /** Has exactly one of {@code reply} and {@code rejection}. */
  @Tag(81)
  record Answer(
      long id, long mapVersion, @Nullable ControlReply reply, Refusal.@Nullable Rejected rejection)
      implements ControlMessage {}

  /** Answers a repeated {@link Forward} whose edit is committed, and waits for these shards. */
  @Tag(490)
  record Stored(long id, List<Integer> shards) implements ControlMessage {
    @Override
    public boolean isAdvisory() {
      return true;
    }
  }

  /** From a replica of the control group that is too far behind for the log. */
  @Tag(82)
  record FetchState() implements ControlMessage {}

  /** All of the control group's state, as it is also stored. */
  @Tag(83)
  record State(Checkpoint checkpoint, ClusterMap map) implements ControlMessage {
    @Override
    public Traffic traffic() {
      return Traffic.BULK;
    }
  }

  /**
   * Asks for the receiver's figures, summed with those of {@code others}, within the time given.
   *
   * @param checksDisks present if a node is to be left out unless its disk takes a write first.
   *     Each also tries its links
   * @param watched present if each node is to take a census, which includes these types
   */
  @Tag(84)
  record Gather(
      long id,
      List<Integer> others,
      boolean withTypes,
      String queue,
      long budgetMillis,
      @Extension(value = 403, advisory = true) @Nullable Boolean checksDisks,
      @Extension(975) @Nullable List<TypeName> watched)
      implements ControlMessage {}

  /** The receiver of a {@link Gather} is alive, so nobody need take over its part. */
  @Tag(85)
  record Gathering(long id) implements ControlMessage {}

  @Tag(86)
  record Gathered(long id, Figures figures) implements ControlMessage {
    @Override
    public Traffic traffic() {
      return Traffic.BULK;
    }
  }

  /** Asks a keeper of the history for what it has after this time. */
  @Tag(977)
  record Recall(long afterMillis) implements ControlMessage {}

  @Tag(978)
  record Recalled(long afterMillis, History history) implements ControlMessage {
    @Override
    public Traffic traffic() {
      return Traffic.BULK;
    }
  }

  /** An operator lets the receiver's replica of this group stop waiting for its peers. */
  @Tag(87)
  record RiskAccepted(int group) implements ControlMessage {}

  /** On its way to or from a deputy. See {@link HeartbeatProxies}. */
  @Tag(88)
  record Via(int origin, int destination, Beat beat) implements ControlMessage {
    @Override
    public Traffic traffic() {
      return beat.traffic();
    }
  }
}
