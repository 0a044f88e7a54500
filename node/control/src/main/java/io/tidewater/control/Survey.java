package io.tidewater.control;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.QueueLoad;
import java.util.Map;
import java.util.Objects;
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
 * @param slow the nodes that others should lead and dispatch for
 * @param intake jobs a second that the shards take in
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
    Set<Integer> slow,
    double intake,
    long calmMillis,
    long watchedMillis,
    Pacing pacing) {
  /** A node as it describes itself. */
  record Node(
      ClusterMap.Member member,
      long boot,
      long diskBytes,
      long diskQuotaBytes,
      long roomBytes,
      boolean stopping,
      boolean dispatching,
      boolean keepsJobs) {}

  /** {@code widthMin} is what its dispatchers' lag has shown it to need. */
  record Queue(QueueLoad load, int widthMin) {}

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
        slow,
        intake,
        0,
        watchedMillis,
        pacing);
  }

  boolean isCalm() {
    return calmMillis >= pacing.calmMillis();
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

  long silenceOf(int node) {
    return silentMillis.getOrDefault(node, 0L);
  }
}
