package io.tidewater.control;

import io.tidewater.control.ControlMessage.Heartbeat;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Penalty;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Gives each node its {@link Health}, which relief, repair, readiness and the status all go by.
 *
 * <p>A node ails while its disk stalls and most others' do not, or while it is behind on its
 * replicas though it has been relieved of all other work, or has a bad link. One that has lost its
 * replicas has no work to be judged by. So it stays failed for a while, and for twice as long each
 * time, or its shards would be copied to and fro.
 */
final class HealthWatch {
  private static final int TIMES_THE_MEDIAN = 4;

  /** A failed node's rest, in times the wait after which it has failed. */
  private static final Penalty REST = new Penalty(1, 32);

  /** A mean round trip this long takes many a lost packet, or a full link. */
  private static final long BAD_LINK_MICROS = 100_000;

  /** A node is sick once it has ailed for this part of the time after which it has failed. */
  private static final int PARTS_UNTIL_SICK = 8;

  private static final int PARTS_UNTIL_PROVEN = 6;

  private static final class History {
    long boot;

    /** Until then it is behind for the time that it was down, which is no sickness. */
    boolean hasCaughtUp;

    /** It runs down half as fast, so that bouts add up. */
    long ailingMillis;

    long ailedAtMillis = Long.MIN_VALUE / 2;
    long awayUntilMillis = Long.MIN_VALUE;
    long rest;
    Health health = Health.WELL;
  }

  private final Map<Integer, History> histories = new HashMap<>();
  private final long downMillis;
  private long updatedAtMillis;

  /** Nodes that the map shows as sick must show afresh that they are not. */
  HealthWatch(ClusterMap map, Pacing pacing, long nowMillis) {
    downMillis = pacing.downMillis();
    updatedAtMillis = nowMillis;
    for (ClusterMap.Member member : map.members()) {
      if (member.isSick()) {
        History history = historyOf(member.id());
        history.health = Health.SICK;
        history.hasCaughtUp = true;
        history.ailedAtMillis = nowMillis;
      }
    }
  }

  /**
   * Returns the health of each node that reports or is silent.
   *
   * @param silent those that have missed several heartbeats
   * @param slow those that {@link RoomWatch} finds slow
   */
  Map<Integer, Health> update(
      Map<Integer, Heartbeat> reports, Set<Integer> silent, Set<Integer> slow, long nowMillis) {
    long elapsed = nowMillis - updatedAtMillis;
    updatedAtMillis = nowMillis;
    long stalledMillis =
        Math.max(
            DiskCheck.STALLED_MILLIS, TIMES_THE_MEDIAN * median(reports, Heartbeat::diskLagMillis));
    long badLinkMicros =
        Math.max(
            BAD_LINK_MICROS,
            TIMES_THE_MEDIAN * median(reports, report -> report.load().commitMicros()));
    // A node calls itself slow while it turns clients away. If all do, none is a better choice.
    boolean anyAdmitsClients = reports.values().stream().anyMatch(each -> !each.member().isSlow());
    Map<Integer, Health> verdicts = new TreeMap<>();
    for (int node : silent) {
      historyOf(node).awayUntilMillis = nowMillis + probationMillis();
      verdicts.put(node, Health.AWAY);
    }
    reports.forEach((node, report) -> {
      History history = historyOf(node);
      boolean restarted = history.boot != 0 && history.boot != report.boot();
      history.boot = report.boot();
      if (restarted) {
        // Its machine may have been mended.
        history.health = Health.WELL;
        history.ailingMillis = 0;
      }
      if (restarted || (!report.ready() && nowMillis - elapsed < history.awayUntilMillis)) {
        history.awayUntilMillis = nowMillis + probationMillis();
      }
      history.hasCaughtUp = report.caughtUp() || (history.hasCaughtUp && !restarted);
      boolean hasBadLink = linkMicrosOf(report) >= badLinkMicros;
      boolean ails =
          report.diskLagMillis() >= stalledMillis
              || (hasBadLink && (!report.caughtUp() || history.health.isAtLeast(Health.SICK)))
              || (slow.contains(node) && history.hasCaughtUp && !report.caughtUp());
      history.ailedAtMillis = ails ? nowMillis : history.ailedAtMillis;
      history.ailingMillis =
          Math.clamp(history.ailingMillis + (ails ? elapsed : -elapsed / 2), 0, downMillis);
      boolean isSlow = slow.contains(node) || (anyAdmitsClients && report.member().isSlow());
      Health health = judge(history, report, isSlow, nowMillis);
      if (health == Health.FAILED && history.health != Health.FAILED) {
        history.rest = REST.after(history.rest);
      }
      history.health = health;
      verdicts.put(node, health);
    });
    return verdicts;
  }

  private Health judge(History history, Heartbeat report, boolean isSlow, long nowMillis) {
    long wellMillis = nowMillis - history.ailedAtMillis;
    long patienceMillis = downMillis / PARTS_UNTIL_SICK;
    boolean rests = history.health == Health.FAILED && report.shardsKept() == 0;
    long recoveryMillis = rests ? downMillis * history.rest : patienceMillis;
    if (wellMillis == 0 && history.ailingMillis == downMillis) {
      return Health.FAILED;
    }
    if (history.health.isAtLeast(Health.SICK) && wellMillis < recoveryMillis) {
      return history.health;
    }
    if (wellMillis == 0 && history.ailingMillis >= patienceMillis) {
      return Health.SICK;
    }
    if (isSlow) {
      return Health.SLOW;
    }
    if (nowMillis < history.awayUntilMillis) {
      return Health.AWAY;
    }
    return report.ready() ? Health.WELL : Health.UNREADY;
  }

  private long probationMillis() {
    return downMillis / PARTS_UNTIL_PROVEN;
  }

  /** A node that takes no jobs in reports its {@link LinkProbes}, which its own lag delays too. */
  private static long linkMicrosOf(Heartbeat report) {
    ControlMessage.Load load = report.load();
    return load.intake() > 0 ? 0 : load.commitMicros() - 2 * load.lagMicros();
  }

  /** Among the nodes with replicas, as an idle disk would make any other look stalled. */
  private static long median(Map<Integer, Heartbeat> reports, ToLongFunction<Heartbeat> figure) {
    long[] figures =
        reports.values().stream()
            .filter(report -> report.shardsKept() > 0)
            .mapToLong(figure)
            .sorted()
            .toArray();
    return figures.length == 0 ? 0 : figures[figures.length / 2];
  }

  private History historyOf(int node) {
    return histories.computeIfAbsent(node, _ -> new History());
  }
}
