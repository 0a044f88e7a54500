package io.tidewater.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.tidewater.protocol.Text;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Writes one connection's replies, and counts those that its socket has not yet taken. */
final class ReplyWriter {
  private static final Logger LOG = LoggerFactory.getLogger(ReplyWriter.class);

  /** A reply up to this size is sent whatever the server already holds. */
  private static final int SMALL_BYTES_MAX = 64 << 10;

  /** Closing with unread input resets the connection, which can destroy the last reply. */
  private static final long LINGER_MILLIS = 2_000;

  private final HttpServer server;
  private final Channel channel;
  private final Runnable onWritten;
  private final Runnable onProgress;
  private int unwritten;
  private boolean midReply;

  ReplyWriter(HttpServer server, Channel channel, Runnable onProgress, Runnable onWritten) {
    this.onProgress = onProgress;
    this.server = server;
    this.channel = channel;
    this.onWritten = onWritten;
  }

  boolean isBackedUp() {
    return unwritten > 0;
  }

  /** Whether a reply is going out in pieces, so that the next must wait. */
  boolean isMidReply() {
    return midReply;
  }

  void sendContinue() {
    var _ =
        channel.writeAndFlush(
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
  }

  /** The caller flushes. */
  void send(Exchange exchange, Response response) {
    // A write to a caller that has just hung up would still succeed.
    boolean unwanted = response.ifUndelivered() != null && exchange.request.isAbandoned();
    boolean wanted = channel.isActive() && !unwanted;
    if (wanted && response.body() instanceof Response.LongBody) {
      sendLong(exchange, response);
      return;
    }
    ByteBuf body = wanted ? render(response) : null;
    if (body == null) {
      exchange.keepOnly(0);
      undo(response);
      exchange.conclude();
      var _ = channel.close();
      return;
    }
    int bytes = body.readableBytes();
    HttpRequest head = exchange.request.head();
    boolean repeatable = response.ifUndelivered() != null || head.method().equals(HttpMethod.GET);
    boolean isLarge = bytes > SMALL_BYTES_MAX;
    boolean hasSpareTurn = false;
    if (head.method().equals(HttpMethod.HEAD)) {
      body.clear();
    } else if (repeatable
        && isLarge
        && exchange.route != null
        && server.traffic.isFullOfReplies()) {
      SpooledReply spooled = SpooledReply.of(server, body.duplicate());
      String caller = exchange.request.callerKey();
      hasSpareTurn = spooled == null && server.traffic.spareReply.take(caller);
      if (!hasSpareTurn) {
        spooled = spooled != null ? spooled : SpooledReply.inTurnOf(caller, server, body);
        body.release();
        sendFromFile(exchange, exchange.route, response, spooled, bytes);
        return;
      }
    }
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()), body);
    message.headers().addInt(HttpHeaderNames.CONTENT_LENGTH, bytes);
    describe(exchange, response, message.headers());
    // A reply that can be refused has its bound above. The others keep their senders waiting.
    exchange.keepOnly(repeatable ? 0 : bytes);
    server.traffic.unsentBytes.addAndGet(bytes);
    ChannelFuture write = channel.write(message);
    write.addListener(_ -> server.traffic.unsentBytes.addAndGet(-bytes));
    if (isLarge) {
      holdUntil(write, exchange.request.callerKey(), hasSpareTurn);
    }
    concludeAfter(write, exchange, response.ifUndelivered(), bytes);
  }

  private void holdUntil(ChannelFuture write, String caller, boolean hasSpareTurn) {
    if (!hasSpareTurn) {
      server.traffic.spareReply.noteHold(caller);
    }
    write.addListener(_ -> server.traffic.spareReply.release(caller, hasSpareTurn));
  }

  private void sendFromFile(
      Exchange exchange,
      Route route,
      Response response,
      @Nullable SpooledReply spooled,
      int bytes) {
    if (spooled == null) {
      undo(response);
      String why = "too many replies are waiting for slow readers; ask again";
      send(exchange, route.explain(new HttpError(503, "busy", why)));
      return;
    }
    var start =
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()));
    start.headers().addInt(HttpHeaderNames.CONTENT_LENGTH, bytes);
    describe(exchange, response, start.headers());
    exchange.keepOnly(0);
    midReply = true;
    concludeAfter(
        spooled.send(channel, start, onProgress).addListener(_ -> midReply = false),
        exchange,
        response.ifUndelivered(),
        bytes);
  }

  /** Only the bytes wait for the reader, as nothing counts what they were made from. */
  private void concludeAfter(
      ChannelFuture write, Exchange exchange, @Nullable Runnable undo, int bytes) {
    exchange.dropResponse();
    unwritten++;
    write.addListener(written -> {
      unwritten--;
      exchange.keepOnly(0);
      if (!written.isSuccess()) {
        // A caller that hangs up is no news.
        LOG.atLevel(written.cause() instanceof IOException ? Level.DEBUG : Level.ERROR)
            .setCause(written.cause())
            .log("Could not send an HTTP reply of {} bytes", bytes);
        if (undo != null) {
          undo.run();
        }
        var _ = channel.close();
      } else if (!exchange.keepsAlive()) {
        closeGently();
      }
      exchange.conclude();
      onWritten.run();
    });
  }

  private void describe(Exchange exchange, Response response, HttpHeaders headers) {
    headers.add(HttpHeaderNames.CONTENT_TYPE, response.contentType());
    headers.add(HttpHeaderNames.DATE, HttpDate.of(server.clock.getAsLong()));
    headers.add("x-content-type-options", "nosniff");
    response.headers().forEach(headers::add);
    if (!exchange.keepsAlive() || !exchange.request.head().protocolVersion().isKeepAliveDefault()) {
      headers.add(
          HttpHeaderNames.CONNECTION,
          exchange.keepsAlive() ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
    }
    server.traffic.countReply(response.status());
  }

  /** It is the connection's last reply, so that nothing has to wait behind it. */
  private void sendLong(Exchange exchange, Response response) {
    HttpRequest head = exchange.request.head();
    if (head.method().equals(HttpMethod.HEAD)) {
      undo(response);
      send(exchange, Response.of(response.contentType(), new byte[0]));
      return;
    }
    if (!head.protocolVersion().isKeepAliveDefault()) {
      undo(response);
      String why = "this needs HTTP/1.1, as in HTTP/1.0 a reply that is cut short would look whole";
      send(exchange, new HttpError(505, "old_http", why).toResponse());
      return;
    }
    exchange.makeLast();
    exchange.keepOnly(0);
    var start =
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()));
    HttpUtil.setTransferEncodingChunked(start, true);
    describe(exchange, response, start.headers());
    var _ = channel.write(start);
    Thread.ofVirtual()
        .name("tidewater-download")
        .start(() -> {
          try {
            Download download = new Download(this::sendPiece);
            response.body().writeTo(download);
            download.finish();
            channel.eventLoop().execute(this::closeGently);
          } catch (IOException | RuntimeException | OutOfMemoryError e) {
            LOG.warn("The reply to {} ends early: {}", Text.printable(head.uri()), e.toString());
            var _ = channel.close();
          }
        });
  }

  /** For any thread. */
  private CompletableFuture<?> sendPiece(HttpObject piece) {
    CompletableFuture<Boolean> sent = new CompletableFuture<>();
    channel
        .eventLoop()
        .execute(() -> {
          unwritten++;
          channel
              .writeAndFlush(piece)
              .addListener(written -> {
                unwritten--;
                onWritten.run();
                if (written.isSuccess()) {
                  sent.complete(true);
                } else {
                  sent.completeExceptionally(written.cause());
                }
              });
          onWritten.run();
        });
    return sent;
  }

  /** Null if it cannot be. The caller then sees a lost connection, and so an unknown result. */
  private @Nullable ByteBuf render(Response response) {
    try {
      return PieceStream.render(response.body(), channel.alloc());
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      LOG.error("Could not write an HTTP reply", e);
      return null;
    }
  }

  private void closeGently() {
    var _ = ((SocketChannel) channel).shutdownOutput();
    var _ =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  var _ = channel.close();
                },
                LINGER_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  private static void undo(Response response) {
    if (response.ifUndelivered() != null) {
      response.ifUndelivered().run();
    }
  }
}
