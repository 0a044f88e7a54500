package io.tidewater.chaos.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.Copy;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;
import io.tidewater.protocol.LeaseToken;
import java.io.IOException;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tools.jackson.databind.JsonNode;

/** The SQS protocol, without an SDK, whose hidden retries would be missing from the history. */
record SqsPort(Web web) implements Port {
  @Override
  public Via via() {
    return Via.SQS;
  }

  @Override
  public Reply enqueue(Job job) throws IOException {
    Web.Response response =
        call(
            "SendMessage",
            job.queue(),
            Map.of(
                "MessageBody", new String(job.payload(), UTF_8),
                "MessageGroupId",
                    Objects.requireNonNullElse(job.rank().orderKey(), job.kind().type()),
                "MessageDeduplicationId", job.id().substring(job.queue().length() + 1),
                "DelaySeconds", job.delayMillis() / 1_000,
                "MessageAttributes",
                    Map.of(
                        Payloads.HEADER,
                        Map.of("DataType", "String", "StringValue", job.header()))));
    String error = errorOf(response);
    Answer answer =
        response.status() == 200
            ? Answer.ACCEPTED
            : response.status() >= 500
                ? Answer.UNKNOWN
                : error.endsWith("OverLimit") ? Answer.QUOTA : Answer.INVALID;
    return new Reply(job.id(), answer, error);
  }

  @Override
  public List<Lease> lease(String queue) throws IOException {
    return receive(queue).stream().map(message -> leaseOf(queue, message)).toList();
  }

  List<JsonNode> receive(String queue) throws IOException {
    return call(
            "ReceiveMessage",
            queue,
            Map.of(
                "MaxNumberOfMessages",
                10,
                "WaitTimeSeconds",
                1,
                "VisibilityTimeout",
                Kind.LEASE_MILLIS / 1_000,
                "MessageSystemAttributeNames",
                List.of("All"),
                "MessageAttributeNames",
                List.of("All")))
        .body()
        .path("Messages")
        .valueStream()
        .toList();
  }

  @Override
  public Status report(String queue, String token, Action action, long millis) throws IOException {
    Web.Response response =
        action == Action.COMPLETE
            ? call("DeleteMessage", queue, Map.of("ReceiptHandle", token))
            : call(
                "ChangeMessageVisibility",
                queue,
                Map.of("ReceiptHandle", token, "VisibilityTimeout", millis / 1_000));
    return response.status() == 200
        ? Status.OK
        : response.status() >= 500
            ? Status.UNKNOWN
            : errorOf(response).endsWith("MessageNotInflight") ? Status.STALE : Status.INVALID;
  }

  Web.Response call(String action, String queue, Map<String, Object> fields) throws IOException {
    Map<String, Object> body = new HashMap<>(fields);
    body.put("QueueUrl", "http://localhost/000000000000/" + queue);
    return web.call(
        "POST",
        "/",
        body,
        "X-Amz-Target",
        "AmazonSQS." + action,
        "Content-Type",
        "application/x-amz-json-1.0");
  }

  private static String errorOf(Web.Response response) {
    return response.body().path("__type").asString("");
  }

  private static Lease leaseOf(String queue, JsonNode message) {
    JsonNode system = message.path("Attributes");
    JsonNode own = message.path("MessageAttributes");
    String token = message.path("ReceiptHandle").asString();
    String body = message.path("Body").asString();
    String type = system.path("MessageGroupId").asString("");
    String id =
        system.has("MessageDeduplicationId")
            ? queue + ":" + system.path("MessageDeduplicationId").asString()
            : message.path("MessageId").asString();
    Copy job =
        Payloads.copy(
            id,
            LeaseToken.parse(token).key().toString(),
            queue,
            type,
            own.path(Payloads.HEADER).path("StringValue").asString(""),
            own.has("tidewater.encoding")
                ? Base64.getDecoder().decode(body)
                : body.getBytes(UTF_8));
    return new Lease(
        token,
        job,
        type,
        Integer.parseInt(system.path("ApproximateReceiveCount").asString()),
        Kind.LEASE_MILLIS,
        Rank.ofGroup(system.has("SequenceNumber") ? type : null),
        Long.parseLong(system.path("SequenceNumber").asString("0")));
  }
}
