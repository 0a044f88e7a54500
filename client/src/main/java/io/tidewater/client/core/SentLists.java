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

  private static final int LISTS_MAX = 4_096;

  private record Key(int node, String queue, long digest) {}

  /** By the number of the request that carried it last. */
  private final Map<Key, Long> sent = new HashMap<>();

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
