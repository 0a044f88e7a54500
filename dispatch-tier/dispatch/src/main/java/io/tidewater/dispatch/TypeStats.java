package io.tidewater.dispatch;

import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.NodeStats.DispatchType;
import io.tidewater.protocol.TypeName;

/** Describes a type to an operator. */
final class TypeStats {
  private TypeStats() {}

  static DispatchType of(JobType type, long now) {
    double runTime = 0;
    for (Claim claim : type.claims) {
      runTime = Math.max(runTime, claim.meanRun());
    }
    BufferedJob oldest = type.oldest();
    return new DispatchType(
        new TypeName(type.queue.name, type.name),
        type.buffered,
        type.running,
        (long) (runTime / 1_000),
        oldest == null ? 0 : oldest.relayed.dueAtMillis(),
        causeOf(type, now));
  }

  private static Cause causeOf(JobType type, long now) {
    if (type.policy.paused()) {
      return Cause.PAUSED;
    }
    if (type.buffered == 0 && type.backlog.isEmpty()) {
      return Cause.NONE;
    }
    if (!type.hasTakers()) {
      return Cause.NO_WORKERS;
    }
    Cause limit = type.throttle.cause(now);
    if (limit != Cause.NONE) {
      return limit;
    }
    if (type.claims.stream().allMatch(claim -> claim.pool.lanes.isEmpty())) {
      return Cause.NONE;
    }
    return type.claims.stream()
            .anyMatch(claim -> claim.hasSlowed(now) || claim.meanRun() > Nanos.SECOND)
        ? Cause.SLOW_HANDLERS
        : Cause.WORKERS_BUSY;
  }
}
