package io.tidewater.client;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.message.ShardReply.TickPage;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The ticks that had made no job when a backup began. A restored schedule starts anew, so the
 * backup must have their jobs, whether the cluster makes them meanwhile or not. Blocking.
 */
final class PendingTicks {
  private record Span(long lastHash, Map<String, Long> madeThroughMillis) {}

  interface Visitor {
    void visit(List<Job> made, List<Job> owed) throws IOException;
  }

  private final Engine engine;
  private final TreeMap<Long, Span> byFirstHash = new TreeMap<>();
  private final Set<JobName> copied = new HashSet<>();

  PendingTicks(Engine engine) {
    this.engine = engine;
  }

  /** Comes before any job is read. */
  void begin() {
    for (long last = -1; last < Long.MAX_VALUE; ) {
      TickPage page = list(last + 1, Long.MAX_VALUE, null, 0);
      byFirstHash.put(last + 1, new Span(page.lastHash(), page.afterMillis()));
      last = page.lastHash();
    }
  }

  void noteCopied(JobView view) {
    Schedule.Tick tick = Schedule.tickOf(view.job().id());
    Map.Entry<Long, Span> span = tick == null ? null : byFirstHash.floorEntry(view.key().hash());
    if (tick != null
        && span != null
        && tick.atMillis()
            > span.getValue().madeThroughMillis.getOrDefault(tick.name(), Long.MAX_VALUE)) {
      copied.add(JobName.of(view.job()));
    }
  }

  void forEachUncopied(long throughMillis, Visitor visitor) throws IOException {
    while (!byFirstHash.isEmpty()) {
      Map.Entry<Long, Span> span = byFirstHash.pollFirstEntry();
      long last = span.getValue().lastHash;
      for (Map<String, Long> after = span.getValue().madeThroughMillis; !after.isEmpty(); ) {
        TickPage page = list(span.getKey(), last, after, throughMillis);
        if (page.lastHash() < last) {
          // The shard has split.
          byFirstHash.put(page.lastHash() + 1, new Span(last, after));
          last = page.lastHash();
        }
        visitor.visit(uncopied(page.made()), uncopied(page.owed()));
        after = page.afterMillis();
      }
    }
  }

  private List<Job> uncopied(List<Job> jobs) {
    return jobs.stream().filter(job -> !copied.contains(JobName.of(job))).toList();
  }

  private TickPage list(
      long first, long last, @Nullable Map<String, Long> afterMillis, long throughMillis) {
    return engine.await(
        () -> engine.call(core -> core.listTicks(first, last, afterMillis, throughMillis)));
  }
}
