package io.tidewater.server;

import io.netty.handler.ssl.SslContext;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.access.Actions;
import io.tidewater.protocol.access.FinishedOperation;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Request;
import io.tidewater.server.node.Node;
import io.tidewater.transport.Connection;
import io.tidewater.transport.Handshake;
import io.tidewater.transport.Receiver;
import io.tidewater.transport.Settings;
import io.tidewater.transport.Transport;
import io.tidewater.transport.TransportException;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Founds a cluster and waits for its nodes. It speaks to one node at a time, since the client needs
 * a cluster to exist.
 */
public final class Founder implements AutoCloseable {
  private static final long PAUSE_MILLIS = 50;

  private final Transport transport = new Transport(1);
  private final Settings settings;
  private final String token;

  public Founder(@Nullable SslContext tls, String token) {
    this.settings = Settings.of(Node.codec()).withTls(tls);
    this.token = token;
  }

  /**
   * Returns false, having changed nothing, if the node or one of its seeds has a cluster already.
   * Nodes that are still starting get until the deadline.
   */
  public boolean found(String address, int copies, int expectedNodes, Instant deadline)
      throws IOException, InterruptedException {
    var init = new ControlRequest.Init(1, copies, expectedNodes);
    while (true) {
      String problem;
      try {
        Message reply = ask(address, init);
        if (reply instanceof ControlReply.Done) {
          audit(address, init, FinishedOperation.DONE, 1);
          return true;
        }
        if (!(reply instanceof Refusal.Rejected rejected)) {
          problem = "it did not answer in time";
        } else if (rejected.code().equals("already_initialized")) {
          audit(address, init, rejected.code(), 0);
          return false;
        } else if (Set.of("seed_unreachable", "init_under_way").contains(rejected.code())) {
          problem = rejected.message();
        } else {
          audit(address, init, rejected.code(), 0);
          throw new IOException(rejected.message());
        }
      } catch (TransportException e) {
        problem = passing(address, e);
      }
      if (Instant.now().isAfter(deadline)) {
        throw new IOException("cannot found a cluster at " + address + ": " + problem);
      }
      Thread.sleep(PAUSE_MILLIS);
    }
  }

  /** Whether that node answers, and has jobs but no map. */
  public boolean hasLostMap(String address) throws IOException, InterruptedException {
    String trouble = whyNotReady(address);
    return trouble != null && trouble.contains("has lost the cluster's map");
  }

  /** Has that node found a new cluster, which salvages the old one's jobs. */
  public void acceptLostMap(String address) throws IOException, InterruptedException {
    var accept = new ControlRequest.AcceptRisk(1, ClusterMap.CONTROL_GROUP);
    String problem;
    try {
      Message reply = ask(address, accept);
      if (reply instanceof ControlReply.Done) {
        audit(address, accept, FinishedOperation.DONE, 1);
        return;
      }
      problem = reply instanceof Refusal.Rejected no ? no.message() : "it is founding one already";
    } catch (TransportException e) {
      problem = passing(address, e);
    }
    throw new IOException("cannot found a new cluster at " + address + ": " + problem);
  }

  /** Has the node write the audit line, as the client does for other operations. */
  private void audit(String address, ControlRequest request, String outcome, long count)
      throws InterruptedException {
    String action = Objects.requireNonNull(Actions.ofEdit(request));
    var finished = new FinishedOperation(action, outcome, count);
    try {
      var _ = ask(address, new ControlRequest.FetchMap(1, 0, 0, null, null, finished));
    } catch (TransportException _) {
      // The outcome stands without its line.
    }
  }

  /** What keeps the node from serving, or null if it serves. */
  public @Nullable String whyNotReady(String address) throws IOException, InterruptedException {
    try {
      if (!(ask(address, new ControlRequest.GetStats(1, false, false))
              instanceof ControlReply.Stats stats)
          || stats.stats().nodes().isEmpty()) {
        return "it has not joined the cluster";
      }
      NodeStats node = stats.stats().nodes().getFirst();
      return node.ready()
          ? null
          : node.replicas().stream()
              .filter(replica -> !replica.trouble().isEmpty())
              .map(replica -> "shard " + replica.shard() + ": " + replica.trouble())
              .findFirst()
              .orElse("it waits for other nodes");
    } catch (TransportException e) {
      return passing(address, e);
    }
  }

  /** Describes a failure that may pass, and throws one that will not. */
  private static String passing(String address, TransportException failure) throws IOException {
    if (failure.isMisconfiguration()) {
      throw new IOException(address + ": " + failure.getMessage(), failure);
    }
    return String.valueOf(failure.getMessage());
  }

  private Message ask(String address, Request request)
      throws TransportException, InterruptedException {
    CompletableFuture<Message> answer = new CompletableFuture<>();
    Receiver receiver =
        new Receiver() {
          @Override
          public void received(Connection connection, List<Message> messages, int bytes) {
            answer.complete(messages.getFirst());
          }

          @Override
          public void closed(Connection connection, TransportException cause) {
            answer.completeExceptionally(cause);
          }
        };
    Connection connection =
        transport.connect(address, Handshake.Hello.ofClient(0, 0, token), settings, receiver);
    try {
      connection.send(request);
      return answer.get(15, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw (TransportException) Objects.requireNonNull(e.getCause());
    } catch (TimeoutException e) {
      throw new TransportException(TransportException.Kind.SILENT, "it did not answer in time");
    } finally {
      connection.close();
    }
  }

  @Override
  public void close() {
    transport.close();
  }
}
