package io.tidewater.client;

import io.tidewater.client.core.Restores;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.message.ShardRequest.Restore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends a backup's parts, and remembers what keeps its order keys free of holes. Blocking. */
final class RestoredLines implements Closeable {
  private final Engine engine;
  private final Restores restores;

  /** See {@link Restore#linesJoined}. */
  private final FiledSet linesJoined;

  /** The ordered jobs that this backup has as unfinished. */
  private final FiledSet unfinished;

  /** The folder is for temporary files. */
  RestoredLines(Engine engine, Restores restores, Path folder) {
    this.engine = engine;
    this.restores = restores;
    linesJoined = new FiledSet(folder);
    unfinished = new FiledSet(folder);
  }

  /**
   * A backup has a key's jobs as they stood at one moment, and may also have their later ends.
   * Those remove no job, since a worker may by then have run the one before it again.
   */
  void save(List<JobView> part, @Nullable Long purgedSinceMillis, long name, boolean merge)
      throws IOException {
    List<JobView> laterEnds = new ArrayList<>();
    List<JobView> others = new ArrayList<>();
    for (JobView view : part) {
      if (view.isInLine()) {
        unfinished.add(hashOf(view.job()));
      }
      (isLaterEnd(view) ? laterEnds : others).add(view);
    }
    send(others, purgedSinceMillis, new Restore.Part(name, merge));
    send(laterEnds, purgedSinceMillis, new Restore.Part(name, false));
  }

  private boolean isLaterEnd(JobView view) throws IOException {
    return (view.end() != null || view.state() == JobView.State.REMEMBERED)
        && OrderedId.isOne(view.job().id())
        && unfinished.contains(hashOf(view.job()));
  }

  private static long hashOf(Job job) {
    return FiledSet.hashOf(
        JobKey.hashOf("/" + job.queue() + "/" + job.id()), job.enqueuedAtMillis());
  }

  private void send(List<JobView> jobs, @Nullable Long purgedSinceMillis, Restore.Part part)
      throws IOException {
    Set<Long> joined = linesJoined.among(Restore.linesOf(jobs));
    engine.await(() -> engine.call(core -> restores.save(jobs, purgedSinceMillis, part, joined)));
    for (long line : joined) {
      linesJoined.add(line);
    }
  }

  @Override
  public void close() throws IOException {
    try (unfinished) {
      linesJoined.close();
    }
  }
}
