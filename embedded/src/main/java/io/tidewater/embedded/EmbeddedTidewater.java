package io.tidewater.embedded;

import io.tidewater.client.Tidewater;
import io.tidewater.server.Founder;
import io.tidewater.server.Server;
import io.tidewater.server.ServerConfig;
import io.tidewater.server.storage.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/**
 * One node in this process, on free loopback ports and a temporary directory. It runs the same code
 * as any other node, with one copy of each job.
 *
 * <pre>{@code
 * @AutoClose static final EmbeddedTidewater TIDEWATER = EmbeddedTidewater.start();
 * }</pre>
 */
public final class EmbeddedTidewater implements AutoCloseable {
  private static final Duration START_LIMIT = Duration.ofSeconds(60);
  private static final long QUOTA_BYTES = 512 << 20;

  private final ServerConfig config;
  private final Tidewater client;
  private Server server;

  private EmbeddedTidewater(ServerConfig config) throws IOException {
    this.config = config;
    server = serve(config);
    client = Tidewater.connect(config.advertise());
  }

  /** Returns once the node takes jobs. */
  public static EmbeddedTidewater start() {
    try {
      Path data = Files.createTempDirectory("tidewater-");
      try {
        return new EmbeddedTidewater(ServerConfig.alone(data, QUOTA_BYTES));
      } catch (IOException | RuntimeException e) {
        Folders.delete(data);
        throw e;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start an embedded Tidewater: " + e.getMessage(), e);
    }
  }

  /** The {@code host:port} for {@link Tidewater#connect}. */
  public String address() {
    return config.advertise();
  }

  /** The base URL of the HTTP and SQS interfaces and the dashboard. */
  public String httpUrl() {
    return config.httpUrl();
  }

  /** A client that is closed with the node. */
  public Tidewater client() {
    return client;
  }

  /** Stops the node and starts it again, on the same ports and with the same jobs. */
  public synchronized void restart() {
    server.close();
    try {
      server = serve(config);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stops the node and deletes its data. */
  @Override
  public synchronized void close() {
    // A test that has timed out is interrupted, and must still leave no node behind.
    boolean interrupted = Thread.interrupted();
    try {
      client.abort();
      client.close();
      server.close();
      Folders.delete(config.data());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private static Server serve(ServerConfig config) throws IOException {
    Server server = Server.start(config);
    Instant deadline = Instant.now().plus(START_LIMIT);
    try (Founder founder = new Founder(null, "")) {
      founder.found(config.advertise(), 1, 1, deadline);
      while (!server.isReady()) {
        if (Instant.now().isAfter(deadline)) {
          throw new IOException(
              "the node is not ready: " + founder.whyNotReady(config.advertise()));
        }
        Thread.sleep(10);
      }
      return server;
    } catch (IOException e) {
      server.close();
      throw e;
    } catch (InterruptedException e) {
      server.close();
      Thread.currentThread().interrupt();
      throw new IOException("the start was interrupted", e);
    }
  }
}
