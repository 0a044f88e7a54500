package io.tidewater.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Stands before a node, and lets a test decide what becomes of each next POST. */
final class FaultyProxy implements AutoCloseable {
  private static final String TIME = "Tidewater-Time";
  private static final String WAITED = "Tidewater-Waited";

  /** Gives the reply, or null to hang up. */
  interface Fault {
    @Nullable Reply strike(Post post) throws InterruptedException;
  }

  record Reply(int status, String body, Map<String, String> headers) {
    Reply(int status, String body) {
      this(status, body, Map.of());
    }
  }

  /** A request, which can reach the node at any time. */
  record Post(String body, HttpHeaders headers, Supplier<Reply> delivery) {
    Reply deliver() {
      return delivery.get();
    }
  }

  private final Queue<Fault> faults = new ConcurrentLinkedQueue<>();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Set<InetSocketAddress> callers = ConcurrentHashMap.newKeySet();
  private final String node;
  private HttpServer server;
  private volatile Fault otherwise = Post::deliver;
  private volatile long aheadMillis;

  FaultyProxy(String node) throws IOException {
    this.node = node;
    server = listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }

  /** Closes every connection, and goes on at the same address. */
  void restart() throws IOException {
    InetSocketAddress address = server.getAddress();
    server.stop(0);
    server = listen(address);
  }

  private HttpServer listen(InetSocketAddress address) throws IOException {
    HttpServer started = HttpServer.create(address, 0);
    started.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    started.createContext("/", this::serve);
    started.start();
    return started;
  }

  String address() {
    return "127.0.0.1:" + server.getAddress().getPort();
  }

  int connectionsSoFar() {
    return callers.size();
  }

  void next(Fault fault) {
    faults.add(fault);
  }

  /** For the requests that {@link #next} has nothing for. */
  void always(Fault fault) {
    otherwise = fault;
  }

  /** Makes it seem that the node's clock is ahead of the caller's. */
  void setNodeAhead(long millis) {
    aheadMillis = millis;
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      callers.add(exchange.getRemoteAddress());
      Reply reply = new Reply(200, "ok");
      if (exchange.getRequestMethod().equals("POST")) {
        byte[] sent = exchange.getRequestBody().readAllBytes();
        HttpRequest request = requestOf(exchange, sent);
        Fault fault = Objects.requireNonNullElse(faults.poll(), otherwise);
        reply =
            fault.strike(
                new Post(new String(sent, UTF_8), request.headers(), () -> deliver(request)));
      }
      if (reply != null) {
        byte[] body = reply.body().getBytes(UTF_8);
        reply.headers().forEach(exchange.getResponseHeaders()::add);
        exchange.sendResponseHeaders(reply.status(), body.length);
        exchange.getResponseBody().write(body);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private HttpRequest requestOf(HttpExchange exchange, byte[] body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(node + exchange.getRequestURI()))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    exchange
        .getRequestHeaders()
        .forEach((name, values) -> {
          if (name.equalsIgnoreCase(TIME)) {
            request.header(name, shift(values.getFirst(), -aheadMillis));
          } else if (name.startsWith("Tidewater-")) {
            request.header(name, values.getFirst());
          }
        });
    return request.build();
  }

  private Reply deliver(HttpRequest request) {
    try {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      Map<String, String> headers = new TreeMap<>();
      response
          .headers()
          .firstValue(TIME)
          .ifPresent(time -> headers.put(TIME, shift(time, aheadMillis)));
      response.headers().firstValue(WAITED).ifPresent(millis -> headers.put(WAITED, millis));
      return new Reply(response.statusCode(), response.body(), headers);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String shift(String time, long millis) {
    return Long.toString(Long.parseLong(time) + millis);
  }

  @Override
  public void close() {
    server.stop(0);
    http.shutdownNow();
  }
}
