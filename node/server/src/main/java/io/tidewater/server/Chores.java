package io.tidewater.server;

import io.tidewater.platform.Background;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Platform;
import io.tidewater.server.net.Clients;
import io.tidewater.server.security.Security;
import io.tidewater.server.storage.IndexRoom;
import io.tidewater.server.storage.RocksIndex;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node does every few seconds, off its state machines' threads. */
final class Chores {
  private static final Logger LOG = LoggerFactory.getLogger(Chores.class);
  private static final long INTERVAL_MILLIS = 2_000;

  private final Platform platform;
  private final RocksIndex index;
  private final Security security;
  private final Clients clients;
  private long dueAtMillis = Long.MIN_VALUE;
  private boolean running;

  Chores(Platform platform, RocksIndex index, Security security, Clients clients) {
    this.platform = platform;
    this.index = index;
    this.security = security;
    this.clients = clients;
  }

  void tick() {
    long nowMillis = platform.clock().monotonicMillis();
    if (nowMillis < dueAtMillis || running) {
      return;
    }
    dueAtMillis = nowMillis + INTERVAL_MILLIS;
    running = true;
    platform.background().run(Background.Pool.MAINTENANCE, this::work, this::done);
  }

  /** Returns whether the tokens have changed. */
  private boolean work() throws IOException {
    try {
      index.tidy();
    } catch (DiskFullException e) {
      LOG.debug("The index is tidied once the disk has room", e);
    }
    new IndexRoom(platform.disk()).keep();
    return security.reload();
  }

  private void done(boolean tokensChanged) {
    running = false;
    if (tokensChanged) {
      clients.tokensChanged(security.tokens());
    }
  }
}
