package io.tidewater.control;

import io.tidewater.protocol.ClusterMap.Duty;
import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.ClusterMap.Shard;
import io.tidewater.protocol.QueueLoad;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The state of the cluster as the planner is told it.
 *
 * @param responsive the nodes whose heartbeats arrive, members or not, in order of ID
 * @param silentMillis for each other member, how long this leader has not heard from it
 * @param settled groups whose leader reports just the voters that the map wants
 * @param overdue groups that are unsettled long after they last changed
 * @param finishedSplits children that hold all of their range
 * @param calledOffSplits children that will never get their range
 * @param queues the busy ones
 * @param health a node that is left out is well
 * @param leaders by group, the responsive node that leads in the highest term
 * @param calmMillis since a member last joined or changed
 * @param watchedMillis since this leader took over
 */
record Survey(
    Map<Integer, Node> responsive,
    Map<Integer, Long> silentMillis,
    Set<Integer> settled,
    Set<Integer> overdue,
    Set<Integer> finishedSplits,
    Set<Integer> calledOffSplits,
    Map<String, Queue> queues,
    List<Role> roles,
    Map<Integer, Room> rooms,
    Map<Integer, Health> health,
    Map<Integer, Integer> leaders,
    Trends trends,
    long calmMillis,
    long watchedMillis,
    Pacing pacing) {
  private static final long WARM_UP_MILLIS_MAX = 30_000;

  /** Below this a lag harms no one. */
  private static final long LAG_MICROS_MIN = 3_000;

  /**
   * A node as it describes itself.
   *
   * @param lagMicros the worst lag of its threads in the last seconds
   * @param settling it has taken up a lead so lately that its lag does not yet show the cost
   */
  record Node(
      Member member,
      long boot,
      long diskBytes,
      long diskQuotaBytes,
      long roomBytes,
      boolean stopping,
      boolean warming,
      boolean dispatching,
      boolean keepsJobs,
      Map<Integer, Long> shardBytes,
      long lagMicros,
      boolean settling) {
    /** The part of its quota that it would use with that many bytes more. */
    double fullness(long moreBytes) {
      return (double) (diskBytes + moreBytes) / Math.max(1, diskQuotaBytes);
    }
  }

  /** Whether the bytes held have changed steadily, as they do in an incident. */
  enum Backlog {
    STILL,
    GROWING,
    DRAINING
  }

  /**
   * What has lasted.
   *
   * @param intake jobs a second that the shards take in, as far as they spread over the hashes
   * @param lagging nodes that are short of {@link Room}, whatever roles they could give up
   * @param sinceOutageMillis since many nodes were last silent together
   */
  record Trends(double intake, Set<Integer> lagging, Backlog backlog, long sinceOutageMillis) {}

  /**
   * @param widthMin what its dispatchers' lag has shown it to need
   * @param seatedMillis since its seats last changed
   */
  record Queue(QueueLoad load, int widthMin, long seatedMillis) {
    static final Queue QUIET = new Queue(QueueLoad.NONE, 1, Long.MAX_VALUE);
  }

  /** This survey, just after a member has joined or changed. */
  Survey disturbed() {
    return new Survey(
        responsive,
        silentMillis,
        settled,
        overdue,
        finishedSplits,
        calledOffSplits,
        queues,
        roles,
        rooms,
        health,
        leaders,
        trends,
        0,
        watchedMillis,
        pacing);
  }

  /** Under load a newcomer warms up first, as it would lead the shards that are split for it. */
  boolean isCalm() {
    boolean awaitsWarmUp =
        calmMillis < WARM_UP_MILLIS_MAX
            && !queues.isEmpty()
            && responsive.values().stream().anyMatch(Node::warming)
            && !responsive.values().stream().allMatch(Node::warming);
    return calmMillis >= pacing.calmMillis() && !awaitsWarmUp;
  }

  Node node(int id) {
    return Objects.requireNonNull(responsive.get(id));
  }

  boolean isResponsive(int node) {
    return responsive.containsKey(node);
  }

  /** Whether the node has been silent for so long that it is not merely restarting. */
  boolean isLost(int node) {
    return silenceOf(node) >= pacing.downMillis();
  }

  /** Whether the map says so too. */
  boolean isDown(Member member) {
    return member.down() && isLost(member.id());
  }

  /** Whether it has long been silent or sick. */
  boolean hasFailed(Member member) {
    return isDown(member) || healthOf(member.id()) == Health.FAILED;
  }

  /**
   * Whether its shards are to be copied anew. Nodes that vanish together are awaited longer, and
   * the last of them have their usual time once the others are back.
   */
  boolean isGivenUp(Member member) {
    return healthOf(member.id()) == Health.FAILED
        || (isDown(member)
            && (trends.sinceOutageMillis() >= pacing.downMillis()
                || silenceOf(member.id()) >= pacing.massOutageMillis()));
  }

  /** Nodes tend to be removed in batches, and a replica should not move to the next to go. */
  boolean mayDrain(Member member) {
    return isCalm() || isLost(member.id());
  }

  boolean mustGiveUpShards(Member member) {
    return (member.duty() == Duty.ACTIVE && member.log()) ? isGivenUp(member) : mayDrain(member);
  }

  /** Whether the node can be given more work. */
  boolean isAvailable(Member member) {
    return member.takesWork() && canKeepCopies(member.id());
  }

  /** Whether a copy to the node would make progress. */
  boolean canKeepCopies(int node) {
    return isResponsive(node) && !healthOf(node).isAtLeast(Health.SICK);
  }

  /** Whether it has fallen silent under this leader, or is back and still on probation. */
  boolean isAway(int node) {
    return healthOf(node) == Health.AWAY;
  }

  Room roomOf(int node) {
    return rooms.getOrDefault(node, Room.UNMEASURED);
  }

  Health healthOf(int node) {
    return health.getOrDefault(node, Health.WELL);
  }

  /** 0 if no node says that it leads. */
  int leaderOf(int group) {
    return leaders.getOrDefault(group, 0);
  }

  /**
   * Whether the node is warm and does its present work in time, so that it may be handed a role.
   */
  boolean keepsUp(int node) {
    return isResponsive(node)
        && !node(node).stopping()
        && !node(node).warming()
        && healthOf(node) == Health.WELL
        && !trends.lagging().contains(node);
  }

  /**
   * Whether a role may pass now to the node, from a holder that could as well keep it. Where all
   * are cold or all lag, it is enough that the node is no worse, or their loads would never even
   * out.
   */
  boolean mayRelieve(int node, int holder) {
    if (!isResponsive(node) || !isResponsive(holder)) {
      return keepsUp(node);
    }
    Node heir = node(node);
    return !heir.stopping()
        && !heir.settling()
        && healthOf(node) == Health.WELL
        && (!heir.warming() || node(holder).warming())
        && heir.lagMicros() <= 2 * Math.max(LAG_MICROS_MIN, node(holder).lagMicros());
  }

  /** Whether a hand-over that has begun may go on. */
  boolean mayFinishRelieving(int node) {
    return isResponsive(node) && !node(node).stopping();
  }

  long lagMicrosOf(int node) {
    return isResponsive(node) ? node(node).lagMicros() : 0;
  }

  /** A group with no majority cannot change its members, and would only hold up other moves. */
  boolean canCommit(Shard group) {
    return 2 * group.replicas().stream().filter(this::isResponsive).count() > group.target().size();
  }

  boolean isSteady(Shard group, Draft draft) {
    return group.leaving().isEmpty()
        && settled.contains(group.id())
        && !draft.isRegrouped(group.id())
        && group.target().stream().allMatch(this::isResponsive);
  }

  /** The bytes of the jobs in the node's replica, if it answers and has said. */
  OptionalLong bytesAt(int node, Shard shard) {
    Long bytes = isResponsive(node) ? node(node).shardBytes().get(shard.id()) : null;
    return bytes == null ? OptionalLong.empty() : OptionalLong.of(bytes);
  }

  long silenceOf(int node) {
    return silentMillis.getOrDefault(node, 0L);
  }
}
