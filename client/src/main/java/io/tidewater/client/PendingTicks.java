package io.tidewater.client;

import io.tidewater.client.core.Cut;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.message.ShardReply.TickPage;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * The ticks that had made no job at a backup's cut. A restored schedule starts anew, so the backup
 * must have their jobs. Blocking.
 */
final class PendingTicks {
  private final Export.Cluster cluster;
  private final Cut cut;
  private long givenThroughMillis;

  PendingTicks(Export.Cluster cluster, Cut cut) {
    this.cluster = cluster;
    this.cut = cut;
  }

  boolean hasSchedules() {
    return cut.shards().stream().anyMatch(each -> !each.mark().ticksMadeThroughMillis().isEmpty());
  }

  /** Gives those up to a time that no earlier call has given, each as a waiting job. */
  void forEachThrough(long millis, Backups.PartVisitor visitor) throws IOException {
    for (Cut.Shard shard : cut.shards()) {
      Map<String, Long> after = new TreeMap<>(shard.mark().ticksMadeThroughMillis());
      after.replaceAll((name, made) -> Math.max(made, givenThroughMillis));
      while (!after.isEmpty()) {
        Map<String, Long> from = after;
        TickPage page = cluster.ask(core -> core.backups().listTicks(shard.hashes(), from, millis));
        visitor.visit(page.owed().stream().map(PendingTicks::asWaiting).toList());
        after = page.afterMillis();
      }
    }
    givenThroughMillis = Math.max(givenThroughMillis, millis);
  }

  private static JobView asWaiting(Job job) {
    JobKey key = new JobKey(JobKey.hashOf(job.id()), 0);
    return new JobView(key, job, JobView.State.WAITING, 0, job.dueAtMillis(), "");
  }
}
