package io.tidewater.acceptance.controls;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The controls over HTTP, with each request going to the next node. */
final class HttpOperator implements Operator {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<String> urls;
  private int turn;

  HttpOperator(List<String> urls) {
    this.urls = urls;
  }

  @Override
  public long run(Order order) throws IOException, InterruptedException {
    ObjectNode body = JsonMapper.shared().createObjectNode();
    body.put("queue", order.queue()).put("dry_run", order.dryRun());
    body.put("type", order.type().isEmpty() ? null : order.type());
    body.put("rate_per_s", order.rate() > 0 ? (Integer) order.rate() : null);
    body.put("to_ms", order.untilMillis() > 0 ? (Long) order.untilMillis() : null);
    body.put("run_ms", order.stopAfterMillis() > 0 ? order.stopAfterMillis() : 2_000);
    if ((order.bulk() == Bulk.PURGE || order.bulk() == Bulk.DELETE_DEAD)
        && !order.dryRun()
        && !body.hasNonNull("to_ms")) {
      String refusal = send("POST", "/v1/" + order.bulk().path, body.toString()).body();
      body.set("to_ms", JsonMapper.shared().readTree(refusal).at("/error/to_ms"));
    }
    long count = 0;
    do {
      JsonNode reply = json("POST", "/v1/" + order.bulk().path, body.toString());
      count += reply.get(order.bulk().countField).asLong();
      body.set("cursor", reply.get("cursor"));
    } while (body.hasNonNull("cursor") && order.stopAfterMillis() == 0);
    return count;
  }

  @Override
  public boolean lookUp(String id, boolean cancel) throws IOException, InterruptedException {
    return send(cancel ? "DELETE" : "GET", "/v1/jobs/" + id, "").statusCode() == 200;
  }

  @Override
  public long listDead(String queue, String type, int limit)
      throws IOException, InterruptedException {
    Set<String> keys = new HashSet<>();
    String cursor = "";
    do {
      String query =
          "?queue=%s&type=%s&cursor=%s&limit=%d"
              .formatted(queue, type, cursor, Math.min(1_000, limit - keys.size()));
      JsonNode page = json("GET", "/v1/dead" + query, "");
      page.get("jobs").forEach(job -> keys.add(job.get("key").asString()));
      cursor = page.path("cursor").asString("");
    } while (!cursor.isEmpty() && keys.size() < limit);
    return keys.size();
  }

  @Override
  public void setPolicy(String queue, String type, String field, long value)
      throws IOException, InterruptedException {
    String text = field.equals("paused") ? Boolean.toString(value == 1) : Long.toString(value);
    json("PUT", "/v1/policies/" + queue + "/" + type, "{\"" + field + "\":" + text + "}");
  }

  /** {@code fields} are JSON, with single quotes, to go beside the queue's URL. */
  JsonNode sqs(String action, String queue, String fields)
      throws IOException, InterruptedException {
    String body = "{'QueueUrl':'http://localhost/000000000000/" + queue + "'" + fields + "}";
    return json("POST", "/", body.replace('\'', '"'), "X-Amz-Target", "AmazonSQS." + action);
  }

  JsonNode json(String method, String path, String body, String... header)
      throws IOException, InterruptedException {
    HttpResponse<String> reply = send(method, path, body, header);
    if (reply.statusCode() != 200) {
      throw new IOException(path + " gave " + reply.statusCode() + ": " + reply.body());
    }
    return JsonMapper.shared().readTree(reply.body());
  }

  HttpResponse<String> send(String method, String path, String body, String... header)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(urls.get(turn++ % urls.size()) + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (header.length > 0) {
      request.headers(header).header("Content-Type", "application/x-amz-json-1.0");
    }
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  @Override
  public String toString() {
    return "HTTP";
  }
}
