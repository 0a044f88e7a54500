package io.tidewater.server.security;

import io.tidewater.transport.Connection;
import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections with other nodes, which must not outlast what admitted them. Thread-safe. */
final class PeerLinks {
  private static final Logger LOG = LoggerFactory.getLogger(PeerLinks.class);

  interface Check {
    @Nullable String objectionTo(Connection peer, @Nullable String secret);
  }

  /** Each with the secret that it showed, unless this node dialled it. */
  private final Map<Connection, @Nullable String> secrets = new WeakHashMap<>();

  synchronized void add(Connection peer, @Nullable String secret) {
    secrets.put(peer, secret);
  }

  private synchronized Map<Connection, @Nullable String> copy() {
    return new HashMap<>(secrets);
  }

  void closeUnless(Check check) {
    copy()
        .forEach((peer, secret) -> {
          String objection = peer.isOpen() ? check.objectionTo(peer, secret) : null;
          if (objection != null) {
            LOG.info("Closing the connection with {}: {}", peer.remoteAddress(), objection);
            peer.close();
          }
        });
  }
}
