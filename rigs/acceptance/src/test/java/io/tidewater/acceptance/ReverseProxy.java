package io.tidewater.acceptance;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.Executors;

/** Serves a node under a path, and refuses large bodies with no JSON, as nginx can. */
final class ReverseProxy implements AutoCloseable {
  private static final String PREFIX = "/queue";

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final HttpServer server;
  private final String node;
  volatile int bodyBytesMax = 1 << 20;
  volatile boolean hasRefused;
  volatile boolean repeatsDeletes;

  volatile String droppedHeader = "";

  ReverseProxy(String node) throws IOException {
    this.node = node;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  String atRoot() {
    return serveUnder("");
  }

  String underAPath() {
    return serveUnder(PREFIX);
  }

  private String serveUnder(String path) {
    server.createContext(path + "/", exchange -> serve(exchange, path));
    return "http://127.0.0.1:" + server.getAddress().getPort() + path;
  }

  private void serve(HttpExchange exchange, String path) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      if (body.length > bodyBytesMax) {
        hasRefused = true;
        exchange.sendResponseHeaders(413, -1);
        return;
      }
      String target = exchange.getRequestURI().toString().substring(path.length());
      if (!path.isEmpty()) {
        target = tidied(target);
      }

      HttpRequest.Builder request =
          HttpRequest.newBuilder(URI.create(node + target))
              .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
      for (String name : exchange.getRequestHeaders().keySet()) {
        if (name.startsWith("Tidewater-") && !name.equalsIgnoreCase(droppedHeader)) {
          request.header(name, exchange.getRequestHeaders().getFirst(name));
        }
      }
      var reply = http.send(request.build(), BodyHandlers.ofByteArray());
      if (repeatsDeletes && exchange.getRequestMethod().equals("DELETE")) {
        reply = http.send(request.build(), BodyHandlers.ofByteArray());
      }
      exchange.sendResponseHeaders(reply.statusCode(), reply.body().length);
      exchange.getResponseBody().write(reply.body());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Where nginx strips a path, it passes on the rest decoded and normalised. */
  private static String tidied(String target) {
    URI uri = URI.create(target);
    String path = uri.getRawPath().replace("%2F", "/").replace("%3D", "=").replaceAll("/+", "/");
    return URI.create(path).normalize()
        + (uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery());
  }

  @Override
  public void close() {
    server.stop(0);
    http.shutdownNow();
  }
}
