package io.tidewater.gateway.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.net.SocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One request on its way to a reply. Only its connection's event loop touches it. */
final class Exchange {
  /** Reading more JSON than this takes about a millisecond. */
  private static final int LIGHT_BYTES_MAX = 256 << 10;

  final Request request;
  final long declaredBytes;
  final boolean expectsContinue;
  final BodyBudget.Claim claim;

  /** Null if the request was refused on sight. */
  final @Nullable Route route;

  /** Null unless the route runs while its body arrives. */
  final @Nullable Upload upload;

  private boolean keepAlive;
  private boolean begun;
  private @Nullable Response response;

  Exchange(
      HttpServer server,
      Route.Picker routes,
      HttpRequest head,
      boolean secure,
      SocketAddress from) {
    request = new Request(head, secure, from);
    boolean sound = head.decoderResult().isSuccess();
    declaredBytes =
        sound
            ? HttpUtil.getContentLength(head, HttpUtil.isTransferEncodingChunked(head) ? -1L : 0L)
            : 0;
    expectsContinue = HttpUtil.is100ContinueExpected(head);
    keepAlive = HttpUtil.isKeepAlive(head);
    Route picked = null;
    if (sound) {
      try {
        picked = routes.pick(head);
      } catch (HttpError refusal) {
        response = refusal.toResponse();
      }
    }
    route = picked;
    claim = server.traffic.newClaim(kind());
    upload = kind() == Route.Kind.UPLOAD ? request.startUpload() : null;
    // Its route may answer before the body has ended.
    keepAlive &= upload == null;
  }

  /** A connection's last reply, for input that never became a request. */
  Exchange(HttpServer server, Response farewell) {
    request =
        new Request(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"), false, null);
    declaredBytes = 0;
    expectsContinue = false;
    claim = server.traffic.newClaim(Route.Kind.OTHER);
    route = null;
    upload = null;
    response = farewell;
  }

  /** Whether the connection may take another request after this one. */
  boolean keepsAlive() {
    return keepAlive;
  }

  void makeLast() {
    keepAlive = false;
  }

  /** Whether its head has been taken in. */
  boolean hasBegun() {
    return begun;
  }

  void begin() {
    begun = true;
  }

  /** Null until it is answered. */
  @Nullable Response response() {
    return response;
  }

  void answerWith(Response reply) {
    response = reply;
  }

  private Route.Kind kind() {
    return route == null ? Route.Kind.OTHER : route.kind();
  }

  /** Small enqueues may run together: they reach the client, and so the log, in order. */
  boolean mayOverlap() {
    return kind() == Route.Kind.ENQUEUE
        && !expectsContinue
        && declaredBytes >= 0
        && declaredBytes <= LIGHT_BYTES_MAX;
  }

  boolean declaresTooMuch() {
    return upload == null && declaredBytes > HttpLimits.BODY_BYTES_MAX;
  }

  /** If not, {@code askAgain} runs later, on any thread. */
  boolean hasRoom(Runnable askAgain) {
    return upload != null ? upload.hasRoom(askAgain) : claim.mayGrow(askAgain);
  }

  /** No more of its body will be read. */
  void endBody() {
    if (upload != null) {
      upload.end();
    }
  }

  /** Returns false if the body has grown too large. */
  boolean append(ByteBuf bytes) {
    if (route == null || !bytes.isReadable()) {
      return true;
    }
    if (upload != null) {
      upload.add(bytes);
      return true;
    }
    if (request.length() + bytes.readableBytes() > HttpLimits.BODY_BYTES_MAX) {
      return false;
    }
    claim.add(request.append(bytes, declaredBytes < 0 ? HttpLimits.BODY_BYTES_MAX : declaredBytes));
    return true;
  }

  /** The future never fails. */
  CompletableFuture<Response> run(Executor heavyWork) {
    if (route == null) {
      return completedFuture(requireNonNull(response));
    }
    Route chosen = route;
    CompletableFuture<Response> answer =
        request.length() > LIGHT_BYTES_MAX
            ? completedFuture(chosen).thenComposeAsync(this::answer, heavyWork)
            : answer(chosen);
    return answer.handle((reply, failure) -> failure == null ? reply : chosen.explain(failure));
  }

  private CompletableFuture<Response> answer(Route chosen) {
    try {
      return chosen.answer(request);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    } finally {
      request.dropBody();
      if (chosen.kind() == Route.Kind.OTHER) {
        claim.release();
      }
    }
  }
}
