package io.tidewater.gateway.sqs;

import io.tidewater.gateway.http.Response;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The actions on a queue's tags. */
final class Tags {
  private Tags() {}

  static CompletableFuture<Response> add(SqsCall call) {
    return change(call, call.input().tags, List.of());
  }

  static CompletableFuture<Response> remove(SqsCall call) {
    return change(call, Map.of(), call.input().tagKeys);
  }

  static CompletableFuture<Response> list(SqsCall call) {
    return StoredSettings.ofExisting(call, call.queue())
        .thenApply(settings -> SqsReplies.ok(SqsReplies.strings("Tags", settings.tags())));
  }

  private static CompletableFuture<Response> change(
      SqsCall call, Map<String, String> added, List<String> removed) {
    return StoredSettings.update(call, call.queue(), settings -> settings.withTags(added, removed))
        .thenApply(_ -> SqsReplies.ok(SqsReplies.EMPTY));
  }
}
