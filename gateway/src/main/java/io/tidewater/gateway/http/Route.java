package io.tidewater.gateway.http;

import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.CompletableFuture;

/** What the server does with one request, as decided from its head. */
public interface Route {
  /**
   * Whether the request adds jobs. Such bodies have their own memory, so that nothing else waits
   * behind them, and several that are pipelined may run at once.
   */
  boolean enqueues();

  /** Must not block. It may throw what {@link #explain} understands. */
  CompletableFuture<Response> answer(Request request);

  Response explain(Throwable failure);

  /** Picks routes. */
  interface Picker {
    /** Throws {@link HttpError} to refuse a request without keeping its body. */
    Route pick(HttpRequest head);
  }
}
