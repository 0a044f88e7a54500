package io.tidewater.chaos.load;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** JSON over HTTP, to any one of some nodes. */
public final class Web {
  private static final JsonMapper JSON = new JsonMapper();
  private static final HttpClient CLIENT =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(1))
          .build();

  record Response(int node, int status, JsonNode body) {}

  private final Supplier<Map<Integer, String>> urls;

  Web(Supplier<Map<Integer, String>> urls) {
    this.urls = urls;
  }

  public static boolean isOk(String url) {
    try {
      return send(HttpRequest.newBuilder(URI.create(url)), 1).statusCode() == 200;
    } catch (IOException e) {
      return false;
    }
  }

  /** Asks the nodes in turn, since one may have been removed. */
  JsonNode fromAnyNode(String path) throws IOException {
    for (String url : urls.get().values()) {
      if (isOk(url + "/readyz")) {
        return JSON.readTree(send(HttpRequest.newBuilder(URI.create(url + path)), 20).body());
      }
    }
    throw new IOException("no node is ready");
  }

  Response call(String method, String path, @Nullable Object body, String... headers)
      throws IOException {
    var nodes = List.copyOf(urls.get().entrySet());
    var node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(node.getValue() + path))
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(body)));
    HttpResponse<byte[]> response =
        send(headers.length == 0 ? request : request.headers(headers), 20);
    return new Response(node.getKey(), response.statusCode(), JSON.readTree(response.body()));
  }

  private static HttpResponse<byte[]> send(HttpRequest.Builder request, int seconds)
      throws IOException {
    // A request's own timeout ends with the head, and a power cut can strike in the body.
    Future<HttpResponse<byte[]>> response =
        CLIENT.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    try {
      return response.get(seconds, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      response.cancel(true);
      throw new IOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
