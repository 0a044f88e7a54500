package io.tidewater.chaos.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.Copy;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;
import io.tidewater.protocol.Priority;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** The HTTP API. */
record HttpPort(Web web) implements Port.ById {
  @Override
  public Via via() {
    return Via.HTTP;
  }

  @Override
  public Reply enqueue(Job job) throws IOException {
    Map<String, Object> item =
        new HashMap<>(
            Map.of(
                "id",
                job.id(),
                "queue",
                job.queue(),
                "type",
                job.kind().type(),
                "payload_base64",
                job.payload(),
                "delay_ms",
                job.delayMillis(),
                "headers",
                Map.of(Payloads.HEADER, job.header())));
    item.put("priority", job.rank().priority().name().toLowerCase(Locale.ROOT));
    Optional.ofNullable(job.rank().tenant()).ifPresent(tenant -> item.put("tenant", tenant));
    Optional.ofNullable(job.rank().orderKey()).ifPresent(key -> item.put("order_key", key));
    if (job.kind() == Kind.EXPIRING) {
      item.put("expires_in_ms", Kind.EXPIRY_MILLIS);
    } else if (job.kind() == Kind.EDITED) {
      item.put("if_running", "run_again");
    }
    Web.Response response = web.call("POST", "/v1/jobs", Map.of("jobs", List.of(item)));
    Answer answer =
        switch (statusOf(response)) {
          case "saved" -> Answer.SAVED;
          case "duplicate" -> Answer.DUPLICATE;
          case "quota_exhausted" -> Answer.QUOTA;
          case "unknown" -> Answer.UNKNOWN;
          default -> Answer.INVALID;
        };
    return new Reply(
        job.id(), answer, response.body().at("/error/message").asString(""), response.node());
  }

  @Override
  public List<Lease> lease(String queue) throws IOException {
    return lease(Map.of("queue", queue, "max", LEASES_MAX, "wait_ms", 300));
  }

  /** Asks for few, so that a worker's jobs come in several polls. */
  List<Lease> lease(String queue, String worker) throws IOException {
    return lease(Map.of("queue", queue, "worker", worker, "max", 2, "wait_ms", 300));
  }

  private List<Lease> lease(Map<String, Object> request) throws IOException {
    return web.call("POST", "/v1/leases", request)
        .body()
        .path("jobs")
        .valueStream()
        .map(job ->
            new Lease(
                job.path("lease").asString(),
                copy(job),
                job.path("type").asString(),
                job.path("attempt").asInt(),
                job.path("lease_ms").asLong(),
                new Rank(
                    job.path("order_key").asString(null),
                    job.path("tenant").asString(null),
                    priorityOf(job)),
                job.path("sequence").asLong(0)))
        .toList();
  }

  private static Priority priorityOf(JsonNode job) {
    return Priority.valueOf(job.path("priority").asString().toUpperCase(Locale.ROOT));
  }

  @Override
  public Status report(String queue, String token, Action action, long millis) throws IOException {
    Map<String, Object> outcome =
        switch (action) {
          case COMPLETE -> Map.of("lease", token, "action", "complete");
          case RELEASE ->
              millis == 0
                  ? Map.of("lease", token, "action", "release")
                  : Map.of("lease", token, "action", "release", "retry_in_ms", millis);
          case EXTEND -> Map.of("lease", token, "action", "extend", "lease_ms", millis);
          case FAIL, FAIL_PERMANENTLY ->
              Map.of(
                  "lease",
                  token,
                  "action",
                  "fail",
                  "error",
                  "planned",
                  "permanent",
                  action != Action.FAIL);
        };
    Web.Response response = web.call("POST", "/v1/outcomes", Map.of("outcomes", List.of(outcome)));
    return Status.valueOf(statusOf(response).toUpperCase(Locale.ROOT));
  }

  @Override
  public Optional<Found> lookUp(String id) throws IOException {
    return byId("GET", id);
  }

  @Override
  public Optional<Found> cancel(String id) throws IOException {
    return byId("DELETE", id);
  }

  private Optional<Found> byId(String method, String id) throws IOException {
    String path = "/v1/jobs/" + URLEncoder.encode(Twins.sent(id), UTF_8);
    String queue = Twins.queue(id);
    Web.Response response = web.call(method, queue == null ? path : path + "?queue=" + queue, null);
    JsonNode job = response.body();
    return switch (response.status()) {
      case 200 ->
          Optional.of(
              new Found(
                  copy(job),
                  job.path("state").asString("").equals("dead"),
                  job.path("attempts").asInt(0),
                  job.path("error").asString(""),
                  job.path("lease_ends_at_ms").asLong(0)));
      case 404 -> Optional.empty();
      default -> throw new IOException("status " + response.status());
    };
  }

  private static String statusOf(Web.Response response) {
    JsonNode status = response.body().at("/results/0/status");
    return status.isString() ? status.asString() : response.status() == 503 ? "unknown" : "invalid";
  }

  private static Copy copy(JsonNode job) {
    byte[] payload =
        job.has("payload_base64")
            ? Base64.getDecoder().decode(job.path("payload_base64").asString())
            : job.path("payload").asString("").getBytes(UTF_8);
    return Payloads.copy(
        job.path("id").asString(),
        job.path("key").asString(),
        job.path("queue").asString(),
        job.path("type").asString(),
        job.path("headers").path(Payloads.HEADER).asString(""),
        payload);
  }
}
