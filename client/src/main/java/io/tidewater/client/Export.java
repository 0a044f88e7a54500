package io.tidewater.client;

import io.tidewater.client.JobFinder.Found;
import io.tidewater.client.core.Sweep;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Lineage;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Selection;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;

/** Reads a cluster's jobs into one backup. Blocking. */
final class Export implements BackedUpLines.Source, Closeable {
  private static final int JOBS_PER_PART = 4_096;

  private final Engine engine;
  private final Admin admin;
  private final OutputStream out;
  private final LongConsumer progress;
  private final JobFinder finder;
  private final BackedUpLines lines;

  /** The keys of the ordered jobs that have been read. */
  private final FiledSet copied;

  /** The ordered jobs that were read, and have since left their places. */
  private final FiledSet departed;

  private final MoveTargets targets = new MoveTargets();
  private final Set<String> queuesLeft = new HashSet<>();
  private final Set<String> loopsLeft = new HashSet<>();
  private long written;
  private long damaged;

  /** The folder is for temporary files. */
  Export(Engine engine, Admin admin, OutputStream out, Path folder, LongConsumer progress) {
    this.engine = engine;
    this.admin = admin;
    this.out = out;
    this.progress = progress;
    finder =
        new JobFinder(name -> {
          var answer = admin.async().lookUp(name.queue(), name.id());
          return () -> engine.await(() -> answer);
        });
    lines = new BackedUpLines(folder);
    copied = new FiledSet(folder);
    departed = new FiledSet(folder);
  }

  Backups.Summary run(ClusterMap map) throws IOException {
    targets.note(map.policies());
    var ticks = new PendingTicks(engine);
    if (map.hasFormat(6)) {
      ticks.begin();
    }
    forEachPage(
        Operation.EXPORT,
        Selections.all(),
        page -> {
          page.forEach(ticks::noteCopied);
          noteCopied(page);
          lines.add(page.stream().filter(JobView::isInLine).toList());
          write(page.stream().filter(view -> !view.isInLine()).toList());
        });
    lines.drain(this, this::write);
    copySuccessors();
    ticks.forEachUncopied(admin.stats(false).timeMillis(), this::copyTicks);
    // These come last, so that a job which finishes meanwhile is in the backup in one form or both.
    forEachPage(Operation.EXPORT_FINISHED, Selections.all(), this::write);
    return new Backups.Summary(written, damaged);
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

  /** The same through redrives and salvages, but not for a later job with its ID. */
  private static long hashOf(Job job) {
    return FiledSet.hashOf(
        JobKey.hashOf("/" + job.queue() + "/" + job.id()), Lineage.of(job).first());
  }

  /** What carries on for an ordered job stands at the end of a line. */
  private void copySuccessors() throws IOException {
    List<String> onward = targets.inOrderFrom(queuesLeft);
    Set<String> sources = new TreeSet<>(queuesLeft);
    sources.addAll(loopsLeft);
    onward.forEach(sources::remove);
    for (String queue : sources) {
      forEachPage(
          Operation.EXPORT, Selections.queue(queue), page -> writeUncopied(departedAmong(page)));
    }
    for (String queue : onward) {
      forEachPage(
          Operation.EXPORT, Selections.queue(queue), page -> writeUncopied(orderedAmong(page)));
    }
  }

  private List<JobView> departedAmong(List<JobView> page) throws IOException {
    List<JobView> found = new ArrayList<>();
    for (JobView view : orderedAmong(page)) {
      if (departed.contains(hashOf(view.job()))) {
        found.add(view);
      }
    }
    return found;
  }

  private static List<JobView> orderedAmong(List<JobView> page) {
    return page.stream().filter(view -> OrderedId.isOne(view.job().id())).toList();
  }

  private void copyTicks(List<Job> made, List<Job> owed) throws IOException {
    copy(finder.find(made.stream().map(JobName::of).toList()));
    write(owed.stream().map(Export::asWaiting).toList());
  }

  private static JobView asWaiting(Job job) {
    JobKey key = new JobKey(JobKey.hashOf(job.id()), 0);
    return new JobView(key, job, JobView.State.WAITING, 0, job.dueAtMillis(), "");
  }

  /** Follows those that are redriven before they are read. */
  private void copy(List<Found> jobs) throws IOException {
    var left = new ArrayDeque<>(jobs);
    while (!left.isEmpty()) {
      Map<JobKey, JobName> wanted = new LinkedHashMap<>();
      while (wanted.size() < JobFinder.AT_ONCE && !left.isEmpty()) {
        Found next = left.remove();
        wanted.put(next.key(), next.name());
      }
      List<JobView> present = readAgain(List.copyOf(wanted.keySet()));
      writeUncopied(present);
      present.forEach(view -> wanted.remove(view.key()));
      finder.find(List.copyOf(wanted.values())).stream()
          .filter(job -> !wanted.containsKey(job.key()))
          .forEach(left::add);
    }
  }

  private void writeUncopied(List<JobView> page) throws IOException {
    List<JobView> fresh = new ArrayList<>();
    for (JobView view : page) {
      if (!copied.contains(hashOf(view.key()))) {
        fresh.add(view);
      }
    }
    noteCopied(fresh);
    write(fresh);
  }

  private void forEachPage(Operation operation, Selection jobs, Backups.PartVisitor visitor)
      throws IOException {
    for (String cursor = ""; cursor != null; ) {
      JobPage page = read(new Sweep(operation, jobs, false), cursor);
      visitor.visit(page.jobs());
      cursor = page.cursor();
    }
  }

  private JobPage read(Sweep sweep, String cursor) {
    return engine.await(() -> engine.call(core -> core.sweep(sweep, JOBS_PER_PART, cursor)));
  }

  private void write(List<JobView> page) throws IOException {
    List<BackupFile.Kept> jobs =
        page.stream().filter(view -> !view.job().id().isEmpty()).map(BackupFile.Kept::of).toList();
    BackupFile.write(out, new BackupFile.Jobs(jobs));
    written += jobs.size();
    damaged += page.size() - jobs.size();
    progress.accept(written);
  }

  @Override
  public List<JobView> readAgain(List<JobKey> keys) {
    Sweep sweep =
        new Sweep(Operation.EXPORT, new Selection("", "", 0, Long.MAX_VALUE, keys), false);
    List<JobView> jobs = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JobPage page = read(sweep, cursor);
      jobs.addAll(page.jobs());
      cursor = page.cursor();
    }
    return jobs;
  }

  /**
   * A salvaged job has its old ID and time, and keeps its place. The rest are sought at the end.
   */
  @Override
  public List<JobView> trace(List<JobView> gone) throws IOException {
    if (gone.isEmpty()) {
      return List.of();
    }
    Map<JobName, Long> times = new LinkedHashMap<>();
    gone.forEach(view -> times.put(JobName.of(view.job()), view.job().enqueuedAtMillis()));
    Set<JobName> inPlace = new HashSet<>();
    for (Found job : finder.find(List.copyOf(times.keySet()))) {
      if (Objects.equals(times.get(job.name()), job.enqueuedAtMillis())) {
        inPlace.add(job.name());
      }
    }
    targets.note(admin.policies());
    gone.stream()
        .map(view -> view.job().queue())
        .distinct()
        .forEach(queue -> (targets.leadsIntoLoop(queue) ? loopsLeft : queuesLeft).add(queue));
    List<JobView> staying = new ArrayList<>();
    for (JobView view : gone) {
      boolean isInPlace = inPlace.contains(JobName.of(view.job()));
      if (!isInPlace) {
        departed.add(hashOf(view.job()));
      }
      if (isInPlace || loopsLeft.contains(view.job().queue())) {
        staying.add(view);
      }
    }
    return staying;
  }

  @Override
  public void close() throws IOException {
    try (lines;
        departed) {
      copied.close();
    }
  }
}
