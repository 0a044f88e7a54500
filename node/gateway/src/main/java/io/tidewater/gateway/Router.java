package io.tidewater.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.tidewater.gateway.api.Call;
import io.tidewater.gateway.api.Endpoint;
import io.tidewater.gateway.cluster.Audited;
import io.tidewater.gateway.cluster.Clusters;
import io.tidewater.gateway.cluster.Failures;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.OriginGuard;
import io.tidewater.gateway.http.PercentCoding;
import io.tidewater.gateway.http.Request;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.http.Route;
import io.tidewater.gateway.sqs.KnownQueues;
import io.tidewater.gateway.sqs.QueryProtocol;
import io.tidewater.gateway.sqs.SqsRoute;
import io.tidewater.protocol.access.Token;
import io.tidewater.protocol.access.Tokens;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides from a request's head who sent it and what answers it. */
final class Router implements Route.Picker {
  private static final String BEARER = "Bearer ";
  private static final Set<String> PROBES = Set.of("/healthz", "/readyz", "/metrics");

  private final Clusters clusters;
  private final OriginGuard guard;
  private final List<Endpoint> endpoints;
  private final Map<String, Response> pages;
  private final BooleanSupplier ready;
  private final KnownQueues knownQueues = new KnownQueues();

  private record PlainRoute(Route.Kind kind, Function<Request, CompletableFuture<Response>> handler)
      implements Route {
    @Override
    public CompletableFuture<Response> answer(Request request) {
      return handler.apply(request);
    }

    @Override
    public Response explain(Throwable failure) {
      return Failures.explain(failure).toResponse();
    }

    @Override
    public boolean isAuthenticated() {
      return kind != Route.Kind.FIXED;
    }
  }

  Router(Clusters clusters, OriginGuard guard, List<Endpoint> endpoints, BooleanSupplier ready)
      throws IOException {
    this.clusters = clusters;
    this.guard = guard;
    this.endpoints = endpoints;
    this.ready = ready;
    pages = Pages.load();
  }

  @Override
  public Route pick(HttpRequest head) {
    guard.check(head);
    Route sqs = SqsRoute.of(head, clusters, knownQueues);
    if (sqs != null) {
      return sqs;
    }
    String path = PercentCoding.pathOf(head.uri());
    String method = methodOf(head, path);
    List<String> allowed = new ArrayList<>();
    for (Endpoint endpoint : endpoints) {
      List<String> names = endpoint.match(path);
      if (names != null && endpoint.method().equals(method)) {
        return routeTo(endpoint, names, head);
      } else if (names != null) {
        allowed.add(endpoint.method());
      }
    }
    if (QueryProtocol.isUsedBy(method, path, head.uri())) {
      return fixed(QueryProtocol.REFUSAL);
    }
    Response page = pageAt(path);
    if (page != null && method.equals("GET")) {
      return fixed(page);
    }
    if (page == null && allowed.isEmpty()) {
      throw HttpError.notFound(
          "no such path; /openapi.yaml lists them, and names in them must be percent-encoded");
    }
    String methods = page != null ? "GET" : String.join(", ", allowed);
    return fixed(
        new HttpError(405, "method_not_allowed", "this path takes " + methods)
            .toResponse()
            .with("allow", methods));
  }

  /** A cancel may come as a POST, which no proxy repeats by itself. */
  private static String methodOf(HttpRequest head, String path) {
    if (head.method().equals(HttpMethod.POST)
        && path.startsWith("/v1/jobs/")
        && head.headers().contains("tidewater-method", "DELETE", false)) {
      return "DELETE";
    }
    return head.method().equals(HttpMethod.HEAD) ? "GET" : head.method().name();
  }

  @Override
  public boolean needsTokens() {
    return !clusters.tokens().isOpen();
  }

  @Override
  public boolean isCutOff() {
    return clusters.isCutOff();
  }

  @Override
  public boolean isProbe(HttpRequest head) {
    return PROBES.contains(head.uri());
  }

  private Route routeTo(Endpoint endpoint, List<String> inPath, HttpRequest head) {
    Token token = authenticate(head);
    Map<String, String> parameters = PercentCoding.parametersOf(head.uri());
    List<String> names = endpoint.namesOf(inPath, parameters);
    return new PlainRoute(
        endpoint.kind(),
        request -> {
          if (endpoint.isAboutSettings()) {
            clusters.refuseIfCutOff();
          }
          var call = new Call(request, clusters.of(token, request), names, parameters);
          return endpoint.isOperatorsChange()
              ? Audited.answer(
                  request.beginAudit(token, endpoint.method() + " " + head.uri()),
                  () -> endpoint.handler().answer(call))
              : endpoint.handler().answer(call);
        });
  }

  /** Null if this node needs no token. */
  private @Nullable Token authenticate(HttpRequest head) {
    Tokens tokens = clusters.tokens();
    if (tokens.isOpen()) {
      return null;
    }
    String header = head.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    Token token =
        header.regionMatches(true, 0, BEARER, 0, BEARER.length())
            ? tokens.bySecret(header.substring(BEARER.length()).strip())
            : null;
    if (token == null) {
      throw new HttpError(
          401, "unauthenticated", "the header Authorization must be Bearer and a token's secret");
    }
    return token;
  }

  private @Nullable Response pageAt(String path) {
    return switch (path) {
      case "/healthz" -> status("alive");
      case "/readyz" ->
          ready.getAsBoolean()
              ? status("ready")
              : new HttpError(503, "not_ready", "this node has not caught up, or is stopping")
                  .toResponse();
      default -> pages.get(path);
    };
  }

  private static Response status(String word) {
    return Response.json(out -> out.writeStringProperty("status", word));
  }

  private static Route fixed(Response response) {
    return new PlainRoute(Route.Kind.FIXED, _ -> completedFuture(response));
  }
}
