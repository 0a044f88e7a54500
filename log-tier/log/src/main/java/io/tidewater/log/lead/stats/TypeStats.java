package io.tidewater.log.lead.stats;

import static java.util.Objects.requireNonNullElse;

import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.lead.order.FifoDelays;
import io.tidewater.log.store.LaneReads;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Tally;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.TypeList;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A leader's figures by type, a row from each source. Matching thousands of names would hold up its
 * thread for tens of milliseconds, so summing them is left to the background.
 */
public record TypeStats(
    ShardStore store,
    ShardLeader.Listener relay,
    Counters counters,
    FifoDelays fifoDelays,
    BlockedAges blocked) {
  public List<LogType> inMemory() {
    List<LogType> rows = new ArrayList<>();
    Map<TypeName, Long> notDue = fifoDelays.blockedAndNotDue();
    Map<TypeName, Long> blockedJobs = new HashMap<>();
    store.forEachTally((name, tally) -> {
      rows.add(stored(name, tally));
      if (tally.blocked() != 0 && notDue.containsKey(name)) {
        blockedJobs.merge(name, tally.blocked(), Long::sum);
      }
    });
    blockedJobs.forEach((name, all) -> {
      long jobs = Math.min(all, notDue.getOrDefault(name, 0L));
      rows.add(noLongerDelayed(name, -jobs).withBlocked(-jobs));
    });
    store.forEachDueCount((name, due) -> rows.add(noLongerDelayed(name, due)));
    relay.forEachOldestDue((name, atMillis) -> rows.add(oldestDue(name, atMillis)));
    blocked.forEachOldestDue((name, atMillis) -> rows.add(oldestDue(name, atMillis)));
    counters.forEach(counts -> rows.add(counted(counts)));
    return rows;
  }

  public void read(String queue, Consumer<TypeList> done) {
    List<LogType> rows = inMemory();
    if (queue.equals(TypeList.BY_QUEUE)) {
      rows.replaceAll(row -> row.withName(row.name().wholeQueue()));
    } else {
      Map<String, Long> uses = counters.noticeUses().copyOfTimes();
      if (!queue.isEmpty()) {
        rows.removeIf(row -> !row.name().queue().equals(queue));
      }
      if (rows.isEmpty() && uses.containsKey(queue)) {
        rows.add(new LogType(new TypeName(queue, TypeName.ANY), 0, 0, 0, 0, 0, 0, 0, 0, 0));
      }
      // A question about one queue is mostly answered from the figures of all.
      rows.replaceAll(
          row -> row.withNewUse(requireNonNullElse(uses.remove(row.name().queue()), 0L)));
    }
    new LaneReads(store)
        .tallyUncached(
            queue,
            rows.stream().map(LogType::name),
            others -> {
              others.byName().forEach((name, tally) -> rows.add(unlisted(name, tally)));
              done.accept(new TypeList(rows, others.unlistedFrom()));
            });
  }

  private LogType unlisted(TypeName name, Tally tally) {
    return stored(name, tally).withAgeUnknownIf(tally.blocked() > 0 && blocked.leftOut(name));
  }

  private static LogType stored(TypeName name, Tally tally) {
    return new LogType(
            name.whole(),
            tally.unfinished(),
            tally.timed(),
            tally.dead(),
            tally.bytes(),
            0,
            0,
            0,
            0,
            0)
        .withRecordedLeases(tally.leased())
        .withBlocked(tally.blocked());
  }

  private static LogType noLongerDelayed(TypeName name, long jobs) {
    return new LogType(name.whole(), 0, -jobs, 0, 0, 0, 0, 0, 0, 0);
  }

  private static LogType oldestDue(TypeName name, long atMillis) {
    return new LogType(name.whole(), 0, 0, 0, 0, atMillis, 0, 0, 0, 0);
  }

  private static LogType counted(Counters.Counts counts) {
    return new LogType(
            counts.name(),
            0,
            0,
            0,
            0,
            0,
            counts.enqueued,
            counts.completed,
            counts.failed,
            counts.removed)
        .withAgedOut(counts.agedOut);
  }
}
