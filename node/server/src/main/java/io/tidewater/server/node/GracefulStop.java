package io.tidewater.server.node;

import io.tidewater.consensus.Consensus;
import io.tidewater.protocol.Clock;
import java.util.function.BooleanSupplier;

/** A node's last moments: it hands over its work, and then its replicas say farewell. */
final class GracefulStop {
  private static final long HANDOVER_MILLIS_MAX = 2_600;

  /** The last part of the hand-over, in which a dispatcher gives up on being relieved. */
  private static final long WIND_UP_MILLIS = 300;

  private static final long FAREWELL_MILLIS_MAX = 300;

  private enum Phase {
    RUNNING,
    HANDING_OVER,
    SAYING_FAREWELL,
    DONE
  }

  private final Clock clock;
  private final Consensus consensus;
  private final DispatchSide dispatcher;
  private final BooleanSupplier hasOtherDispatcher;
  private BooleanSupplier pollsHaveEnded = () -> true;
  private Phase phase = Phase.RUNNING;
  private long phaseEndsAtMillis;

  GracefulStop(
      Clock clock,
      Consensus consensus,
      DispatchSide dispatcher,
      BooleanSupplier hasOtherDispatcher) {
    this.clock = clock;
    this.consensus = consensus;
    this.dispatcher = dispatcher;
    this.hasOtherDispatcher = hasOtherDispatcher;
  }

  void begin(BooleanSupplier pollsHaveEnded) {
    if (phase == Phase.RUNNING) {
      this.pollsHaveEnded = pollsHaveEnded;
      consensus.handOver();
      enter(Phase.HANDING_OVER, HANDOVER_MILLIS_MAX);
    }
  }

  boolean hasBegun() {
    return phase != Phase.RUNNING;
  }

  boolean isDone() {
    return phase == Phase.DONE;
  }

  void tick() {
    // The farewell comes last, since handing over may need this node's votes and acknowledgements.
    if (phase == Phase.HANDING_OVER && (isOverdue() || handOver())) {
      consensus.sayFarewell();
      enter(Phase.SAYING_FAREWELL, FAREWELL_MILLIS_MAX);
    }
    if (phase == Phase.SAYING_FAREWELL && (isOverdue() || !consensus.hasPendingFarewell())) {
      phase = Phase.DONE;
    }
  }

  /** Returns whether nothing is left to hand over. */
  private boolean handOver() {
    boolean hasTime = clock.monotonicMillis() < phaseEndsAtMillis - WIND_UP_MILLIS;
    if (hasTime && !pollsHaveEnded.getAsBoolean()) {
      return false;
    }
    boolean mayBeRelieved = hasTime && hasOtherDispatcher.getAsBoolean();
    return mayBeRelieved
        ? !consensus.leadsAny() && dispatcher.retireIfIdle()
        : dispatcher.windUp() && !consensus.leadsAny();
  }

  private void enter(Phase next, long millisMax) {
    phase = next;
    phaseEndsAtMillis = clock.monotonicMillis() + millisMax;
  }

  private boolean isOverdue() {
    return clock.monotonicMillis() >= phaseEndsAtMillis;
  }
}
