package io.tidewater.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.atlassian.oai.validator.OpenApiInteractionValidator;
import com.atlassian.oai.validator.model.Request;
import com.atlassian.oai.validator.model.SimpleRequest;
import com.atlassian.oai.validator.model.SimpleResponse;
import io.tidewater.cli.LocalCluster;
import io.tidewater.gateway.Gateway;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Calls the nodes in turn, and holds every reply, and every request that succeeds, to the OpenAPI
 * file.
 */
final class Api {
  static final String SPECIFICATION = specification();

  private static final OpenApiInteractionValidator VALIDATOR =
      OpenApiInteractionValidator.createForInlineApiSpecification(SPECIFICATION).build();
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(tools.jackson.core.json.JsonReadFeature.ALLOW_SINGLE_QUOTES)
          .build();

  record Reply(int status, String text) {
    JsonNode json() {
      return JSON.readTree(text);
    }

    JsonNode ok() {
      assertThat(status).as(text).isEqualTo(200);
      return json();
    }

    String error(int expectedStatus) {
      assertThat(status).as(text).isEqualTo(expectedStatus);
      return json().at("/error/message").asString();
    }

    List<String> statuses() {
      return json().get("results").findValuesAsString("status");
    }
  }

  private final HttpClient http;
  private final List<String> urls;
  private final List<String> headers;
  private int turn;

  Api(LocalCluster cluster) {
    this(
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build(),
        cluster.nodes().stream().map(LocalCluster.Node::http).toList(),
        List.of());
  }

  Api(HttpClient http, List<String> urls, List<String> headers) {
    this.http = http;
    this.urls = urls;
    this.headers = headers;
  }

  static TrustManager[] trustIn(Path authority) throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    try (InputStream pem = Files.newInputStream(authority)) {
      authorities.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    TrustManagerFactory factory =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(authorities);
    return factory.getTrustManagers();
  }

  Api with(String... namesAndValues) {
    return new Api(http, urls, List.of(namesAndValues));
  }

  Reply get(String path) {
    return send("GET", path, "");
  }

  Reply post(String path, String template, Object... values) {
    return call("POST", path, template, values);
  }

  /** A bulk removal, which is sent again with the bound that its refusal gives. */
  Reply remove(String path, String template, Object... values) {
    JsonNode error = post(path, template, values).json().get("error");
    assertThat(error.get("code").asString()).isEqualTo("bound_required");
    return post(path, "{'to_ms':" + error.get("to_ms") + "," + template.substring(1), values);
  }

  /** The template is JSON with single quotes. Each {@code %s} takes a value, written as JSON. */
  Reply call(String method, String path, String template, Object... values) {
    return send(
        method,
        path,
        template
            .replace('\'', '"')
            .formatted(Stream.of(values).map(JSON::writeValueAsString).toArray()));
  }

  /** Text that compression cannot shrink. */
  static String noise(int length) {
    byte[] bytes = new byte[length];
    new Random(1).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes).substring(0, length);
  }

  static JsonNode json(String text) {
    return JSON.readTree(text);
  }

  /** Takes exactly this many jobs. */
  List<JsonNode> lease(String queue, int count) {
    List<JsonNode> jobs = new ArrayList<>();
    while (jobs.size() < count) {
      JsonNode more =
          post("/v1/leases", "{'queue':%s,'max':%s}", queue, count - jobs.size()).ok().get("jobs");
      assertThat(more).as("jobs after %d", jobs.size()).isNotEmpty();
      more.forEach(jobs::add);
    }
    return jobs;
  }

  void enqueue(String queue, String type, int count) {
    assertThat(
            post(
                    "/v1/jobs",
                    "{'jobs':%s}",
                    Collections.nCopies(count, Map.of("queue", queue, "type", type)))
                .statuses())
        .containsOnly("saved");
  }

  /** Reports one outcome, with more fields if they are given, and returns its status. */
  String report(JsonNode job, String action, String more) {
    return post(
            "/v1/outcomes",
            "{'outcomes':[{'lease':%s,'action':%s" + more + "}]}",
            job.get("lease"),
            action)
        .statuses()
        .getFirst();
  }

  /** Makes dead letters. */
  void bury(String queue, String type, int count) {
    enqueue(queue, type, count);
    var outcomes =
        lease(queue, count).stream()
            .map(job ->
                Map.of(
                    "lease",
                    job.get("lease"),
                    "action",
                    "fail",
                    "error",
                    "boom",
                    "permanent",
                    true))
            .toList();
    assertThat(post("/v1/outcomes", "{'outcomes':%s}", outcomes).statuses()).containsOnly("ok");
  }

  /** Repeats the assertions until they hold, for what the cluster promises only after a while. */
  static void eventually(Runnable assertions) throws InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        assertions.run();
        return;
      } catch (AssertionError e) {
        if (tries == 150) {
          throw e;
        }
        Thread.sleep(200);
      }
    }
  }

  Reply send(String method, String path, String body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(urls.get(turn++ % urls.size()) + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (!headers.isEmpty()) {
      request.headers(headers.toArray(String[]::new));
    }
    try {
      HttpResponse<String> response =
          http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      boolean described =
          path.matches("/v1/.*|/healthz|/readyz|/metrics") && response.statusCode() != 405;
      if (described) {
        validate(method, response.uri(), body, response);
      }
      return new Reply(response.statusCode(), response.body());
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void validate(String method, URI uri, String body, HttpResponse<String> response) {
    var reply =
        SimpleResponse.Builder.status(response.statusCode())
            .withContentType(response.headers().firstValue("content-type").orElseThrow())
            .withBody(response.body())
            .build();
    assertThat(
            VALIDATOR
                .validateResponse(uri.getRawPath(), Request.Method.valueOf(method), reply)
                .getMessages())
        .isEmpty();
    if (response.statusCode() == 200
        && !body.isEmpty()
        && !response.body().contains("\"invalid\"")) {
      var request =
          new SimpleRequest.Builder(method, uri.getRawPath())
              .withContentType("application/json")
              .withBody(body)
              .build();
      assertThat(VALIDATOR.validateRequest(request).getMessages()).isEmpty();
    }
  }

  private static String specification() {
    try (InputStream in = Gateway.class.getResourceAsStream("web/openapi.yaml")) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
