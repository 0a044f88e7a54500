package io.tidewater.chaos.load;

import io.tidewater.chaos.history.Event.Restored;
import io.tidewater.client.Admin;
import io.tidewater.client.Selections;
import io.tidewater.client.Tidewater;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A backup of the load's cluster, and when it was taken. */
public record Backup(Path file, List<String> queues, long start, long end) {
  private static final int PAGE = 500;

  /** Restores it into an empty cluster, and lists what that then holds. */
  public Restored restore(List<String> servers) throws IOException {
    try (Tidewater client = Tidewater.builder(servers).connect()) {
      Admin admin = client.admin();
      admin.backups().restore(file, false, count -> {});
      List<Port.Found> jobs = new ArrayList<>();
      // In this order, since a waiting job may expire meanwhile.
      for (String queue : queues) {
        jobs.addAll(
            JavaPort.listAll(from -> admin.listWaiting(Selections.queue(queue), PAGE, from)));
        jobs.addAll(JavaPort.listAll(from -> admin.listDead(Selections.queue(queue), PAGE, from)));
      }
      return new Restored(jobs.stream().map(Port.Found::job).toList(), start, end);
    }
  }
}
