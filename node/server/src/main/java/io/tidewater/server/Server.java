package io.tidewater.server;

import io.tidewater.consensus.Standing;
import io.tidewater.log.salvage.DivergedException;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.server.runtime.SystemClock;
import io.tidewater.server.security.Security;
import io.tidewater.server.storage.DataDirectory;
import io.tidewater.server.storage.IndexRoom;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node. It outlives a damaged index by starting a new life with no replicas. */
public final class Server implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);

  private final ServerConfig config;
  private final Security security;
  private final DataDirectory disk;
  private final Supplier<Clock> clocks;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final Set<String> mended = new HashSet<>();
  private volatile Life life;
  private volatile boolean stopping;

  private Server(ServerConfig config, Security security, DataDirectory disk, Supplier<Clock> clocks)
      throws IOException {
    this.config = config;
    this.security = security;
    this.disk = disk;
    this.clocks = clocks;
    this.life = recover(null, List.of());
  }

  /** Returns once the node has recovered its disk and listens. It may not be ready yet. */
  public static Server start(ServerConfig config) throws IOException {
    return start(config, SystemClock::new);
  }

  /** Likewise, but until {@link #endWarming} it gets no role that another node can keep. */
  public static Server startWarming(ServerConfig config) throws IOException {
    return start(config, SystemClock::new, /* warming= */ true);
  }

  static Server start(ServerConfig config, Supplier<Clock> clocks) throws IOException {
    return start(config, clocks, /* warming= */ false);
  }

  private static Server start(ServerConfig config, Supplier<Clock> clocks, boolean warming)
      throws IOException {
    DataDirectory disk = DataDirectory.lock(config.data());
    try {
      Security security =
          new Security(config.tlsFolder(), config.tokensFile(), config.advertisedHost());
      Server server = new Server(config, security, disk, clocks);
      server.life.setWarming(warming);
      Thread.ofPlatform().daemon().name("node").start(server::run);
      return server;
    } catch (IOException | RuntimeException e) {
      disk.close();
      throw e;
    }
  }

  private Life recover(@Nullable DamagedIndexException found, List<Standing> standings)
      throws IOException {
    DamagedIndexException damage = found;
    while (damage == null || mend(damage)) {
      try {
        return new Life(config, disk, security, clocks.get(), List.of());
      } catch (IOException | RuntimeException e) {
        damage = DamagedIndexException.behind(e);
        if (damage == null) {
          throw e;
        }
      }
    }
    return startEmpty(damage, standings);
  }

  private boolean mend(DamagedIndexException damage) throws IOException {
    // A disk that does not keep what is mended would otherwise hold the node in a loop.
    return mended.add(String.valueOf(damage.getMessage())) && disk.mendIndex(damage);
  }

  private Life startEmpty(DamagedIndexException damage, List<Standing> standings)
      throws IOException {
    LOG.error(
        "Moving this node's replicas to {}, where they stay until their jobs are safe: {}",
        config.data().resolve(SetAside.ALL),
        damage.getMessage());
    new IndexRoom(disk).use();
    SetAside.begin(disk, damage.diverged(), Life.quotaBytesOf(config, disk));
    return new Life(config, disk, security, clocks.get(), standings);
  }

  private void run() {
    try {
      while (!live()) {
        if (stopping) {
          life.stop();
        }
      }
      disk.close();
      LOG.info("Stopped");
      ended.complete(null);
    } catch (Throwable failure) {
      // Nothing is closed: that could wait for the very disk that failed, and the process must end.
      ended.completeExceptionally(failure);
    }
  }

  /** Returns true when the node was stopped, and false when a new life has taken over. */
  private boolean live() throws IOException {
    try {
      life.run();
      life.close();
      return true;
    } catch (RuntimeException e) {
      DamagedIndexException damage = DamagedIndexException.behind(e);
      if (damage == null) {
        throw e;
      }
      life.close();
      life = recover(damage, DivergedException.standingsIn(e));
      return false;
    }
  }

  /** Whether the node has caught up and serves. */
  public boolean isReady() {
    return life.isReady() && !ended.isDone();
  }

  public void endWarming() {
    life.setWarming(false);
  }

  /** Whether its cluster has a busy queue, and this node neither leads nor dispatches. */
  public boolean standsBy() {
    ClusterMap map = life.map();
    int self = config.id();
    return !map.seated().isEmpty()
        && map.shards().stream().noneMatch(shard -> shard.leaderForNow() == self)
        && map.seated().values().stream()
            .flatMap(seating -> seating.seats().stream())
            .noneMatch(seat -> seat.dispatcher() == self);
  }

  /** Completes when the node has stopped; exceptionally if a fault stopped it. */
  public CompletableFuture<Void> ended() {
    return ended.copy();
  }

  /** Hands the node's work to its peers, and waits for it to stop. */
  @Override
  public void close() {
    stopping = true;
    life.stop();
    ended.exceptionally(_ -> null).join();
  }
}
