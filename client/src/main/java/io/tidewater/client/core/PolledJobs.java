package io.tidewater.client.core;

import io.tidewater.protocol.Delivery;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A poll's jobs, held back until the limited ones are on record and the late ones are checked. */
final class PolledJobs {
  /** The leases of jobs that are ready run down meanwhile, so a slow shard is not waited for. */
  private static final long STRAGGLER_MILLIS = 250;

  private final Scheduler scheduler;
  private final Settlements settlements;
  private final ObjLongConsumer<List<Delivery>> done;
  private final Runnable allDecided;
  private final long sentAtMillis;
  private final Scheduler.Alarm patience;
  private final List<Delivery> ready = new ArrayList<>();
  private long freshSinceMillis = Long.MAX_VALUE;
  private long freshUntilMillis = Long.MAX_VALUE;
  private int awaited;
  private boolean handedOver;

  private PolledJobs(
      Scheduler scheduler,
      Settlements settlements,
      ObjLongConsumer<List<Delivery>> done,
      Runnable allDecided,
      long sentAtMillis) {
    this.sentAtMillis = sentAtMillis;
    this.scheduler = scheduler;
    this.settlements = settlements;
    this.done = done;
    this.allDecided = allDecided;
    patience = scheduler.alarm(() -> scheduler.defer(this::handOver));
  }

  /**
   * Passes on those that may start, with a time before which none of their leases was granted, and
   * gives the others back. Their times to start in count from that time too.
   */
  static void await(
      List<Delivery> jobs,
      Freshness sent,
      Scheduler scheduler,
      Settlements settlements,
      ObjLongConsumer<List<Delivery>> done,
      Runnable allDecided) {
    boolean areFresh = jobs.stream().allMatch(job -> sent.of(job).holdsAt(scheduler.now()));
    if (areFresh && jobs.stream().allMatch(job -> job.lease().epoch() == null)) {
      done.accept(jobs, sent.sinceMillis());
      allDecided.run();
      return;
    }
    PolledJobs polled =
        new PolledJobs(scheduler, settlements, done, allDecided, sent.sinceMillis());
    polled.awaited = jobs.size();
    for (Delivery job : jobs) {
      if (areFresh && job.lease().epoch() == null) {
        polled.decided(job, sent.of(job));
      } else {
        settlements.check(job, sent.of(job), checked -> polled.decided(job, checked));
      }
    }
  }

  private void decided(Delivery job, @Nullable Freshness freshness) {
    if (freshness != null && !handedOver) {
      ready.add(job);
      freshSinceMillis = Math.min(freshSinceMillis, freshness.sinceMillis());
      freshUntilMillis = Math.min(freshUntilMillis, freshness.lastMillis());
      patience.ringWithin(Math.min(STRAGGLER_MILLIS, (freshUntilMillis - scheduler.now()) / 2));
    } else {
      settlements.release(List.of(job));
    }
    if (--awaited == 0) {
      handOver();
      allDecided.run();
    }
  }

  private void handOver() {
    if (!handedOver) {
      handedOver = true;
      patience.cancel();
      if (scheduler.now() > freshUntilMillis) {
        // The process has stood still.
        settlements.release(ready);
        ready.clear();
      }
      long grantedAt = Math.min(freshSinceMillis, scheduler.now());
      done.accept(
          ready.stream().map(job -> job.sentLaterBy(grantedAt - sentAtMillis)).toList(), grantedAt);
    }
  }
}
