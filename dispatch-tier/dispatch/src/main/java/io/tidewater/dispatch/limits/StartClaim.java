package io.tidewater.dispatch.limits;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A lease's claim to a start of its type's rates, where the job starts only once the lease is on
 * record. Until then the start may yet fall in any second. A slow rate's must also be granted, once
 * the issuer has had it logged, so nothing is logged for a job that waits for a slot or a worker.
 */
public final class StartClaim {
  /** Its worker waits meanwhile. This outlasts the failover of an issuer. */
  private static final long LASTS = TimeUnit.SECONDS.toNanos(5);

  /** Told once, unless the claim has ended by then. */
  public interface Listener {
    void decided(boolean granted, long now);
  }

  private final List<Gate> gates;
  private final List<Gate> undecided;
  private final long madeAt;
  private Listener listener = (_, _) -> {};
  private boolean ended;

  StartClaim(List<Gate> gates, long now) {
    this.gates = gates;
    undecided = new ArrayList<>(gates);
    undecided.removeIf(gate -> !gate.isSlow());
    madeAt = now;
  }

  public void onDecision(Listener newListener) {
    listener = newListener;
  }

  public boolean isGranted() {
    return undecided.isEmpty();
  }

  /** Only the first call counts. A start that was used too soon is still to be logged. */
  public void end(boolean used, long now) {
    if (!ended) {
      ended = true;
      if (!used || isGranted()) {
        close(used, now);
      }
    }
  }

  public boolean isSlow() {
    return gates.stream().anyMatch(Gate::isSlow);
  }

  /** Its job is known not to have started, even if the claim has ended as used. */
  public void giveBack(long now) {
    end(false, now);
    gates.forEach(gate -> gate.takeBack(this, now));
  }

  boolean isOverdue(long now) {
    return now - madeAt > LASTS;
  }

  void decide(Gate gate, boolean allowed, long now) {
    if (!undecided.contains(gate)) {
      return;
    }
    if (allowed) {
      undecided.remove(gate);
      if (!isGranted()) {
        return;
      }
    }
    if (ended) {
      close(true, now);
    } else {
      listener.decided(allowed, now);
    }
  }

  private void close(boolean used, long now) {
    gates.forEach(gate -> gate.closeClaim(this, used, now));
  }
}
