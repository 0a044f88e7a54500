package io.tidewater.client.core;

/** Something that a caller wants carried out, from the call until its result. */
abstract class PendingRequest extends InFlight.Entry {
  private boolean mayHaveLanded;
  private boolean astray;
  private Caller caller = Caller.PATIENT;

  final void sendFor(Caller whom) {
    caller = whom;
  }

  /** Whether it is to have another try. If its caller has gone, this ends it. */
  final boolean goesOnIn(InFlight<?> table) {
    if (!isDone() && !caller.waits()) {
      table.fail(
          this,
          Failure.UNAVAILABLE,
          "the caller may have given up, as it has closed or half closed its connection, or this"
              + " node has stood still; send it again, and stay connected until the reply");
    }
    return !isDone();
  }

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
