package io.tidewater.acceptance;

import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Cargo;
import io.tidewater.model.history.Name;
import io.tidewater.model.history.Standing;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Makes the model's calls over bare HTTP, each with one try. */
final class HttpCalls implements RealDoor.Calls {
  static final JsonMapper JSON = new JsonMapper();

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final String url;

  HttpCalls(String url) {
    this.url = url;
  }

  @Override
  public Answer make(Call any) throws IOException, InterruptedException {
    return switch (any) {
      case Call.Enqueue call -> resultOf("jobs", formOf(call));
      case Call.Poll call -> poll(call);
      case Call.Report call -> resultOf("outcomes", formOf(call));
      case Call.LookUp(Name name, long waitMillis) ->
          lookedUp(send("GET", pathOf(name) + "&wait_ms=" + waitMillis, null));
      case Call.Cancel(Name name, String key) ->
          new Answer.Count(
              send("DELETE", pathOf(name) + (key == null ? "" : "&key=" + key), null).has("id")
                  ? 1
                  : 0);
      case Call.Bulk call -> bulk(call);
      case Call.Listing call -> list(call);
      case Call.SetPolicy call -> put("policies/" + call.queue() + "/" + call.type(), formOf(call));
      case Call.SetLimit(String name, int size) ->
          put("limits/" + name, object().put("concurrency", size));
      default -> throw new IllegalArgumentException("HTTP has no " + any);
    };
  }

  static ObjectNode object() {
    return JSON.createObjectNode();
  }

  static ObjectNode formOf(Call.Enqueue call) {
    return object()
        .put("id", call.name().id())
        .put("order_key", call.name().orderKey())
        .put("queue", call.name().queue())
        .put("type", call.type())
        .put("payload", call.payload())
        .put("delay_ms", call.delayMillis())
        .put("expires_in_ms", call.expiresInMillis())
        .put("if_running", call.runAgain() ? "run_again" : null)
        .put("tenant", call.standing().tenant())
        .put("priority", call.standing().priority())
        .set("headers", JSON.valueToTree(headersOf(call)));
  }

  /** SQS shows a job's headers, but not its ID. */
  static Map<String, String> headersOf(Call.Enqueue call) {
    Map<String, String> headers = new HashMap<>(Cargo.headersOf(call.payload()));
    headers.put("id", call.name().id());
    return headers;
  }

  static ObjectNode formOf(Call.Filter filter) {
    return object()
        .put("queue", filter.queue())
        .put("type", filter.type())
        .put("tenant", filter.tenant())
        .put("from_ms", filter.fromMillis() == 0 ? null : filter.fromMillis())
        .put("to_ms", filter.toMillis() == Long.MAX_VALUE ? null : filter.toMillis())
        .set("keys", JSON.valueToTree(filter.keys()));
  }

  static Answer lookedUp(JsonNode job) {
    return new Answer.Jobs(job.has("id") ? List.of(viewOf(job)) : List.of());
  }

  static ObjectNode formOf(Call.Report call) {
    ObjectNode form = object().put("lease", call.offer().token());
    return switch (call.action()) {
      case COMPLETE ->
          form.put("action", "complete").put("result", call.text().isEmpty() ? null : call.text());
      case FAIL ->
          form.put("action", "fail").put("error", call.text()).put("retry_in_ms", call.millis());
      case BURY -> form.put("action", "fail").put("error", call.text()).put("permanent", true);
      case EXTEND -> form.put("action", "extend").put("lease_ms", call.millis());
      case RELEASE -> form.put("action", "release").put("retry_in_ms", call.millis());
    };
  }

  private static ObjectNode formOf(Call.SetPolicy call) {
    List<Long> value = call.value();
    Long number = value == null || value.isEmpty() ? null : value.getFirst();
    return switch (call.field()) {
      case RETRY -> object().set("retry_ms", JSON.valueToTree(value));
      case LEASE -> object().put("lease_ms", number);
      case REMEMBER -> object().put("remember_ms", number);
      case EXPIRES -> object().put("expires_in_ms", number);
      case KEEP_DEAD -> object().put("keep_dead_ms", number);
      case KEEP_FINISHED -> object().put("keep_finished_ms", number);
      case PAUSED -> object().put("paused", number == null ? null : number > 0);
      case CONCURRENCY -> object().put("concurrency", number);
      case KEY_CONCURRENCY -> object().put("key_concurrency", number);
      case RATE -> object().put("rate_per_s", number);
      case LIMIT -> object().put("limit", number == null ? null : call.sharedLimit());
    };
  }

  private Answer resultOf(String items, JsonNode item) throws IOException, InterruptedException {
    JsonNode reply = send("POST", items, object().set(items, JSON.createArrayNode().add(item)));
    return switch (reply.at("/results/0/status").asString("")) {
      case "saved" -> new Answer.Saved();
      case "duplicate" -> new Answer.Duplicate(reply.at("/results/0/type").asString());
      case "invalid" -> new Answer.Invalid();
      case "ok" -> new Answer.Ok();
      case "stale" -> new Answer.Stale();
      default -> throw new IllegalStateException(item + " got " + reply);
    };
  }

  static ObjectNode formOf(Call.Poll call) {
    return object()
        .put("queue", call.queue())
        .put("max", call.max())
        .put("wait_ms", call.waitMillis())
        .put("lease_ms", call.leaseMillis())
        .put("worker", call.worker())
        .set(
            "types",
            call.type() == null ? JSON.nullNode() : JSON.createArrayNode().add(call.type()));
  }

  private Answer poll(Call.Poll call) throws IOException, InterruptedException {
    JsonNode jobs = send("POST", "leases", formOf(call)).required("jobs");
    return new Answer.Offers(jobs.valueStream().map(HttpCalls::offerOf).toList());
  }

  static Answer.Offer offerOf(JsonNode job) {
    return new Answer.Offer(
        nameOf(job),
        job.get("type").asString(),
        payloadOf(job),
        job.get("attempt").asInt(),
        job.has("key") ? job.get("key").asString() : null,
        job.get("lease_ms").asLong(),
        job.get("lease").asString(),
        standingOf(job),
        job.has("sequence") ? job.get("sequence").asLong() : null);
  }

  private static String payloadOf(JsonNode job) {
    return Cargo.checked(
        job.get("payload").asString(),
        job.path("headers")
            .propertyStream()
            .collect(Collectors.toMap(Map.Entry::getKey, header -> header.getValue().asString())));
  }

  private Answer bulk(Call.Bulk call) throws IOException, InterruptedException {
    String path =
        switch (call.sweep()) {
          case PURGE -> "purge";
          case RETRY_NOW -> "retry-now";
          case REDRIVE -> "dead/redrive";
          case DELETE_DEAD -> "dead/delete";
        };
    JsonNode reply = send("POST", path, formOf(call.filter()).put("dry_run", call.dryRun()));
    return new Answer.Count(
        reply
            .valueStream()
            .filter(JsonNode::isNumber)
            .findFirst()
            .orElseThrow(() -> new IllegalStateException(call + " got " + reply))
            .asLong());
  }

  private Answer list(Call.Listing call) throws IOException, InterruptedException {
    String path =
        formOf(call.filter())
            .propertyStream()
            .filter(field -> !field.getValue().isNull())
            .map(field -> "&" + field.getKey() + "=" + field.getValue().asString())
            .collect(Collectors.joining("", call.dead() ? "dead?limit=2" : "waiting?limit=2", ""));
    List<Answer.View> views = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = send("GET", path + cursor, null);
      page.required("jobs").forEach(job -> views.add(viewOf(job)));
      cursor = page.hasNonNull("cursor") ? "&cursor=" + page.get("cursor").asString() : null;
    }
    return new Answer.Jobs(views);
  }

  private Answer put(String path, JsonNode form) throws IOException, InterruptedException {
    JsonNode reply = send("PUT", path, form);
    if (reply.has("error")) {
      throw new IllegalStateException(form + " got " + reply);
    }
    return new Answer.Ok();
  }

  private JsonNode send(String method, String path, @Nullable JsonNode body)
      throws IOException, InterruptedException {
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(URI.create(url + "/v1/" + path))
                .method(
                    method,
                    HttpRequest.BodyPublishers.ofString(body == null ? "" : body.toString()))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() == 503) {
      throw new IOException(response.body());
    }
    return JSON.readTree(response.body());
  }

  private static String pathOf(Name name) {
    return "jobs/"
        + name.id()
        + "?queue="
        + name.queue()
        + (name.orderKey() == null ? "" : "&order_key=" + name.orderKey());
  }

  private static Name nameOf(JsonNode job) {
    return nameOf(job, "id");
  }

  /** A whole ID ends with the caller's own. */
  private static Name nameOf(JsonNode job, String field) {
    String id = job.get(field).asString();
    String key = job.has("order_key") ? job.get("order_key").asString() : null;
    return new Name(
        job.get("queue").asString(), key == null ? id : id.substring(id.lastIndexOf('~') + 1), key);
  }

  private static Answer.View viewOf(JsonNode job) {
    Answer.Shown state = Answer.Shown.valueOf(job.get("state").asString().toUpperCase(Locale.ROOT));
    String time =
        switch (state) {
          case WAITING, DELAYED, BLOCKED, DISPATCHED -> "next_attempt_at_ms";
          case LEASED -> "lease_ends_at_ms";
          case DEAD -> "died_at_ms";
          case COMPLETED, CANCELLED -> "finished_at_ms";
        };
    return new Answer.View(
        nameOf(job),
        job.get("type").asString(),
        job.has("finished_at_ms") ? job.path("result").asString("") : payloadOf(job),
        job.get("key").asString(),
        state,
        job.get("attempts").asInt(),
        job.path(time).asLong(0),
        // What a handler throws is kept with its stack trace.
        job.path("error").asString("").replaceFirst("(?s).*Error: (e\\d+).*", "$1"),
        standingOf(job),
        job.has("behind") ? nameOf(job, "behind") : null,
        job.has("worker") ? job.get("worker").asString() : null);
  }

  private static Standing standingOf(JsonNode job) {
    return new Standing(
        job.has("tenant") ? job.get("tenant").asString() : null, job.get("priority").asString());
  }
}
