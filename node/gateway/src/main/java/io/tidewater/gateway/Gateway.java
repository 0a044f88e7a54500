package io.tidewater.gateway;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidewater.gateway.api.Endpoint;
import io.tidewater.gateway.cluster.Cluster;
import io.tidewater.gateway.cluster.Clusters;
import io.tidewater.gateway.http.HttpServer;
import io.tidewater.gateway.http.LoopsInUse;
import io.tidewater.gateway.http.OriginGuard;
import io.tidewater.gateway.metrics.Metrics;
import io.tidewater.transport.NodePace;
import io.tidewater.transport.Transport;
import io.tidewater.transport.Uncaught;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A node's HTTP port. It starts without a cluster, and connects when first asked to. */
public final class Gateway implements AutoCloseable {
  private static final long CHECK_MILLIS = 100;

  /** So a caller that waits for each answer loses a sixth of its time at most. */
  private static final int BEATS_PER_VISIT = 6;

  private final Transport transport;
  private final ExecutorService heavyWork;
  private final Clusters clusters;
  private final HttpServer server;

  /** Throws {@link java.net.BindException} if the port cannot be had. */
  public Gateway(GatewaySettings settings) throws IOException {
    transport =
        Transport.ofNode("http", settings.threads(), () -> NodePace.ofGateway(BEATS_PER_VISIT));
    LoopsInUse loops = LoopsInUse.of(transport);
    loops.startReviews();
    heavyWork =
        Executors.newFixedThreadPool(
            settings.threads(), new DefaultThreadFactory("tidewater-json", true));
    clusters =
        new Clusters(
            settings.tokens(),
            transport,
            () -> settings.clients().get().timeout(Cluster.CALL_TIMEOUT),
            settings.cutOff(),
            settings.clock());
    server = new HttpServer(settings.limits(), heavyWork, settings.clock());

    Metrics metrics =
        new Metrics(
            settings.localStats(), settings.certificateExpiry(), server.traffic(), heavyWork);
    List<Endpoint> endpoints = new ArrayList<>(Endpoint.all(heavyWork));
    endpoints.add(new Endpoint("GET", "/metrics", call -> metrics.scrape(call.cluster())));
    InetSocketAddress resolved =
        new InetSocketAddress(settings.address().getHostString(), settings.address().getPort());
    boolean loopback = !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress();
    OriginGuard guard = new OriginGuard(!loopback || !settings.tokens().get().isOpen());
    try {
      server.listen(
          resolved,
          loops,
          settings.tls(),
          new Router(clusters, guard, endpoints, settings.ready()));
    } catch (IOException e) {
      close();
      throw e;
    }
    Uncaught.repeat(
        transport.group(),
        CHECK_MILLIS,
        () -> {
          clusters.closeClientsOfRemovedTokens();
          clusters.giveUpIfCutOff();
        });
  }

  /**
   * Answers the open polls now, and refuses more. Completes once each job that was leased for them
   * has gone to its caller or back. Closing sooner would cost such a job an attempt.
   */
  public CompletableFuture<?> endPolls() {
    return server.endPolls().thenCompose(_ -> clusters.settled());
  }

  /** How many HTTP connections are open. Thread-safe. */
  public int connections() {
    return server.traffic().connections();
  }

  @Override
  public void close() {
    server.close();
    clusters.close();
    heavyWork.shutdown();
    transport.close();
  }
}
