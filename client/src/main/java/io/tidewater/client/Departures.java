package io.tidewater.client;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.OrderedId;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;

/** The ordered jobs that a backup has read, and that have since left their places. */
final class Departures implements Closeable {
  private final FiledSet hashes;

  /** The folder is for temporary files. */
  Departures(Path folder) {
    hashes = new FiledSet(folder);
  }

  void add(JobView gone) throws IOException {
    hashes.add(FiledSet.hashOf(gone.job()));
    hashes.add(contentOf(gone));
  }

  /** Whether it is one of them after a redrive, a salvage or a move to another queue. */
  boolean isCarriedOnBy(JobView view) throws IOException {
    Job job = view.job();
    OrderedId id = OrderedId.parse(job.id());
    if (id == null) {
      return false;
    }
    boolean isNamedByMove = id.name().startsWith(job.queue() + ":");
    return hashes.contains(FiledSet.hashOf(job))
        || (isNamedByMove && hashes.contains(contentOf(view)));
  }

  /** All that a move keeps: the order key, the type and the payload. */
  private static long contentOf(JobView view) {
    byte[] payload = view.job().payload();
    return FiledSet.hashOf(
        FiledSet.hashOf(view.key().hash(), JobKey.hashOf(view.job().type())),
        JobKey.hashOf(payload, 0, payload.length));
  }

  @Override
  public void close() throws IOException {
    hashes.close();
  }
}
