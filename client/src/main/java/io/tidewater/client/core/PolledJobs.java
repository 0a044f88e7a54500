package io.tidewater.client.core;

import io.tidewater.protocol.Delivery;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A poll's jobs, held back until the leases of the limited ones are on record. */
@SuppressWarnings("FutureReturnValueIgnored") // Recording does not fail.
final class PolledJobs {
  /** The leases of jobs that are ready run down meanwhile, so a slow shard is not waited for. */
  private static final long STRAGGLER_MILLIS = 250;

  private final Settlements settlements;
  private final Consumer<List<Delivery>> done;
  private final Scheduler.Alarm patience;
  private final List<Delivery> ready = new ArrayList<>();
  private int awaited;
  private boolean handedOver;

  private PolledJobs(Scheduler scheduler, Settlements settlements, Consumer<List<Delivery>> done) {
    this.settlements = settlements;
    this.done = done;
    patience = scheduler.alarm(() -> scheduler.defer(this::handOver));
  }

  /** Passes on those that may start, and gives the others back. */
  static void await(
      List<Delivery> jobs,
      Scheduler scheduler,
      Settlements settlements,
      Consumer<List<Delivery>> done) {
    if (jobs.stream().allMatch(job -> job.lease().epoch() == null)) {
      done.accept(jobs);
      return;
    }
    PolledJobs polled = new PolledJobs(scheduler, settlements, done);
    polled.awaited = jobs.size();
    for (Delivery job : jobs) {
      if (job.lease().epoch() == null) {
        polled.decided(job, true);
      } else {
        settlements.record(job).thenAccept(recorded -> polled.decided(job, recorded));
      }
    }
  }

  private void decided(Delivery job, boolean mayStart) {
    if (mayStart && !handedOver) {
      ready.add(job);
      patience.ringWithin(STRAGGLER_MILLIS);
    } else {
      settlements.release(List.of(job));
    }
    if (--awaited == 0) {
      handOver();
    }
  }

  private void handOver() {
    if (!handedOver) {
      handedOver = true;
      patience.cancel();
      done.accept(ready);
    }
  }
}
