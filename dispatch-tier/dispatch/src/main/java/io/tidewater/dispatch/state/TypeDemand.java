package io.tidewater.dispatch.state;

import io.tidewater.dispatch.policy.Demand;
import io.tidewater.dispatch.policy.Flow;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One type's jobs, as one pool's controller sees them. Its limited tenants have records and claims
 * of their own, but share this, so that a limit gives a tenant no turn or trial beside its type's.
 */
public final class TypeDemand implements Demand {
  private final Flow<TypeDemand> flow;

  /** The only claim, or the one that last had a job to start. */
  private Claim latest;

  private int claims = 1;

  /** Null while it has had only one claim. */
  private @Nullable ClaimTurns turns;

  TypeDemand(Claim first) {
    latest = first;
    flow = first.pool().controller().open(this);
  }

  Flow<TypeDemand> flow() {
    return flow;
  }

  boolean isShared() {
    return turns != null;
  }

  boolean awaitsPull() {
    return turns != null && !flow.isWaiting() && turns.size() > 0;
  }

  void join() {
    claims++;
    if (turns == null) {
      turns = new ClaimTurns();
      turns.add(latest);
    }
  }

  void leave(Claim claim) {
    if (turns != null) {
      turns.forget(claim);
    }
    if (--claims == 0) {
      claim.pool().controller().close(flow);
    }
  }

  void mayHaveJob(Claim claim) {
    if (turns != null) {
      latest = claim;
      turns.add(claim);
    }
  }

  void started(Claim claim) {
    if (turns != null) {
      turns.started(claim);
    }
  }

  /** Whose job is to start. Only if it {@link #canStart}. */
  public Claim next(long now) {
    return turns == null ? latest : Objects.requireNonNull(turns.next(now));
  }

  @Override
  public boolean canStart(long now) {
    return turns == null ? latest.type().canStart(now) : turns.next(now) != null;
  }

  @Override
  public long waitedFor(long now) {
    Claim next = turns == null ? latest : turns.next(now);
    return next == null ? 0 : next.type().waitedFor(now);
  }

  @Override
  public int jobs() {
    return Math.max(latest.type().buffered(), turns == null ? 0 : turns.size());
  }

  @Override
  public void strikesChanged(int strikes) {
    latest.type().tellPeers(strikes);
  }

  @Override
  public double weight() {
    return latest.type().policy().weight();
  }
}
