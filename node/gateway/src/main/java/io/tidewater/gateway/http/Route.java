package io.tidewater.gateway.http;

import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.CompletableFuture;

/** What the server does with one request, as decided from its head. */
public interface Route {
  /** Each kind has its own memory, so that none waits behind another. */
  enum Kind {
    /** Holds its memory until its reply is sent. Several that are pipelined may run at once. */
    ENQUEUE,
    /** Holds its memory until its reply is sent. */
    OUTCOMES,
    /** Has a body of any size, which its route reads from {@link Request#upload} as it arrives. */
    UPLOAD,
    /** May wait for long, so it gives its memory back as soon as it has been read. */
    OTHER
  }

  Kind kind();

  /** Must not block. It may throw what {@link #explain} understands. */
  CompletableFuture<Response> answer(Request request);

  Response explain(Throwable failure);

  /** Picks routes. */
  interface Picker {
    /** Throws {@link HttpError} to refuse a request without keeping its body. */
    Route pick(HttpRequest head);
  }
}
