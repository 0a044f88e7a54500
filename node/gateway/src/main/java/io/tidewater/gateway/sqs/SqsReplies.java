package io.tidewater.gateway.sqs;

import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.JsonObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/** The shapes of replies, for one entry and for a batch. */
final class SqsReplies {
  static final JsonObject EMPTY = _ -> {};

  /** What became of one entry of a request. */
  sealed interface Result {}

  record Done(JsonObject fields) implements Result {}

  record Failed(SqsError error) implements Result {}

  private SqsReplies() {}

  static Response of(int status, JsonObject body) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    String requestId = new UUID(random.nextLong(), random.nextLong()).toString();
    return new Response(
        status,
        "application/x-amz-json-1.0",
        Map.of("x-amzn-requestid", requestId),
        body::writeTo,
        null);
  }

  static Response ok(JsonObject body) {
    return of(200, body);
  }

  static Response single(Result result) {
    return switch (result) {
      case Done(var fields) -> ok(fields);
      case Failed(var error) -> error.toResponse();
    };
  }

  /** An SDK retries only a whole call, so one that another try may do better fails as a whole. */
  static Response batch(List<SqsInput> entries, List<Result> results) {
    if (results.stream().noneMatch(Done.class::isInstance)) {
      for (Result result : results) {
        if (result instanceof Failed(var error) && error.isUnavailable()) {
          return error.toResponse();
        }
      }
    }
    List<JsonObject> successful = new ArrayList<>();
    List<JsonObject> failed = new ArrayList<>();
    for (int i = 0; i < entries.size(); i++) {
      String id = entries.get(i).required("Id");
      JsonObject named = out -> out.writeStringProperty("Id", id);
      switch (results.get(i)) {
        case Done(var fields) -> successful.add(named.and(fields));
        case Failed(var error) -> failed.add(named.and(error.toBatchEntry()));
      }
    }
    return ok(
        JsonObject.listing("Successful", successful, Function.identity())
            .and(JsonObject.listing("Failed", failed, Function.identity())));
  }

  static JsonObject strings(String field, Map<String, String> values) {
    return out -> {
      if (!values.isEmpty()) {
        out.writeObjectPropertyStart(field);
        values.forEach(out::writeStringProperty);
        out.writeEndObject();
      }
    };
  }
}
