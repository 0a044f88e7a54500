package io.tidewater.server;

import io.tidewater.client.Tidewater;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.server.runtime.SystemClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;

/** A real one-node cluster whose calendar starts at a chosen time, whatever today's date is. */
record DatedNode(Server server, String address, Tidewater client) implements AutoCloseable {
  private static final long QUOTA_BYTES = 128 << 20;

  private record DatedClock(Instant start, Clock running) implements Clock {
    @Override
    public long wallMillis() {
      return start.toEpochMilli() + monotonicMillis();
    }

    @Override
    public long monotonicNanos() {
      return running.monotonicNanos();
    }
  }

  /** Founds a cluster only if the directory has none. */
  static DatedNode start(Path data, Instant now) throws IOException, InterruptedException {
    return start(ServerConfig.alone(data, QUOTA_BYTES), "", now);
  }

  static DatedNode start(ServerConfig config, String token, Instant now)
      throws IOException, InterruptedException {
    Server server = Server.start(config, () -> new DatedClock(now, new SystemClock()));
    try (Founder founder = new Founder(null, token)) {
      founder.found(config.advertise(), 1, 1, Instant.now().plusSeconds(60));
    }
    return new DatedNode(
        server, config.advertise(), Tidewater.builder(config.advertise()).token(token).build());
  }

  /** An upgraded cluster raises its format a moment after it starts, and a backup needs that. */
  DatedNode onceUpgraded() throws InterruptedException {
    while (!client.admin().topology().map().hasFormat(ClusterMap.FORMAT_MAX)) {
      Thread.sleep(50);
    }
    return this;
  }

  @Override
  public void close() {
    client.close();
    server.close();
  }
}
