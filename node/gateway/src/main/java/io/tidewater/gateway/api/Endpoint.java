package io.tidewater.gateway.api;

import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.PercentCoding;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.http.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One method on one path.
 *
 * @param path as in the OpenAPI file, with a name such as <code>{id}</code> for a whole segment
 * @param parameters the query parameters that it takes
 */
public record Endpoint(String method, String path, Set<String> parameters, Handler handler) {
  private static final Set<String> PATHS_OF_A_JOB =
      Set.of("/v1/jobs", "/v1/leases", "/v1/leases/end", "/v1/outcomes", "/v1/batches/{batch}");

  /** Must not block. */
  public interface Handler {
    CompletableFuture<Response> answer(Call call);
  }

  public Endpoint(String method, String path, Handler handler) {
    this(method, path, Set.of(), handler);
  }

  /** Every endpoint under {@code /v1}. */
  public static List<Endpoint> all(Executor heavyWork) {
    BackupApi backups = new BackupApi();
    NamedPolls polls = new NamedPolls();
    return List.of(
        new Endpoint("POST", "/v1/jobs", call -> JobsApi.enqueue(call, heavyWork)),
        new Endpoint("POST", "/v1/leases", polls::lease),
        new Endpoint("POST", "/v1/leases/end", polls::end),
        new Endpoint("POST", "/v1/outcomes", OutcomesApi::report),
        new Endpoint(
            "GET", "/v1/jobs/{id}", Set.of("queue", "order_key", "key", "wait_ms"), JobsApi::get),
        new Endpoint(
            "DELETE", "/v1/jobs/{id}", Set.of("queue", "order_key", "key"), JobsApi::cancel),
        new Endpoint("GET", "/v1/batches/{batch}", BatchesApi::get),
        new Endpoint("PUT", "/v1/batches/{batch}", BatchesApi::close),
        new Endpoint("GET", "/v1/policies", PoliciesApi::list),
        new Endpoint("GET", "/v1/policies/{queue}/{type}", PoliciesApi::get),
        new Endpoint("PUT", "/v1/policies/{queue}/{type}", PoliciesApi::merge),
        new Endpoint("DELETE", "/v1/policies/{queue}/{type}", PoliciesApi::delete),
        new Endpoint("GET", "/v1/tenants", Set.of("queue", "type", "by", "limit"), TenantsApi::top),
        new Endpoint("GET", "/v1/tenants/{queue}/{tenant}", TenantsApi::get),
        new Endpoint("PUT", "/v1/tenants/{queue}/{tenant}", TenantsApi::merge),
        new Endpoint("DELETE", "/v1/tenants/{queue}/{tenant}", TenantsApi::delete),
        new Endpoint("GET", "/v1/tenant-limits", Set.of("queue"), TenantsApi::limited),
        new Endpoint("GET", "/v1/limits", DefinitionsApi::listLimits),
        new Endpoint("GET", "/v1/limits/{name}", DefinitionsApi::getLimit),
        new Endpoint("PUT", "/v1/limits/{name}", DefinitionsApi::putLimit),
        new Endpoint("DELETE", "/v1/limits/{name}", DefinitionsApi::deleteLimit),
        new Endpoint("GET", "/v1/schedules", DefinitionsApi::listSchedules),
        new Endpoint("GET", "/v1/schedules/{name}", DefinitionsApi::getSchedule),
        new Endpoint("PUT", "/v1/schedules/{name}", DefinitionsApi::putSchedule),
        new Endpoint("DELETE", "/v1/schedules/{name}", DefinitionsApi::deleteSchedule),
        new Endpoint(
            "GET",
            "/v1/dead",
            Set.of(
                "queue",
                "type",
                "tenant",
                "batch",
                "from_ms",
                "to_ms",
                "salvaged",
                "limit",
                "cursor"),
            ListsApi::dead),
        new Endpoint(
            "GET",
            "/v1/waiting",
            Set.of(
                "queue", "type", "tenant", "batch", "from_ms", "to_ms", "failed", "limit",
                "cursor"),
            ListsApi::waiting),
        new Endpoint("GET", "/v1/workers", Set.of("queue", "limit", "cursor"), ListsApi::workers),
        new Endpoint("POST", "/v1/dead/redrive", BulkApi.REDRIVE::run),
        new Endpoint("POST", "/v1/dead/delete", BulkApi.DELETE_DEAD::run),
        new Endpoint("POST", "/v1/purge", BulkApi.PURGE::run),
        new Endpoint("POST", "/v1/retry-now", BulkApi.RETRY_NOW::run),
        new Endpoint("GET", "/v1/backup", backups::backUp),
        new Endpoint("POST", "/v1/restore", Set.of("merge", "dry_run"), backups::restore),
        new Endpoint("DELETE", "/v1/restore", BackupApi::abandon),
        new Endpoint("GET", "/v1/history", Set.of("after_ms"), new StatsApi(heavyWork)::history),
        new Endpoint("GET", "/v1/stats", Set.of("types", "partial"), new StatsApi(heavyWork)::get));
  }

  public boolean isOperatorsChange() {
    return !method.equals("GET") && !PATHS_OF_A_JOB.contains(path);
  }

  public boolean isAboutSettings() {
    return path.startsWith("/v1/policies")
        || path.startsWith("/v1/limits")
        || path.startsWith("/v1/tenants/")
        || path.equals("/v1/tenant-limits")
        || path.startsWith("/v1/schedules");
  }

  public Route.Kind kind() {
    return switch (path) {
      case "/v1/jobs" -> Route.Kind.ENQUEUE;
      case "/v1/outcomes" -> Route.Kind.OUTCOMES;
      case "/v1/restore" -> method.equals("POST") ? Route.Kind.UPLOAD : Route.Kind.OTHER;
      case "/v1/leases" -> Route.Kind.POLL;
      case "/v1/waiting", "/v1/dead" -> Route.Kind.LISTING;
      default -> Route.Kind.OTHER;
    };
  }

  /**
   * Browsers resolve a segment of dots, however it is encoded, so {@code =} may stand before it.
   */
  private static String nameOf(String segment) {
    boolean dots = segment.equals("=.") || segment.equals("=..");
    return dots ? segment.substring(1) : PercentCoding.decode(segment, false);
  }

  /**
   * Replaces each {@code -} that the query gives a name for, and refuses unknown parameters. A
   * proxy may decode and tidy a path, but passes a query on as it is.
   */
  public List<String> namesOf(List<String> inPath, Map<String, String> query) {
    List<String> names = new ArrayList<>(inPath);
    query.forEach((parameter, value) -> {
      if (!parameters.contains(parameter)) {
        int place = placeOf(parameter);
        if (place < 0 || !inPath.get(place).equals("-")) {
          throw HttpError.invalid("unknown parameter " + parameter);
        }
        names.set(place, value);
      }
    });
    return names;
  }

  private int placeOf(String name) {
    return Stream.of(path.split("/", -1))
        .filter(part -> part.startsWith("{"))
        .toList()
        .indexOf("{" + name + "}");
  }

  /** The decoded names in a request's path, or null if it is not this endpoint's. */
  public @Nullable List<String> match(String requestPath) {
    int firstName = path.indexOf('{');
    if (firstName < 0) {
      return path.equals(requestPath) ? List.of() : null;
    }
    if (!requestPath.regionMatches(0, path, 0, firstName)) {
      return null;
    }
    String[] names = requestPath.substring(firstName).split("/", -1);
    return names.length == path.substring(firstName).split("/", -1).length
        ? Stream.of(names).map(Endpoint::nameOf).toList()
        : null;
  }
}
