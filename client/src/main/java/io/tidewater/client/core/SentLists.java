package io.tidewater.client.core;

import java.util.HashMap;
import java.util.Map;

/**
 * The long lists of types that dispatchers have been sent, so that further polls name them by
 * digest. Otherwise a failover would have every waiting poll write its list again at once.
 */
final class SentLists {
  /** A shorter list costs less than the chance of a second round trip. */
  static final int TYPES_MIN = 64;

  private static final int LISTS_MAX = 16_384;

  /** About 1 MB, so that a failover does not write thousands of different lists at once. */
  private static final int NAMES_PER_ROUND = 40_000;

  private static final long ROUND_MILLIS = 25;

  private record Key(int node, String queue, long digest) {}

  /** By the number of the request that carried it last. */
  private final Map<Key, Long> sent = new HashMap<>();

  private long roundEndMillis = Long.MIN_VALUE;
  private long namesInRound;

  /** Returns whether a poll with this list may go now. It is counted if it has to be carried. */
  boolean admits(int node, String queue, long digest, int names, long nowMillis) {
    if (sent.containsKey(new Key(node, queue, digest))) {
      return true;
    }
    if (nowMillis >= roundEndMillis) {
      roundEndMillis = nowMillis + ROUND_MILLIS;
      namesInRound = 0;
    }
    boolean fits = namesInRound < NAMES_PER_ROUND;
    namesInRound += names;
    return fits;
  }

  /** Returns whether the request must carry the list, in which case it now counts as sent. */
  boolean claim(int node, String queue, long digest, long requestId) {
    if (sent.size() >= LISTS_MAX) {
      sent.clear();
    }
    return sent.putIfAbsent(new Key(node, queue, digest), requestId) == null;
  }

  /** The node lacked the list when it got this request, but a later one may be carrying it. */
  void refused(int node, String queue, long digest, long requestId) {
    sent.computeIfPresent(
        new Key(node, queue, digest), (key, carrier) -> carrier > requestId ? carrier : null);
  }
}
