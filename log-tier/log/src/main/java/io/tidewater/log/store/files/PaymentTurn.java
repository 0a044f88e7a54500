package io.tidewater.log.store.files;

/** Lets one of a node's replicas at a time gather a file's worth of owed records in memory. */
public final class PaymentTurn {
  private boolean taken;
  private long restUntilMillis = Long.MIN_VALUE;

  public boolean take(long nowMillis) {
    boolean isFree = !taken && nowMillis >= restUntilMillis;
    taken |= isFree;
    return isFree;
  }

  /** The disk is left to the log until then. */
  public void end(long nextMillis) {
    taken = false;
    restUntilMillis = nextMillis;
  }
}
