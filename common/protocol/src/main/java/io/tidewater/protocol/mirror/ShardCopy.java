package io.tidewater.protocol.mirror;

/**
 * How one replica of a standby's shard stands.
 *
 * @param asOfMillis it has all that the primary had confirmed by this time of its own cluster; 0
 *     until the first copy is whole
 * @param isLast the primary was closed by then, and the promotion has left nothing there
 * @param openedAtMillis when a promotion opened it; 0 until then
 * @param trouble why its leader gets no further; empty if nothing is known to be wrong
 */
public record ShardCopy(long asOfMillis, boolean isLast, long openedAtMillis, String trouble) {
  /** Infinite until the first copy is whole. */
  public double lagSeconds(long nowMillis) {
    if (asOfMillis == 0) {
      return Double.POSITIVE_INFINITY;
    }
    return isLast ? 0 : Math.max(0, nowMillis - asOfMillis) / 1000.0;
  }
}
