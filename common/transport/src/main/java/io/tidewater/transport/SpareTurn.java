package io.tidewater.transport;

import java.util.HashMap;
import java.util.Map;

/**
 * One more turn at memory that callers hold at their own pace. Only a caller that holds none of
 * that memory gets it, so one caller's slow connections cannot shut out the others. Thread-safe.
 */
public final class SpareTurn {
  private final Map<String, Integer> holdsByCaller = new HashMap<>();
  private boolean taken;

  /** The caller has been given memory in the usual way. */
  public synchronized void noteHold(String caller) {
    holdsByCaller.merge(caller, 1, Integer::sum);
  }

  /** Whether the caller now holds the turn. */
  public boolean take(String caller) {
    return take(caller, false);
  }

  /** Likewise, perhaps in place of the caller's only hold. */
  public synchronized boolean take(String caller, boolean replacesHold) {
    if (taken || holdsByCaller.getOrDefault(caller, 0) > (replacesHold ? 1 : 0)) {
      return false;
    }
    taken = true;
    holdsByCaller.put(caller, 1);
    return true;
  }

  /** Ends a hold of either kind. */
  public synchronized void release(String caller, boolean isTheTurn) {
    holdsByCaller.computeIfPresent(caller, (name, holds) -> holds == 1 ? null : holds - 1);
    taken &= !isTheTurn;
  }
}
