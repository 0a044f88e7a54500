package io.tidewater.control;

import static io.tidewater.protocol.PolicyChange.POLICY_BYTES_MAX;
import static io.tidewater.protocol.PolicyChange.bytesOf;

import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Duty;
import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.FormatWait;
import io.tidewater.protocol.LimitedTenants;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NodeList;
import io.tidewater.protocol.NodeView;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.PolicyState;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.UseMarks;
import io.tidewater.protocol.UsedQueues;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.mirror.KnownStandby;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the control group's leader makes of an operator's requests. */
final class Operations {

  /** The places of restores are counted apart, as a backup's policies may take all of that. */
  private static final long RESTORE_BYTES_MAX = 64 << 10;

  /** A node holds a few copies of them. */
  private static final long POLICY_HEAP_BYTES_MAX = 12 << 20;

  /** The size of a changed policy, and what the change adds to the map and to the heap. */
  private record Cost(long bytes, long growth, long heapGrowth) {
    static Cost of(TypeName name, Policy before, Policy after) {
      long bytes = bytesOf(name, after);
      long bytesBefore = bytesOf(name, before);
      return new Cost(
          bytes, bytes - bytesBefore, heapBytesOf(after, bytes) - heapBytesOf(before, bytesBefore));
    }
  }

  private final int self;
  private final Clock clock;
  private final Roster roster;
  private long policyBytes;
  private long restoreBytes;
  private long policyHeapBytes;
  private int tenants;

  Operations(int self, Clock clock, Roster roster, ClusterMap map) {
    this.self = self;
    this.clock = clock;
    this.roster = roster;
    for (Map.Entry<TypeName, Policy> entry : map.policies().entrySet()) {
      long bytes = bytesOf(entry.getKey(), entry.getValue());
      count(entry.getKey(), bytes);
      policyHeapBytes += heapBytesOf(entry.getValue(), bytes);
      tenants += entry.getKey().tenant() == null ? 0 : 1;
    }
  }

  /** The checks that the node which takes the request makes, and that a leader does not repeat. */
  static Refusal.@Nullable Rejected validate(ControlRequest.ForLeader request) {
    String problem =
        switch (request) {
          case ControlRequest.ChangePolicy change -> change.change().check(change.name());
          case ControlRequest.GetPolicy read -> PolicyChange.DELETE.check(read.name());
          case ControlRequest.PutLimit put -> DefinitionOperations.check(put);
          case ControlRequest.PutSchedule put -> DefinitionOperations.check(put);
          default -> null;
        };
    return problem == null ? null : new Refusal.Rejected(request.requestId(), "invalid", problem);
  }

  static boolean writes(ControlRequest.ForLeader request) {
    return !(request instanceof ControlRequest.GetPolicy
        || request instanceof ControlRequest.GetDefinitions
        || request instanceof ControlRequest.ListNodes);
  }

  static ControlReply.PolicyFound policyState(long requestId, Topology topology, TypeName name) {
    return new ControlReply.PolicyFound(
        requestId,
        new PolicyState(
            topology.map().version(),
            topology.map().policies().getOrDefault(name, Policy.EMPTY),
            topology.policyOf(name.queue(), name.type())));
  }

  static Refusal.Rejected unknownNode(long requestId, int node) {
    return new Refusal.Rejected(
        requestId, "unknown_node", "node " + node + " is not a member of the cluster");
  }

  /** Makes the request's change in the draft. The reply is worked out once that is committed. */
  Function<Topology, Reply> decide(ControlRequest.ForLeader request, Draft draft) {
    long id = request.requestId();
    Refusal.Rejected ofMirror = MirrorPlan.objectionTo(request, draft);
    if (ofMirror != null) {
      return _ -> ofMirror;
    }
    Refusal.Rejected rejection =
        switch (request) {
          case ControlRequest.ChangePolicy change -> changePolicy(change, draft);
          case ControlRequest.SetDuty duty -> setDuty(duty, draft);
          case ControlRequest.RaiseFormat raise -> raiseFormat(raise, draft);
          case ControlRequest.RecordUses uses -> {
            recordUses(uses.usedAtMillis(), draft);
            yield null;
          }
          case ControlRequest.RecordRestore restore -> recordRestore(restore, draft);
          case ControlRequest.MarkLettersFrom mark -> {
            draft.markLettersFrom(Math.min(mark.millis(), clock.wallMillis()));
            yield null;
          }
          case ControlRequest.PutLimit put -> DefinitionOperations.put(put, draft);
          case ControlRequest.PutSchedule put ->
              DefinitionOperations.put(put, draft, clock.wallMillis());
          case ControlRequest.GetPolicy _,
              ControlRequest.GetDefinitions _,
              ControlRequest.ListNodes _ ->
              null;
        };
    if (rejection != null) {
      return _ -> rejection;
    }
    return topology ->
        switch (request) {
          case ControlRequest.ChangePolicy change -> policyState(id, topology, change.name());
          case ControlRequest.GetPolicy read -> policyState(id, topology, read.name());
          case ControlRequest.PutLimit put -> defined(id, topology, put.name());
          case ControlRequest.PutSchedule put -> defined(id, topology, put.name());
          case ControlRequest.GetDefinitions read -> defined(id, topology, read.name());
          case ControlRequest.ListNodes _ -> listNodes(id, topology.map());
          case ControlRequest.SetDuty _,
              ControlRequest.RaiseFormat _,
              ControlRequest.RecordUses _,
              ControlRequest.RecordRestore _,
              ControlRequest.MarkLettersFrom _ ->
              new ControlReply.Done(id, topology.map().clusterId(), topology.map().version());
        };
  }

  private Reply defined(long requestId, Topology topology, String name) {
    return DefinitionOperations.reply(requestId, topology.map(), name, clock.wallMillis());
  }

  /** Null unless the request is a mark of use that cannot be made. */
  Refusal.@Nullable Rejected objectionToMark(ControlRequest.ForLeader request, Draft draft) {
    return request instanceof ControlRequest.ChangePolicy change
            && UseMarks.isOnlyAddedBy(change.change(), change.name())
        ? objectionTo(change, draft)
        : null;
  }

  private Refusal.@Nullable Rejected changePolicy(
      ControlRequest.ChangePolicy request, Draft draft) {
    Refusal.Rejected objection = objectionTo(request, draft);
    if (objection == null) {
      put(request.name(), request.change().applyTo(draft.policy(request.name())), draft);
    }
    return objection;
  }

  /** Records those uses that are news. A deleted queue then exists again. */
  void recordUses(Map<String, Long> uses, Draft draft) {
    uses.entrySet().stream()
        .filter(use -> UsedQueues.isNews(draft.base(), use.getKey(), use.getValue()))
        .filter(use ->
            use.getValue()
                > UsedQueues.deletedAtMillis(
                    draft.policy(new TypeName(use.getKey(), TypeName.ANY))))
        .limit(UsedQueues.COUNT_MAX - draft.base().used().size())
        .forEach(use -> {
          TypeName name = new TypeName(use.getKey(), TypeName.ANY);
          if (UsedQueues.deletedAtMillis(draft.policy(name)) > 0) {
            put(name, UsedQueues.withoutDeletion(draft.policy(name)), draft);
          }
          draft.putUse(use.getKey(), use.getValue());
        });
  }

  void put(TypeName name, Policy policy, Draft draft) {
    Cost cost = Cost.of(name, draft.policy(name), policy);
    count(name, cost.growth());
    policyHeapBytes += cost.heapGrowth();
    if (name.tenant() != null) {
      tenants +=
          (policy.equals(Policy.EMPTY) ? 0 : 1) - (draft.policy(name).equals(Policy.EMPTY) ? 0 : 1);
    }
    draft.putPolicy(name, policy, cost.bytes());
  }

  private Refusal.@Nullable Rejected objectionTo(ControlRequest.ChangePolicy request, Draft draft) {

    Policy before = draft.policy(request.name());
    if (request.change().expected() != null && !before.equals(request.change().expected())) {
      return new Refusal.Rejected(
          request.requestId(), PolicyChange.CONFLICT, "the policy has changed since it was read");
    }
    if (UseMarks.isOnlyAddedBy(request.change(), request.name())
        && !UseMarks.haveRoomIn(draft.base())) {
      return new Refusal.Rejected(
          request.requestId(),
          "too_many_policies",
          "at most " + UseMarks.COUNT_MAX + " queues may be marked as used");
    }
    Policy after = request.change().applyTo(before);
    Refusal.Rejected objection =
        DefinitionOperations.objectionTo(request.requestId(), after, draft);
    if (objection != null) {
      return objection;
    }
    Cost cost = Cost.of(request.name(), before, after);
    long growth = cost.growth();
    long heapGrowth = cost.heapGrowth();
    // Whatever a backup holds must come back, and earlier versions had no limit on the heap.
    boolean restored = Boolean.TRUE.equals(request.change().restored());
    boolean addsTenant =
        request.name().tenant() != null && before.equals(Policy.EMPTY) && growth > 0;
    if (addsTenant && !restored && tenants >= LimitedTenants.COUNT_MAX) {
      return new Refusal.Rejected(
          request.requestId(),
          "too_many_policies",
          "at most "
              + LimitedTenants.COUNT_MAX
              + " tenants may have a limit or a pause; delete some");
    }
    long reserve = request.change().reserveBytes();
    if ((growth > 0 && growth > roomFor(request.name(), reserve))
        || (heapGrowth > 0
            && reserve == 0
            && policyHeapBytes + heapGrowth > POLICY_HEAP_BYTES_MAX)) {
      return new Refusal.Rejected(
          request.requestId(),
          "too_many_policies",
          "all policies together may take "
              + POLICY_BYTES_MAX
              + " bytes, and "
              + POLICY_HEAP_BYTES_MAX
              + " in memory; delete some, or set a queue's default");
    }
    return restored || after.limit() == null || after.limit().equals(before.limit())
        ? null
        : DefinitionOperations.objectionToJoining(
            request.requestId(), request.name().queue(), after.limit(), draft);
  }

  private Refusal.@Nullable Rejected recordRestore(
      ControlRequest.RecordRestore request, Draft draft) {
    String problem = Limits.checkName("backup", request.backup());
    if (problem != null) {
      return new Refusal.Rejected(request.requestId(), "invalid", problem);
    }
    draft.recordRestore(request.backup());
    draft.traceEndsFrom(clock.wallMillis());
    return null;
  }

  private long roomFor(TypeName name, long reserveBytes) {
    return name.queue().equals(PolicyChange.RESTORE_QUEUE)
        ? RESTORE_BYTES_MAX - restoreBytes
        : POLICY_BYTES_MAX + reserveBytes - policyBytes;
  }

  private void count(TypeName name, long bytes) {
    if (name.queue().equals(PolicyChange.RESTORE_QUEUE)) {
      restoreBytes += bytes;
    } else {
      policyBytes += bytes;
    }
  }

  private static Refusal.@Nullable Rejected setDuty(ControlRequest.SetDuty request, Draft draft) {
    Member member = draft.findMember(request.node());
    if (member == null) {
      boolean repeated =
          request.duty() == Duty.REMOVING && draft.base().removed().contains(request.node());
      return repeated ? null : unknownNode(request.requestId(), request.node());
    }
    if (request.duty() == Duty.REMOVING) {
      List<Member> others =
          draft.members().stream()
              .filter(other -> other.id() != member.id() && other.duty() != Duty.REMOVING)
              .toList();
      long logNodes = others.stream().filter(Member::log).count();
      if (member.log() && logNodes < draft.base().copies()) {
        return new Refusal.Rejected(
            request.requestId(),
            "too_few_nodes",
            "that would leave "
                + logNodes
                + " log nodes for "
                + draft.base().copies()
                + " copies; add a node first");
      }
      if (others.isEmpty() || (member.dispatch() && others.stream().noneMatch(Member::dispatch))) {
        return new Refusal.Rejected(
            request.requestId(),
            "too_few_nodes",
            "that would leave no dispatcher; add a node first");
      }
    }
    draft.put(
        member.with(request.duty(), member.down()),
        "node " + member.id() + " is " + request.duty());
    return null;
  }

  private Refusal.@Nullable Rejected raiseFormat(ControlRequest.RaiseFormat request, Draft draft) {
    int wanted = request.formatVersion();
    if (wanted < ClusterMap.FORMAT_MAX) {
      // An earlier upgrade's step, which must not end a hold on this one.
      return null;
    }
    if (wanted > draft.formatVersion()) {
      List<Integer> awaited =
          wanted > ClusterMap.FORMAT_MAX
              ? List.of(self)
              : FormatPlan.awaited(draft, roster, clock.monotonicMillis());
      if (!awaited.isEmpty()) {
        return new Refusal.Rejected(
            request.requestId(),
            "node_too_old",
            "node %d is not known to read format version %d; upgrade or remove it first"
                .formatted(awaited.getFirst(), wanted));
      }
      KnownStandby standby = FormatPlan.knownStandby(draft, roster, clock.monotonicMillis());
      if (standby == KnownStandby.OLDER || standby == KnownStandby.UNKNOWN) {
        return new Refusal.Rejected(
            request.requestId(),
            "node_too_old",
            standby == KnownStandby.OLDER
                ? "a standby is not known to have format %d; raise its format first"
                    .formatted(wanted)
                : "no shard has a leader, which would know of a standby with an older format");
      }
      draft.setFormatVersion(wanted);
    }
    return changePolicy(
        new ControlRequest.ChangePolicy(request.requestId(), FormatWait.HOLD, PolicyChange.DELETE),
        draft);
  }

  private ControlReply.Nodes listNodes(long requestId, ClusterMap map) {
    Map<Integer, Integer> replicas = new HashMap<>();
    for (ClusterMap.Shard group : map.groups()) {
      if (group.id() != ClusterMap.CONTROL_GROUP) {
        group.replicas().forEach(node -> replicas.merge(node, 1, Integer::sum));
      }
    }
    List<NodeView> views = new ArrayList<>();
    for (Member member : map.members()) {
      ControlMessage.Heartbeat last = roster.lastHeartbeat(member.id());
      boolean responsive = roster.isResponsive(member.id(), map, clock.monotonicMillis());
      boolean control = map.controlNodes().contains(member.id());
      int held = replicas.getOrDefault(member.id(), 0);
      if (last == null) {
        views.add(new NodeView(member, false, false, control, held, 0, 0, 0, 0));
      } else {
        long led =
            last.led().stream()
                .filter(each -> responsive && each.group() != ClusterMap.CONTROL_GROUP)
                .count();
        views.add(
            new NodeView(
                member,
                responsive,
                responsive && last.ready(),
                control,
                Math.max(held, responsive ? last.shardsKept() : 0),
                (int) led,
                last.diskBytes(),
                last.diskQuotaBytes(),
                last.formatVersionMax()));
      }
    }
    return new ControlReply.Nodes(requestId, new NodeList(map.formatVersion(), self, views));
  }

  /** An estimate. Small things cost far more there than when they are sent. */
  private static long heapBytesOf(Policy policy, long sent) {
    long labels = policy.labels() == null ? 0 : policy.labels().size();
    long waits = policy.retryMillis() == null ? 0 : policy.retryMillis().size();
    return sent == 0 ? 0 : sent + 256 + 136 * labels + 24 * waits;
  }
}
