package io.tidewater.control;

import io.tidewater.control.ControlMessage.Load;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.QueueLoad;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides which nodes are so much slower than the rest that those should lead and dispatch for
 * them. Only the comparison counts: where all are busy, nothing is gained by moving work.
 *
 * <p>A relieved node stays so while it lags or its {@link LinkProbes} are slow. It may also be slow
 * only at work, so it gets that back on trial, and waits twice as long after each that it fails.
 *
 * <p>A node that has taken on another's work may be slow for that alone, and relieving it would
 * pass on still more. If it does worse than the other did, the other gets the work back. That shows
 * the cluster to have no room, so none is relieved for a while, and for twice as long each time.
 */
final class SlowNodes {
  /** Below these a node harms no one, however quick the others are. */
  static final long LAG_MICROS_MIN = 3_000;

  private static final long COMMIT_MICROS_MIN = 10_000;

  /** A node that lags this much holds its own senders back, and has no room for another's work. */
  private static final long FULL_LAG_MICROS = 20_000;

  private static final int TIMES_THE_MEDIAN = 2;

  /** A collection or a burst of compiling is over sooner. */
  private static final long PATIENCE_MILLIS = 3_500;

  /** A relief gives two nodes half as much again to do, so it is hurried only for a grave harm. */
  private static final long MILD_PATIENCE_MILLIS = 30_000;

  private static final long GRAVE_MICROS_MIN = 25_000;
  private static final int GRAVE_TIMES_THE_MEDIAN = 8;

  /** By then a relief that swamps other nodes has been taken back, so the next waits for it. */
  private static final long TRIAL_MILLIS = PATIENCE_MILLIS + 1_500;

  /** A JVM is slow at whatever work is new to it, and the next node would be no quicker. */
  private static final long WARM_UP_MILLIS = 20_000;

  private static final int RELIEVED_SHARE_MAX = 5;
  private static final int DOUBLINGS_MAX = 5;

  /** A node's share of all work varies by less than this, unless it is given more. */
  private static final double SHARE_GROWTH_MIN = 1.15;

  private static final class History {
    /** It runs down half as fast while the node keeps up, as a neighbour's load comes in bursts. */
    long behindMillis;

    long gravelyBehindMillis;
    long longBehindMillis;

    long keepsWorkUntilMillis = Long.MIN_VALUE;

    /** The mean of its lag and commit time while it has lately been behind. */
    long usualHarmMicros;

    /** That mean when it was relieved. */
    long harmMicros = Long.MAX_VALUE;

    long ledMillis;
    long dispatchedMillis;
    long returnsAtMillis;
    long relievedAtMillis;
    int relapses = -1;

    /** Each node's share of all work when this one was relieved. */
    Map<Integer, Double> sharesBefore = Map.of();
  }

  private final Map<Integer, History> histories = new TreeMap<>();
  private final Set<Integer> slow = new TreeSet<>();
  private final long restMillis;
  private long updatedAtMillis;
  private long noReliefUntilMillis = Long.MIN_VALUE;
  private long failedAtMillis;
  private int failures;

  /** Nodes that the map shows as slow start their rest afresh. */
  SlowNodes(ClusterMap map, Pacing pacing, long nowMillis) {
    updatedAtMillis = nowMillis;
    restMillis = pacing.downMillis();
    map.members().stream()
        .filter(ClusterMap.Member::isSlow)
        .forEach(member -> relieve(member.id(), nowMillis));
  }

  /**
   * Returns the nodes to relieve.
   *
   * @param shortHanded given the relieved nodes, those that share a shard with one of them or with
   *     a silent one
   * @param otherCure does what else would help a node that is behind, and says whether it did
   */
  Set<Integer> update(
      Map<Integer, Load> reports,
      UnaryOperator<Set<Integer>> shortHanded,
      Predicate<Load> otherCure,
      long nowMillis) {
    histories.keySet().retainAll(reports.keySet());
    slow.removeIf(node -> !histories.containsKey(node));
    long elapsed = nowMillis - updatedAtMillis;
    updatedAtMillis = nowMillis;
    long atWork = reports.values().stream().filter(load -> workOf(load) > 0).count();
    double allWork = Math.max(1, reports.values().stream().mapToLong(SlowNodes::workOf).sum());
    boolean mayRelieve = nowMillis >= noReliefUntilMillis;
    long usualLag = median(reports, Load::lagMicros);
    long usualCommit = median(reports, Load::commitMicros);
    Set<Integer> besideSilent = shortHanded.apply(Set.of());
    reports.forEach((node, load) -> {
      History history = historyOf(node);
      if (besideSilent.contains(node)) {
        // One that returns can lead only once it has caught up, so the third would get everything.
        history.keepsWorkUntilMillis =
            Math.max(history.keepsWorkUntilMillis, nowMillis + restMillis);
      }
      history.ledMillis += load.intake() > 0 ? elapsed : 0;
      history.dispatchedMillis += startsOf(load) > 0 ? elapsed : 0;
      // With no node at work there is nothing to compare with.
      boolean behind =
          usualLag + usualCommit > 0
              && (load.lagMicros() > limitFor(usualLag, LAG_MICROS_MIN)
                  || (usualCommit > 0
                      && load.commitMicros() > limitFor(usualCommit, COMMIT_MICROS_MIN)));
      boolean grave =
          behind
              && (isGrave(load.lagMicros(), usualLag) || isGrave(load.commitMicros(), usualCommit));
      if (behind) {
        long harm = load.lagMicros() + Math.max(load.commitMicros(), usualCommit);
        long weight = history.behindMillis + elapsed;
        history.usualHarmMicros += (harm - history.usualHarmMicros) * elapsed / Math.max(1, weight);
      }
      history.behindMillis = tally(history.behindMillis, behind, elapsed, PATIENCE_MILLIS);
      history.gravelyBehindMillis =
          tally(history.gravelyBehindMillis, grave, elapsed, PATIENCE_MILLIS);
      history.longBehindMillis =
          tally(history.longBehindMillis, behind, elapsed, MILD_PATIENCE_MILLIS);
      if (slow.contains(node)) {
        if (Math.max(usualLag, usualCommit) > history.harmMicros) {
          // The others cannot bear its work, so the cure is worse than the ill.
          giveBack(node, nowMillis);
        } else if (history.behindMillis == 0 && nowMillis >= history.returnsAtMillis) {
          slow.remove(node);
        }
      } else if (history.behindMillis >= PATIENCE_MILLIS) {
        long harmMicros = history.usualHarmMicros;
        Integer giver = lastToBurden(node, workOf(load) / allWork);
        if (otherCure.test(load)) {
          history.behindMillis = 0;
        } else if (!isWarmAndAtWork(load, history)) {
          return;
        } else if (giver != null) {
          // Taking a role over is slow in itself, so the taker has time to settle.
          if (nowMillis - historyOf(giver).relievedAtMillis >= PATIENCE_MILLIS
              && harmMicros > historyOf(giver).harmMicros) {
            giveBack(giver, nowMillis);
            history.behindMillis = 0;
          }
        } else if (nowMillis >= history.keepsWorkUntilMillis
            && mayRelieve
            && (history.gravelyBehindMillis == PATIENCE_MILLIS
                || history.longBehindMillis == MILD_PATIENCE_MILLIS)
            && !shortHanded.apply(slow).contains(node)
            && usualLag < FULL_LAG_MICROS
            && slow.size() < Math.max(1, atWork / RELIEVED_SHARE_MAX)) {
          history.harmMicros = harmMicros;
          history.sharesBefore = new TreeMap<>();
          reports.forEach((each, its) -> history.sharesBefore.put(each, workOf(its) / allWork));
          relieve(node, nowMillis);
          noReliefUntilMillis = Math.max(noReliefUntilMillis, nowMillis + TRIAL_MILLIS);
        }
      }
    });
    return Set.copyOf(slow);
  }

  /** The latest relief since which the node's share of the work has grown, if any. */
  private @Nullable Integer lastToBurden(int node, double share) {
    return slow.stream()
        .filter(relieved ->
            share > SHARE_GROWTH_MIN * historyOf(relieved).sharesBefore.getOrDefault(node, 1.0))
        .max(Comparator.comparingLong(relieved -> historyOf(relieved).relievedAtMillis))
        .orElse(null);
  }

  private void giveBack(int node, long nowMillis) {
    History history = historyOf(node);
    history.keepsWorkUntilMillis = nowMillis + (restMillis << history.relapses);
    failures = nowMillis - failedAtMillis < 2 * (restMillis << DOUBLINGS_MAX) ? failures : 0;
    failedAtMillis = nowMillis;
    noReliefUntilMillis = nowMillis + (restMillis << Math.min(failures++, DOUBLINGS_MAX));
    slow.remove(node);
  }

  private void relieve(int node, long nowMillis) {
    History history = historyOf(node);
    boolean relapsed =
        history.relapses >= 0
            && nowMillis - history.relievedAtMillis < 2 * (restMillis << DOUBLINGS_MAX);
    history.relapses = relapsed ? Math.min(history.relapses + 1, DOUBLINGS_MAX) : 0;
    history.relievedAtMillis = nowMillis;
    history.returnsAtMillis = nowMillis + (restMillis << history.relapses);
    slow.add(node);
  }

  /** Nodes that are hard pressed themselves take work only from one that is far worse off. */
  private static long limitFor(long usual, long harmless) {
    return Math.max(harmless, TIMES_THE_MEDIAN * usual * (usual > harmless ? 2 : 1));
  }

  private static boolean isGrave(long micros, long usual) {
    return micros > Math.max(GRAVE_MICROS_MIN, GRAVE_TIMES_THE_MEDIAN * usual);
  }

  private static long tally(long millis, boolean counts, long elapsed, long millisMax) {
    return Math.clamp(millis + (counts ? elapsed : -elapsed / 2), 0, millisMax);
  }

  private static boolean isWarmAndAtWork(Load load, History history) {
    return workOf(load) > 0
        && (load.intake() == 0 || history.ledMillis >= WARM_UP_MILLIS)
        && (startsOf(load) == 0 || history.dispatchedMillis >= WARM_UP_MILLIS);
  }

  private static long workOf(Load load) {
    return load.intake() + startsOf(load);
  }

  private static long startsOf(Load load) {
    return load.dispatched().values().stream().mapToLong(QueueLoad::jobsPerSecond).sum();
  }

  private History historyOf(int node) {
    return histories.computeIfAbsent(node, _ -> new History());
  }

  /** Among the nodes that take jobs in. An idle one would make any other look slow. */
  private long median(Map<Integer, Load> reports, ToLongFunction<Load> figure) {
    long[] figures =
        reports.entrySet().stream()
            .filter(report -> !slow.contains(report.getKey()) && report.getValue().intake() > 0)
            .map(Map.Entry::getValue)
            .mapToLong(figure)
            .sorted()
            .toArray();
    return figures.length == 0 ? 0 : figures[figures.length / 2];
  }
}
