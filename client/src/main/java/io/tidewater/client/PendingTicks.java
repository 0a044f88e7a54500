package io.tidewater.client;

import io.tidewater.client.core.Sweep;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.message.ShardReply.TickPage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The ticks that had made no job when a backup began. A restored schedule starts anew, so the
 * backup must have their jobs, whether the cluster makes them meanwhile or not. Blocking.
 */
final class PendingTicks {
  private record Span(long lastHash, Map<String, Long> madeThroughMillis) {}

  private final Export.Cluster cluster;
  private final TreeMap<Long, Span> byFirstHash = new TreeMap<>();

  /** Those of their jobs that the backup has. */
  private final FiledSet copied;

  PendingTicks(Export.Cluster cluster, FiledSet copied) {
    this.cluster = cluster;
    this.copied = copied;
  }

  /** Comes before any job is read. Returns a cursor for all the jobs that are added after it. */
  String begin() {
    TreeMap<Long, byte[]> laterJobs = new TreeMap<>();
    for (long last = -1; last < Long.MAX_VALUE; ) {
      TickPage page = list(last + 1, Long.MAX_VALUE, null, 0);
      byFirstHash.put(last + 1, new Span(page.lastHash(), page.afterMillis()));
      laterJobs.put(last + 1, page.laterJobs());
      last = page.lastHash();
    }
    return Sweep.cursorOf(laterJobs);
  }

  boolean hasSchedules() {
    return byFirstHash.values().stream().anyMatch(span -> !span.madeThroughMillis.isEmpty());
  }

  /** Notes the jobs of such ticks up to a time as copied, and returns those that were not yet. */
  List<JobView> noteCopied(List<JobView> page, long throughMillis) throws IOException {
    List<JobView> fresh = new ArrayList<>();
    for (JobView view : page) {
      if (isPending(view, throughMillis)
          && !copied.contains(FiledSet.hashOf(view.job()))
          && !copied.contains(hashAtAnyTime(view.job()))) {
        copied.add(FiledSet.hashOf(view.job()));
        fresh.add(view);
      }
    }
    return fresh;
  }

  /** A tick that was copied while it was owed makes its job at a time of its own. */
  private static long hashAtAnyTime(Job job) {
    return FiledSet.hashOf(job.enqueuedAt(0, 0));
  }

  private boolean isPending(JobView view, long throughMillis) {
    Schedule.Tick tick = Schedule.tickOf(view.job().id());
    Map.Entry<Long, Span> span = tick == null ? null : byFirstHash.floorEntry(view.key().hash());
    return tick != null
        && span != null
        && tick.atMillis() <= throughMillis
        && tick.atMillis()
            > span.getValue().madeThroughMillis.getOrDefault(tick.name(), Long.MAX_VALUE);
  }

  /** Gives those that have still made no job, each as a waiting one. */
  void forEachOwed(long throughMillis, Backups.PartVisitor visitor) throws IOException {
    TreeMap<Long, Span> left = new TreeMap<>(byFirstHash);
    while (!left.isEmpty()) {
      Map.Entry<Long, Span> span = left.pollFirstEntry();
      long last = span.getValue().lastHash;
      for (Map<String, Long> after = span.getValue().madeThroughMillis; !after.isEmpty(); ) {
        TickPage page = list(span.getKey(), last, after, throughMillis);
        if (page.lastHash() < last) {
          // The shard has split.
          left.put(page.lastHash() + 1, new Span(last, after));
          last = page.lastHash();
        }
        for (Job owed : page.owed()) {
          copied.add(hashAtAnyTime(owed));
        }
        visitor.visit(page.owed().stream().map(PendingTicks::asWaiting).toList());
        after = page.afterMillis();
      }
    }
  }

  private static JobView asWaiting(Job job) {
    JobKey key = new JobKey(JobKey.hashOf(job.id()), 0);
    return new JobView(key, job, JobView.State.WAITING, 0, job.dueAtMillis(), "");
  }

  private TickPage list(
      long first, long last, @Nullable Map<String, Long> afterMillis, long throughMillis) {
    return cluster.ask(core -> core.listTicks(first, last, afterMillis, throughMillis));
  }
}
