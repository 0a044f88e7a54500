package io.tidewater.protocol.message;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.access.FinishedOperation;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a client asks about the cluster. Any node takes any of these and passes it on if need be. A
 * {@link Refusal.Redirect} means that the control group did not answer in time: all but {@link
 * Init} are safe to send again.
 */
public sealed interface ControlRequest extends Request {
  /** A request that the control group's leader answers. */
  sealed interface ForLeader extends ControlRequest {}

  /**
   * Sets one named thing. So that a late copy undoes nothing, it is rejected as {@link #STALE} if
   * that thing may have changed since {@code knownVersion} of the map. Fetch the map and resend it.
   */
  sealed interface Edit extends ForLeader {
    String STALE = "stale_map";

    /** Null for no such check. */
    @Nullable Long knownVersion();

    Edit knowing(long version);
  }

  /**
   * Answered from the node's cache by {@link ControlReply.MapUpdate}, or by a redirect if the node
   * belongs to no cluster yet.
   *
   * @param knownVersion 0 for none
   * @param waitMillis how long to wait, up to a minute, for a later version than that. One that
   *     moves no queue is held until the request is about a second old
   * @param view that of the known version, as in {@link ControlReply.MapUpdate}
   * @param padding makes the request a test of the way, and is ignored
   * @param finished for the audit log, as every node answers this request from any token
   */
  @Tag(50)
  @SuppressWarnings("ArrayRecordComponent") // Nothing compares the padding.
  record FetchMap(
      long requestId,
      long knownVersion,
      long waitMillis,
      @Extension(value = 4611, advisory = true) @Nullable Long view,
      @Extension(value = 5551, advisory = true) byte @Nullable [] padding,
      @Extension(value = 6052, advisory = true) @Nullable FinishedOperation finished)
      implements ControlRequest {
    public FetchMap(
        long requestId,
        long knownVersion,
        long waitMillis,
        @Nullable Long view,
        byte @Nullable [] padding) {
      this(requestId, knownVersion, waitMillis, view, padding, null);
    }

    public FetchMap(long requestId, long knownVersion, long waitMillis) {
      this(requestId, knownVersion, waitMillis, null);
    }

    public FetchMap(long requestId, long knownVersion, long waitMillis, @Nullable Long view) {
      this(requestId, knownVersion, waitMillis, view, null);
    }
  }

  /**
   * A worker's first request, answered as {@link FetchMap} is. While workers come in a crowd the
   * answer waits, for a second at most, so that the queue is wide enough before they subscribe.
   */
  @Tag(39)
  record AnnounceWorker(long requestId, long knownVersion, String queue, int slots)
      implements ControlRequest {}

  /**
   * Founds a cluster, once, and is answered by {@link ControlReply.Done}. Jobs are taken a moment
   * after enough nodes have joined. Refused as {@code already_initialized} if this node or one of
   * its seeds knows a cluster, and as {@code seed_unreachable} if a seed does not answer.
   *
   * @param copies 3, 5, or 1 for development
   * @param expectedNodes how many log nodes to wait for, if that is more than {@code copies}
   */
  @Tag(51)
  record Init(long requestId, int copies, int expectedNodes) implements ControlRequest {}

  /** Answered by {@link ControlReply.PolicyFound}. {@link PolicyChange#DELETE} deletes. */
  @Tag(52)
  record ChangePolicy(
      long requestId,
      TypeName name,
      PolicyChange change,
      @Extension(value = 114, advisory = true) @Nullable Long knownVersion)
      implements Edit {
    public ChangePolicy(long requestId, TypeName name, PolicyChange change) {
      this(requestId, name, change, null);
    }

    @Override
    public Edit knowing(long version) {
      return new ChangePolicy(requestId, name, change, version);
    }
  }

  /**
   * Answered by {@link ControlReply.PolicyFound}, and only while the control group has a majority.
   * The map lists every policy.
   */
  @Tag(53)
  record GetPolicy(long requestId, TypeName name) implements ForLeader {}

  /**
   * Answered by {@link ControlReply.Stats}. It does not need the control group.
   *
   * @param queue the one whose types are wanted; empty for all; {@code *} for each queue's sum
   */
  @Tag(54)
  record GetStats(long requestId, boolean wholeCluster, boolean withTypes, String queue)
      implements ControlRequest {
    public GetStats(long requestId, boolean wholeCluster, boolean withTypes) {
      this(requestId, wholeCluster, withTypes, "");
    }
  }

  /** Answered by {@link ControlReply.Past}. It needs only one node of the control group. */
  @Tag(975)
  record GetHistory(long requestId, long afterMillis) implements ControlRequest {}

  /** Answered by {@link ControlReply.Nodes}. */
  @Tag(55)
  record ListNodes(long requestId) implements ForLeader {}

  /**
   * Drains or removes a node, or calls that off. Answered by {@link ControlReply.Done} once it is
   * recorded; {@link ListNodes} shows the progress.
   */
  @Tag(56)
  record SetDuty(
      long requestId,
      int node,
      ClusterMap.Duty duty,
      @Extension(value = 115, advisory = true) @Nullable Long knownVersion)
      implements Edit {
    public SetDuty(long requestId, int node, ClusterMap.Duty duty) {
      this(requestId, node, duty, null);
    }

    @Override
    public Edit knowing(long version) {
      return new SetDuty(requestId, node, duty, version);
    }
  }

  /** Answered by {@link ControlReply.StopVerdict}: may these nodes stop together? */
  @Tag(57)
  record OkToStop(long requestId, List<Integer> nodes) implements ControlRequest {}

  /**
   * Lets a shard's replicas (0 is the control group) stop waiting for a peer, at the risk of losing
   * what only that peer has. Answered by {@link ControlReply.Done}.
   */
  @Tag(58)
  record AcceptRisk(long requestId, int shard) implements ControlRequest {}

  /**
   * Sets cluster time to what most machines' clocks show. Answered by {@link ControlReply.Done}, or
   * refused as {@code clocks_disagree}, or by {@link io.tidewater.protocol.ClockSteps}.
   *
   * @param endsWaitsEarly the caller accepts what a step forward does
   * @param passedMillis if present the machines' clocks do not count, and the time only moves up to
   *     this if it is behind. A restore gives its backup's
   */
  @Tag(4300)
  record AcceptClocks(
      long requestId, boolean endsWaitsEarly, @Extension(7001) @Nullable Long passedMillis)
      implements ControlRequest {
    public AcceptClocks(long requestId, boolean endsWaitsEarly) {
      this(requestId, endsWaitsEarly, null);
    }
  }

  /** Answered by {@link ControlReply.Done}. Refused unless every member can read that format. */
  @Tag(59)
  record RaiseFormat(long requestId, int formatVersion) implements ForLeader {}

  /** Adds a backup's used queues to the map's. Answered by {@link ControlReply.Done}. */
  @Tag(1625)
  record RecordUses(long requestId, Map<String, Long> usedAtMillis) implements ForLeader {}

  /**
   * Says that a backup's letters which died before this time, or else before now, {@linkplain
   * io.tidewater.protocol.ClusterMap#mayLackMarks may lack marks}. Answered by {@link
   * ControlReply.Done}.
   */
  @Tag(4001)
  record MarkLettersFrom(long requestId, long millis) implements ForLeader {}

  /** A restore has loaded all of the backup of this name. Answered by {@link ControlReply.Done}. */
  @Tag(4802)
  record RecordRestore(long requestId, String backup) implements ForLeader {}

  /** Answered by {@link ControlReply.DefinitionsFound} with that limit alone. Null deletes it. */
  @Tag(62)
  record PutLimit(
      long requestId,
      String name,
      @Nullable Limit limit,
      @Extension(value = 116, advisory = true) @Nullable Long knownVersion)
      implements Edit {
    public PutLimit(long requestId, String name, @Nullable Limit limit) {
      this(requestId, name, limit, null);
    }

    @Override
    public Edit knowing(long version) {
      return new PutLimit(requestId, name, limit, version);
    }
  }

  /**
   * Answered by {@link ControlReply.DefinitionsFound} with that schedule alone. Null deletes it.
   */
  @Tag(63)
  record PutSchedule(
      long requestId,
      String name,
      @Nullable Schedule schedule,
      @Extension(value = 117, advisory = true) @Nullable Long knownVersion)
      implements Edit {
    public PutSchedule(long requestId, String name, @Nullable Schedule schedule) {
      this(requestId, name, schedule, null);
    }

    @Override
    public Edit knowing(long version) {
      return new PutSchedule(requestId, name, schedule, version);
    }
  }

  /**
   * Answered by {@link ControlReply.DefinitionsFound}: those with this name, or all if it is empty.
   */
  @Tag(64)
  record GetDefinitions(long requestId, String name) implements ForLeader {}
}
