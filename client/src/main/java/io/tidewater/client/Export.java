package io.tidewater.client;

import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Sweep;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.ShardReply.EndsHeld;
import io.tidewater.protocol.message.ShardRequest.HoldEnds;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** Reads a cluster's jobs into one backup. Blocking. */
final class Export implements BackedUpLines.Source, Closeable {
  private static final long RENEWAL_NANOS = TimeUnit.MILLISECONDS.toNanos(HoldEnds.MILLIS_MAX / 10);

  /** How it reaches the cluster. The simulator has one with no threads. */
  interface Cluster {
    /** Waits for the call's value. */
    <T> T ask(Function<ClientCore, CompletableFuture<T>> call);

    long timeMillis();

    /** The most that one call reads, from however many shards. */
    default int jobsPerPart() {
      return 4_096;
    }
  }

  private interface Choice {
    boolean takes(JobView view) throws IOException;
  }

  private final Cluster cluster;
  private final long name;
  private final OutputStream out;
  private final Path folder;
  private final LongConsumer progress;
  private final BackedUpLines lines;

  /** The keys of the ordered jobs that have been read. */
  private final FiledSet copied;

  private final FiledSet copiedTicks;

  /** A cursor for the jobs that were added since the backup began. */
  private String laterJobs = "";

  private long records;
  private long jobs;
  private long damaged;

  private long heldAtNanos;
  private boolean isHolding;
  private boolean holdHasLapsed;
  private BackedUpChains chains;

  /** The name tells its hold from other backups'. The folder is for temporary files. */
  Export(Cluster cluster, long name, OutputStream out, Path folder, LongConsumer progress) {
    this.cluster = cluster;
    this.name = name;
    this.out = out;
    this.folder = folder;
    this.progress = progress;
    lines = new BackedUpLines(folder);
    copied = new FiledSet(folder);
    copiedTicks = new FiledSet(folder);
    chains = new BackedUpChains(List.of(), folder);
  }

  Backups.Summary run() throws IOException {
    var ticks = new PendingTicks(cluster, copiedTicks);
    laterJobs = ticks.begin();
    List<EndsHeld> holds = holdEnds(HoldEnds.MILLIS_MAX, /* renews= */ false);
    chains = new BackedUpChains(holds, folder);
    forEachPage(
        Operation.EXPORT,
        "",
        page -> {
          ticks.noteCopied(page, Long.MAX_VALUE);
          noteCopied(page);
          lines.add(page.stream().filter(JobView::isInLine).toList());
          write(page.stream().filter(view -> !view.isInLine()).toList());
        });
    chains.close();
    // A step that has left its line since it was read is taken out, and its follow-ups put in.
    chains = new BackedUpChains(holds, folder);
    List<String> uncheckedKeys = lines.drain(this, this::write);
    if (chains.hasCompletedSteps()) {
      forEachPage(
          Operation.EXPORT,
          laterJobs,
          page -> write(page.stream().filter(chains::isLateFollowUp).toList()));
    }
    if (ticks.hasSchedules()) {
      long now = cluster.timeMillis();
      ticks.forEachOwed(now, this::write);
      forEachPage(Operation.EXPORT, laterJobs, page -> write(ticks.noteCopied(page, now)));
    }
    // Only a renewal can tell of a lapse. The end may arrive twice, or at both halves of a split.
    holdEnds(HoldEnds.MILLIS_MAX, /* renews= */ true);
    holdEnds(0, /* renews= */ false);
    // These come last, so that a job which finishes meanwhile is in the backup in one form or both.
    forEachPage(Operation.EXPORT_FINISHED, "", this::write);
    BackupFile.write(out, new BackupFile.End(records));
    return new Backups.Summary(jobs, damaged, uncheckedKeys, holdHasLapsed);
  }

  private List<EndsHeld> holdEnds(long millis, boolean renews) {
    isHolding = millis > 0;
    heldAtNanos = System.nanoTime();
    List<EndsHeld> holds = cluster.ask(core -> core.holdEnds(0, name, millis, renews));
    holdHasLapsed |= holds.stream().anyMatch(EndsHeld::hasLapsed);
    return holds;
  }

  private void noteCopied(List<JobView> page) throws IOException {
    for (JobView view : page) {
      if (OrderedId.isOne(view.job().id())) {
        copied.add(hashOf(view.key()));
      }
    }
  }

  private static long hashOf(JobKey key) {
    return FiledSet.hashOf(key.hash(), key.sequence());
  }

  /**
   * A successor may stand behind jobs that were saved since the backup began. Without those its
   * line would have a hole, so all of its key's are then taken, in a second reading.
   */
  @Override
  public void readSuccessors(Departures gone, Backups.PartVisitor visitor) throws IOException {
    try (var linesPassed = new FiledSet(folder);
        var keysWithGaps = new FiledSet(folder)) {
      readLater(
          view -> {
            if (!view.isInLine()) {
              return gone.isCarriedOnBy(view);
            }
            if (!gone.isCarriedOnBy(view)) {
              linesPassed.add(BackedUpLines.lineOf(view));
              return false;
            }
            boolean followsGap = linesPassed.contains(BackedUpLines.lineOf(view));
            if (followsGap) {
              keysWithGaps.add(view.key().hash());
            }
            return !followsGap;
          },
          visitor);
      if (!keysWithGaps.isEmpty()) {
        readLater(
            view ->
                keysWithGaps.contains(view.key().hash())
                    && (view.isInLine() || gone.isCarriedOnBy(view)),
            visitor);
      }
    }
  }

  private void readLater(Choice choice, Backups.PartVisitor visitor) throws IOException {
    forEachPage(
        Operation.EXPORT,
        laterJobs,
        page -> {
          List<JobView> fresh = new ArrayList<>();
          for (JobView view : page) {
            if (OrderedId.isOne(view.job().id())
                && !copied.contains(hashOf(view.key()))
                && choice.takes(view)) {
              fresh.add(view);
            }
          }
          noteCopied(fresh);
          visitor.visit(fresh);
        });
  }

  private void forEachPage(Operation operation, String from, Backups.PartVisitor visitor)
      throws IOException {
    for (String cursor = from; cursor != null; ) {
      JobPage page = read(new Sweep(operation, Selections.all(), false), cursor);
      visitor.visit(from.isEmpty() ? chains.choose(page.jobs()) : chains.chooseAgain(page.jobs()));
      damaged += page.skipped();
      cursor = page.cursor();
    }
  }

  private JobPage read(Sweep sweep, String cursor) {
    if (isHolding && System.nanoTime() - heldAtNanos > RENEWAL_NANOS) {
      holdEnds(HoldEnds.MILLIS_MAX, /* renews= */ true);
    }
    return cluster.ask(core -> core.sweep(sweep, cluster.jobsPerPart(), cursor));
  }

  private void write(List<JobView> page) throws IOException {
    List<JobView> readable = page.stream().filter(view -> !view.job().id().isEmpty()).toList();
    BackupFile.write(out, new BackupFile.Jobs(readable.stream().map(BackupFile.Kept::of).toList()));
    records += readable.size();
    jobs += readable.stream().filter(JobView::isWhole).count();
    damaged += page.size() - readable.size();
    progress.accept(jobs);
  }

  @Override
  public List<JobView> readAgain(List<JobKey> keys) throws IOException {
    Sweep sweep =
        new Sweep(Operation.EXPORT, new Selection("", "", 0, Long.MAX_VALUE, keys), false);
    List<JobView> jobs = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JobPage page = read(sweep, cursor);
      jobs.addAll(chains.choose(page.jobs()));
      cursor = page.cursor();
    }
    return jobs;
  }

  @Override
  public void close() throws IOException {
    try (lines;
        copiedTicks) {
      copied.close();
      chains.close();
    }
  }
}
