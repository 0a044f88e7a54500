package io.tidewater.client.core;

import java.util.ArrayList;
import java.util.List;

/** Notices when a client's workers, which one crash takes, run jobs of several dispatchers. */
final class Sources {
  private final List<Feeds> workers = new ArrayList<>();
  private int latest;

  void add(Feeds worker) {
    workers.add(worker);
  }

  void remove(Feeds worker) {
    workers.remove(worker);
  }

  void jobsCameFrom(int dispatcher) {
    if (latest != dispatcher
        && workers.stream().anyMatch(worker -> worker.runsJobsUnknownTo(dispatcher))) {
      workers.forEach(Feeds::tellOfOtherSources);
    }
    latest = dispatcher;
  }
}
