package io.tidewater.client;

import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Cut;
import io.tidewater.client.core.Sweep;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.CutMark;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LastStart;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.HoldForBackup;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Writes one backup: a cluster's records as they were at a {@link Cut}. Blocking. */
final class Export {
  private static final long RENEWAL_MILLIS = 5_000;

  /** The hold is renewed between writes of this size, so a slow reader does not lose it. */
  private static final int WRITE_BYTES_MAX = 16 << 10;

  /** How it reaches the cluster. The simulator has one with no threads. */
  interface Cluster {
    /** Waits for the call's value. */
    <T> T ask(Function<ClientCore, CompletableFuture<T>> call);

    Map<String, Schedule> schedules();

    long timeMillis();

    /** This program's own steady clock. */
    long monotonicMillis();

    /** The most that one call reads, from however many shards. */
    default int jobsPerPart() {
      return 4_096;
    }
  }

  private final Cluster cluster;
  private final Cut cut;
  private final OutputStream out;
  private final LongConsumer progress;

  /** Where the reading of the jobs goes on; null after the last. */
  private @Nullable String unreadJobs;

  private long renewedAtMillis;
  private long records;
  private long jobs;
  private long damaged;

  private Export(Cluster cluster, Cut cut, OutputStream out, LongConsumer progress) {
    this.cluster = cluster;
    this.cut = cut;
    this.out = new Renewing(out);
    this.progress = progress;
    unreadJobs = cut.cursor(CutMark::jobs);
    renewedAtMillis = cluster.monotonicMillis();
  }

  static Backups.Summary write(Cluster cluster, OutputStream out, LongConsumer progress)
      throws IOException {
    Cut cut = cluster.ask(core -> core.backups().cut());
    try {
      return new Export(cluster, cut, out, progress).run();
    } finally {
      try {
        cluster.ask(core -> core.backups().end(cut.name()));
      } catch (TidewaterException e) {
        // The client is closed or its thread interrupted, and the hold lapses by itself.
      }
    }
  }

  private Backups.Summary run() throws IOException {
    writeStart();
    var ticks = new PendingTicks(cluster, cut);
    // These come first, as a schedule that is deleted meanwhile can no longer be listed.
    ticks.forEachThrough(cut.atMillis(), this::write);
    while (unreadJobs != null) {
      unreadJobs = copyPage(Operation.EXPORT, unreadJobs);
    }
    writeUncountedParts();
    for (String cursor = cut.cursor(CutMark::finished); cursor != null; ) {
      cursor = copyPage(Operation.EXPORT_FINISHED, cursor);
    }
    if (ticks.hasSchedules()) {
      ticks.forEachThrough(cluster.timeMillis(), this::write);
    }
    BackupFile.write(out, new BackupFile.End(records));
    return new Backups.Summary(jobs, damaged);
  }

  /** The settings are read after the cut, so that they lack none that its jobs rest on. */
  private void writeStart() throws IOException {
    ClusterMap map = cluster.ask(ClientCore::presentTopology).map();
    BackupFile.writeStart(
        out,
        new BackupFile.Start(
            map.clusterId(),
            map.policies(),
            map.defined().limits(),
            cluster.schedules(),
            map.usedQueues(),
            cut.name(),
            map.lettersMarkedFromMillis(),
            new BackupFile.Reached(cut.atMillis(), cut.orderSequenceBelow(), readLastStarts())));
  }

  /** Each is logged by most shards, but not by all. */
  private List<LastStart> readLastStarts() {
    Map<LastStart, LastStart> latest = new TreeMap<>(LastStart.BY_RATE);
    BinaryOperator<LastStart> later =
        BinaryOperator.maxBy(Comparator.comparingLong(last -> last.start().atMillis()));
    for (Cut.Shard shard : cut.shards()) {
      for (List<LastStart> page = List.of(); ; ) {
        LastStart after = page.isEmpty() ? null : page.get(page.size() - 1);
        ShardReply.LastStarts reply =
            cluster.ask(core -> core.backups().listLastStarts(shard.hashes().first(), after));
        page = reply.starts();
        page.forEach(last -> latest.merge(last, last, later));
        renewIfDue();
        if (page.size() < LastStart.BATCH_MAX) {
          break;
        }
      }
    }
    return List.copyOf(latest.values());
  }

  /** Returns the next cursor. */
  private @Nullable String copyPage(Operation operation, String cursor) throws IOException {
    var sweep = new Sweep(operation, Selections.all(), false);
    JobPage page = cluster.ask(core -> core.sweep(sweep, cluster.jobsPerPart(), cursor));
    write(page.jobs());
    damaged += page.skipped();
    return page.cursor();
  }

  private void writeUncountedParts() throws IOException {
    List<JobView> debts = new ArrayList<>();
    for (Cut.Shard shard : cut.shards()) {
      for (CutMark.CompletedParts each : shard.mark().uncounted()) {
        for (long part : each.parts()) {
          var bare = PartId.bareJobOf(each.batch(), (int) part);
          var key = new JobKey(JobKey.hashOf(bare.id()), 0);
          debts.add(JobView.ofDebt(key, bare, PartEnd.COMPLETED));
          if (debts.size() >= cluster.jobsPerPart()) {
            write(debts);
            debts.clear();
          }
        }
      }
    }
    if (!debts.isEmpty()) {
      write(debts);
    }
  }

  private void write(List<JobView> page) throws IOException {
    List<JobView> readable = page.stream().filter(view -> !view.job().id().isEmpty()).toList();
    BackupFile.write(out, new BackupFile.Jobs(readable.stream().map(BackupFile.Kept::of).toList()));
    records += readable.size();
    jobs += readable.stream().filter(JobView::isWhole).count();
    damaged += page.size() - readable.size();
    progress.accept(jobs);
  }

  private void renewIfDue() {
    long now = cluster.monotonicMillis();
    if (now - renewedAtMillis >= RENEWAL_MILLIS) {
      renewedAtMillis = now;
      if (!cluster.ask(core -> core.backups().renew(cut.name(), unreadJobs))) {
        throw new TidewaterException.NotDone(HoldForBackup.LAPSED, HoldForBackup.LAPSED_REASON);
      }
    }
  }

  private final class Renewing extends FilterOutputStream {
    Renewing(OutputStream out) {
      super(out);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int done = 0; done < length; done += WRITE_BYTES_MAX) {
        renewIfDue();
        out.write(bytes, offset + done, Math.min(WRITE_BYTES_MAX, length - done));
      }
    }
  }
}
