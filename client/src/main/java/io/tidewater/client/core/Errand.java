package io.tidewater.client.core;

import org.jspecify.annotations.Nullable;

/** Something that a caller wants carried out, from the call until its result. */
abstract class Errand {
  /** Its place among those of its {@link Ledger}, from 1. */
  long serial;

  /** Its neighbours among its ledger's open errands. A set would cost two more cache misses. */
  @Nullable Errand older;

  @Nullable Errand newer;
  long deadlineMillis;
  boolean done;

  /** Some try has had no definite answer. */
  boolean mayHaveLanded;

  /** Some try has had no answer at all, and could yet arrive. */
  boolean astray;

  /** Tells the caller. Only the ledger calls this, once. */
  abstract void failed(Failure failure);

  final void lost(boolean mayHaveArrived) {
    mayHaveLanded |= mayHaveArrived;
    astray |= mayHaveArrived;
  }
}
