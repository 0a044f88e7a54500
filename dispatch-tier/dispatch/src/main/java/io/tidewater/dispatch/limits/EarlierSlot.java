package io.tidewater.dispatch.limits;

import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Priority;
import java.util.List;

/**
 * Counts against a tenant's concurrency a lease that began before the tenant was limited, and so
 * belongs to its type's common record.
 */
public final class EarlierSlot implements Throttle.Owner {
  private final Limiter limiter;
  private final Throttle throttle = new Throttle(this);
  private boolean isLeaving;
  private boolean isFree;

  public EarlierSlot(Limiter limiter, String queue, String tenant) {
    this.limiter = limiter;
    throttle.count(1);
    limiter.bind(throttle, queue, List.of(Limit.Name.ofTenant(tenant)));
  }

  /** For a lease that has ended or is on record. The issuer's next count then speaks for it. */
  public void freeAfterNextCount() {
    if (!isLeaving) {
      isLeaving = true;
      throttle.afterNextCount(this::free);
    }
  }

  public void free(long now) {
    if (!isFree) {
      isFree = true;
      throttle.ended(null, now);
      limiter.unbind(throttle);
    }
  }

  public boolean isFree() {
    return isFree;
  }

  @Override
  public boolean hasJobs() {
    return false;
  }

  @Override
  public boolean hasTakers() {
    return false;
  }

  @Override
  public Priority priority() {
    return Priority.NORMAL;
  }

  @Override
  public boolean needsOnlyAPermit(long now) {
    return false;
  }

  @Override
  public void offer() {}
}
