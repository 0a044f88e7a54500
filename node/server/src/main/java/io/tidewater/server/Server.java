package io.tidewater.server;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.protocol.Clock;
import io.tidewater.server.runtime.SystemClock;
import io.tidewater.server.security.Security;
import io.tidewater.server.storage.DataDirectory;
import java.io.IOException;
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
  private volatile Life life;
  private volatile boolean stopping;

  private Server(ServerConfig config, Security security, DataDirectory disk, Supplier<Clock> clocks)
      throws IOException {
    this.config = config;
    this.security = security;
    this.disk = disk;
    this.clocks = clocks;
    this.life = recover();
  }

  /** Returns once the node has recovered its disk and listens. It may not be ready yet. */
  public static Server start(ServerConfig config) throws IOException {
    return start(config, SystemClock::new);
  }

  static Server start(ServerConfig config, Supplier<Clock> clocks) throws IOException {
    Security security = new Security(config.tlsFolder(), config.tokensFile());
    DataDirectory disk = DataDirectory.lock(config.data());
    try {
      Server server = new Server(config, security, disk, clocks);
      Thread.ofPlatform().daemon().name("node").start(server::run);
      return server;
    } catch (IOException | RuntimeException e) {
      disk.close();
      throw e;
    }
  }

  private Life recover() throws IOException {
    try {
      return new Life(config, disk, security, clocks.get());
    } catch (IOException | RuntimeException e) {
      if (!isDamagedIndex(e)) {
        throw e;
      }
      return startEmptied(e);
    }
  }

  private Life startEmptied(Throwable damage) throws IOException {
    LOG.error(
        "Moving this node's replicas to {}, to fetch them again from its peers: {}",
        config.data().resolve("damaged"),
        damage.getMessage());
    disk.discardReplicas();
    return new Life(config, disk, security, clocks.get());
  }

  private static boolean isDamagedIndex(@Nullable Throwable failure) {
    return failure != null
        && (failure instanceof DamagedIndexException || isDamagedIndex(failure.getCause()));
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
      if (!isDamagedIndex(e)) {
        throw e;
      }
      life.close();
      life = startEmptied(e);
      return false;
    }
  }

  /** Whether the node has caught up and serves. */
  public boolean isReady() {
    return life.isReady() && !ended.isDone();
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
