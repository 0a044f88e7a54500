package io.tidewater.client.core;

/** Something that a caller wants carried out, from the call until its result. */
abstract class PendingRequest extends InFlight.Entry {
  private boolean mayHaveLanded;
  private boolean astray;

  /** Whether some try has had no definite answer. */
  @Override
  final boolean mayHaveLanded() {
    return mayHaveLanded;
  }

  final void setMayHaveLanded(boolean may) {
    mayHaveLanded = may;
  }

  /** Whether some try has had no answer at all, and could yet arrive. */
  final boolean isAstray() {
    return astray;
  }

  final void lost(boolean mayHaveArrived) {
    mayHaveLanded |= mayHaveArrived;
    astray |= mayHaveArrived;
  }
}
