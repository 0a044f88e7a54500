package io.tidewater.gateway.http;

import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.CompletableFuture;

/** What the server does with one request, as decided from its head. */
public interface Route {
  /**
   * Each kind has its own memory, so that none waits behind another. A request holds its share
   * until it is answered.
   */
  enum Kind {
    /** Several that are pipelined may run at once. */
    ENQUEUE,
    OUTCOMES,
    /** Has a body of any size, which its route reads from {@link Request#upload} as it arrives. */
    UPLOAD,
    /**
     * May wait for long, so it keeps only a little of its body, and gives its share back at once.
     */
    POLL,
    /** Gathers a page of jobs, for which it has room before it starts. Its body is not kept. */
    LISTING,
    /** Its reply is known from its head, and needs no token. Its body is not kept. */
    FIXED,
    OTHER
  }

  Kind kind();

  /** Whether the head showed a valid token. If the body does, see {@link Request#vouch}. */
  default boolean isAuthenticated() {
    return true;
  }

  /** Must not block. It may throw what {@link #explain} understands. */
  CompletableFuture<Response> answer(Request request);

  Response explain(Throwable failure);

  /** Picks routes. */
  interface Picker {
    /** Throws {@link HttpError} to refuse a request without keeping its body. */
    Route pick(HttpRequest head);

    default boolean needsTokens() {
      return false;
    }

    /** Whether this node can serve no job, so that callers should connect to another. */
    default boolean isCutOff() {
      return false;
    }

    /** Whether it is answered past the limit on connections, lest a full node pass for dead. */
    default boolean isProbe(HttpRequest head) {
      return false;
    }
  }
}
