package io.tidewater.transport;

import java.util.HashMap;
import java.util.Map;

/**
 * Further turns at memory that callers hold at their own pace. Only a caller that holds none of
 * that memory gets one, so its slow connections cannot shut out the others. Thread-safe.
 */
public final class SpareTurn {
  private static final long HEAP_BYTES_PER_TURN = 256 << 20;

  private final Map<String, Integer> holdsByCaller = new HashMap<>();
  private int free;

  /** As many turns as the heap can bear of every kind, each for a frame, a body or a reply. */
  public SpareTurn() {
    this((int) Math.max(2, Math.min(64, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_TURN)));
  }

  public SpareTurn(int turns) {
    free = turns;
  }

  public synchronized boolean hasAnyFree() {
    return free > 0;
  }

  public synchronized boolean isHeldBy(String caller) {
    return holdsByCaller.containsKey(caller);
  }

  /** The caller has been given memory in the usual way. */
  public synchronized void noteHold(String caller) {
    holdsByCaller.merge(caller, 1, Integer::sum);
  }

  /** Whether the caller now holds a turn. */
  public boolean take(String caller) {
    return take(caller, false);
  }

  /** Likewise, perhaps in place of the caller's only hold. */
  public synchronized boolean take(String caller, boolean replacesHold) {
    if (free == 0 || holdsByCaller.getOrDefault(caller, 0) > (replacesHold ? 1 : 0)) {
      return false;
    }
    free--;
    holdsByCaller.put(caller, 1);
    return true;
  }

  /**
   * Likewise, for a turn that is spent in the temporary file. Those are not counted, so no number
   * of slow callers leaves another without one. It ends as an ordinary hold does.
   */
  public synchronized boolean takeInFile(String caller) {
    return holdsByCaller.putIfAbsent(caller, 1) == null;
  }

  /** Ends a hold of any kind. */
  public synchronized void release(String caller, boolean isTheTurn) {
    holdsByCaller.computeIfPresent(caller, (name, holds) -> holds == 1 ? null : holds - 1);
    free += isTheTurn ? 1 : 0;
  }
}
