package io.tidewater.gateway.api;

import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Request;
import io.tidewater.gateway.http.Response;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Lets a worker end its poll's wait without hanging up, which could lose a reply on its way. */
final class NamedPolls {
  private static final String NAME = "tidewater-poll";

  private final Map<String, Request> open = new ConcurrentHashMap<>();

  CompletableFuture<Response> lease(Call call) {
    CompletableFuture<Response> reply = LeasesApi.lease(call);
    Request poll = call.request();
    String name = poll.header(NAME);
    if (name != null) {
      open.put(name, poll);
      var _ = reply.whenComplete((_, _) -> open.remove(name, poll));
    }
    return reply;
  }

  CompletableFuture<Response> end(Call call) {
    String name = call.request().header(NAME);
    if (name == null) {
      throw HttpError.invalid("the header " + NAME + " is required");
    }
    Request poll = open.get(name);
    if (poll != null) {
      poll.hurry();
    }
    return CompletableFuture.completedFuture(
        Response.json(out -> out.writeBooleanProperty("ended", poll != null)));
  }
}
