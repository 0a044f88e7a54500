package io.tidewater.dispatch;

import static java.util.Objects.requireNonNullElse;

import io.tidewater.dispatch.policy.Reason;
import io.tidewater.dispatch.state.BufferedJob;
import io.tidewater.dispatch.state.Claim;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.NodeStats.DispatchType;
import io.tidewater.protocol.TypeName;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Describes a type to an operator. */
final class TypeStats {
  private TypeStats() {}

  static DispatchType of(
      JobType type,
      @Nullable Integer recorded,
      int unheardOf,
      Set<TypeName> leasedElsewhere,
      long now) {
    double runTime = 0;
    for (Claim claim : presentClaims(type, now)) {
      runTime = Math.max(runTime, claim.flow().meanRun());
    }
    BufferedJob oldest = type.oldest();
    var name = new TypeName(type.queue().name(), type.name());
    Cause cause = causeOf(type, now);
    return new DispatchType(
        name,
        type.buffered(),
        type.running() - unheardOf,
        (long) (runTime / 1_000),
        oldest == null ? 0 : oldest.relayed().dueAtMillis(),
        // A poller that runs an earlier dispatcher's job says nothing here until that ends.
        cause == Cause.NO_WORKERS && leasedElsewhere.contains(name) ? Cause.WORKERS_SILENT : cause,
        recorded);
  }

  /** One row for each type, though its limited tenants have records of their own. */
  static List<DispatchType> byType(List<DispatchType> records) {
    Map<TypeName, DispatchType> types = new LinkedHashMap<>();
    records.forEach(each -> types.merge(each.name(), each, TypeStats::sum));
    return List.copyOf(types.values());
  }

  private static DispatchType sum(DispatchType one, DispatchType other) {
    long oneDue = one.oldestDueAtMillis();
    long otherDue = other.oldestDueAtMillis();
    int recorded = requireNonNullElse(one.recorded(), 0) + requireNonNullElse(other.recorded(), 0);
    return new DispatchType(
        one.name(),
        one.buffered() + other.buffered(),
        one.running() + other.running(),
        Math.max(one.meanRunMicros(), other.meanRunMicros()),
        oneDue == 0 || otherDue == 0 ? oneDue + otherDue : Math.min(oneDue, otherDue),
        viewOf(one).combinedWith(viewOf(other)),
        recorded == 0 ? null : recorded);
  }

  private static Cause.View viewOf(DispatchType type) {
    return new Cause.View(type.cause(), type.buffered(), type.running());
  }

  private static Cause causeOf(JobType type, long now) {
    Cause hold = holdOn(type, now);
    if (hold == Cause.WORKERS_BUSY
        && presentClaims(type, now).stream().allMatch(claim -> claim.pool().isSilent(now))) {
      return Cause.WORKERS_SILENT;
    }
    return hold == Cause.NONE && type.breaker().onlyFails() ? Cause.FAILING : hold;
  }

  private static Cause holdOn(JobType type, long now) {
    if (type.policy().paused()) {
      return type.tenant() == null
          ? Cause.PAUSED
          : type.hasBacklog() ? Cause.TENANT_LIMIT : Cause.NONE;
    }
    if (type.breaker().isOpen()) {
      return hasWorkers(type, now) ? Cause.FAILING : Cause.NO_WORKERS;
    }
    if (type.buffered() == 0 && !type.hasBacklog()) {
      return hasLongHung(type, now) ? Cause.HUNG : Cause.NONE;
    }
    if (!hasWorkers(type, now)) {
      return Cause.NO_WORKERS;
    }
    Cause limit = type.throttle().cause(now);
    // A permit that finds no slot lapses, and is asked for again.
    boolean lacksOnlyASlot =
        limit == Cause.RATE_LIMIT
            && type.throttle().hasLeftAStartUnused(now)
            && type.claims().stream().allMatch(claim -> claim.pool().freeSlots() == 0);
    if (limit != Cause.NONE && !lacksOnlyASlot) {
      return limit;
    }
    return presentClaims(type, now).stream()
        .filter(claim -> lacksOnlyASlot || claim.flow().isWaiting())
        .findFirst()
        .map(claim -> causeOf(claim.pool().controller().reasonOf(claim.flow(), now)))
        .orElse(Cause.NONE);
  }

  /** A pool outlasts its workers, and then speaks for the type only if it was the last in use. */
  private static List<Claim> presentClaims(JobType type, long now) {
    List<Claim> inUse =
        type.claims().stream()
            .filter(claim -> !claim.pool().isUnused() || claim.pool().isPolled(now))
            .toList();
    return inUse.isEmpty()
        ? type.claims().stream()
            .max(Comparator.comparingLong(claim -> claim.pool().usedAt()))
            .stream()
            .toList()
        : inUse;
  }

  private static boolean hasLongHung(JobType type, long now) {
    return type.claims().stream()
        .anyMatch(claim -> claim.pool().controller().hasLongHung(claim.flow(), now));
  }

  private static boolean hasWorkers(JobType type, long now) {
    return type.hasTakers() || type.claims().stream().anyMatch(claim -> claim.pool().isPolled(now));
  }

  private static Cause causeOf(Reason reason) {
    return switch (reason) {
      case SLOTS_BUSY -> Cause.WORKERS_BUSY;
      case SLOTS_HUNG -> Cause.SLOTS_HUNG;
      case ON_TRIAL -> Cause.ON_TRIAL;
      case SLOW -> Cause.SLOW_HANDLERS;
      case HUNG -> Cause.HUNG;
      case BACKED_OFF -> Cause.BACKED_OFF;
    };
  }
}
