package io.tidewater.dispatch.lease;

import io.tidewater.dispatch.state.Agenda;
import io.tidewater.dispatch.state.Lease;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.dispatch.state.Worker;
import io.tidewater.protocol.Text;
import java.util.LinkedHashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives fewer jobs to the workers that fail, or stall on, what their peers complete. */
final class FaultyWorkers {
  private static final Logger LOG = LoggerFactory.getLogger(FaultyWorkers.class);

  /**
   * A worker that is faulty for this long is not having a hiccup, and is worth a warning. At most
   * one is logged in this time.
   */
  private static final long WARN_AFTER = Nanos.SECOND;

  private final Agenda agenda;
  private final FailedTypes failedTypes = new FailedTypes();
  private final Set<Worker> resting = new LinkedHashSet<>();

  private long warnedAt = Nanos.NEVER;

  FaultyWorkers(Agenda agenda) {
    this.agenda = agenda;
  }

  FailedTypes failedTypes() {
    return failedTypes;
  }

  /** A pause makes all of a worker's jobs a little late at once, which counts as one. */
  void completed(Lease lease, long now) {
    failedTypes.completed(lease, now);
    boolean late = lease.run().hasOutlastedHabit(now);
    if (!late || !lease.taker().worker().health().hasCountedSince(lease.startedAt())) {
      ran(lease, !late, now);
    }
  }

  /**
   * An overload's timeouts fall on workers as its jobs do. So a worker that has most of the
   * failures and under half of the jobs, or all of them and under two thirds, tells nothing of
   * their downstream.
   */
  void failed(Lease lease, long now) {
    Taker taker = lease.sentTo();
    taker.countFailure();
    int othersJobs = lease.claim().pool().controller().runsLike(lease.run()) - taker.busy();
    boolean isToBlame = failedTypes.failed(lease, now);
    if (isToBlame
        || (lease.hasTakerFailedMost()
            && othersJobs > (lease.haveOthersFailed() ? taker.busy() : taker.busy() / 2))) {
      lease.run().ignoreAsLoad();
    }
    ran(lease, false, now);
  }

  void ran(Lease lease, boolean good, long now) {
    if (lease.taker().pool().key().polled()) {
      // One connection may carry the polls of many workers.
      return;
    }
    Worker worker = lease.taker().worker();
    boolean wasFaulty = worker.health().isFaulty();
    if (!good && !wasFaulty && 2 * resting.size() > lease.taker().pool().takers().size()) {
      // What ails half of the fleet is not one worker's fault.
      return;
    }
    worker.health().ran(lease.type().peerResults(), lease.startedAt(), good, now);
    if (!wasFaulty && !worker.health().isFaulty()) {
      return;
    }
    if (!wasFaulty) {
      worker.warnFrom(now + WARN_AFTER);
    } else if (worker.health().isFaulty()
        && now >= Math.max(worker.warnAt(), warnedAt + WARN_AFTER)) {
      warnedAt = now;
      worker.warnFrom(Long.MAX_VALUE);
      LOG.warn(
          "Worker {} at {} fails or stalls on jobs of {}/{} that others complete, so it gets one at a time until it completes one",
          lease.taker().tag() == null ? "" : Text.printable(lease.taker().tag().name()),
          worker.link().address(),
          lease.type().queue().name(),
          lease.type().name());
    }
    worker.updateRest(now);
    resting.add(worker);
    worker.takers().values().forEach(agenda::refresh);
  }

  void tick(long now) {
    resting.removeIf(worker -> {
      boolean rested = !worker.updateRest(now);
      if (rested) {
        worker.takers().values().forEach(agenda::refresh);
      }
      return rested;
    });
  }
}
