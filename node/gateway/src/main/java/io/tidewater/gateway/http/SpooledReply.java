package io.tidewater.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpResponse;
import io.tidewater.transport.SpareTurn;
import io.tidewater.transport.Spool;
import io.tidewater.transport.SpoolFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A reply's body that waits for its reader in the temporary file, as memory is full of others. */
final class SpooledReply {
  private static final Logger LOG = LoggerFactory.getLogger(SpooledReply.class);
  private static final int PIECE_BYTES = 8 * SpoolFile.BLOCK_BYTES;

  private final Runnable giveBackRoom;
  private final Spool spool;
  private final int length;
  private int sent;

  private SpooledReply(HttpServer server, int length, Runnable giveBackRoom) {
    this.giveBackRoom = giveBackRoom;
    spool = new Spool(server.spoolFile);
    this.length = length;
  }

  /** A copy of the body, or null if there is no room for one. */
  static @Nullable SpooledReply of(HttpServer server, ByteBuf body) {
    int length = body.readableBytes();
    return server.traffic.takeFileRoom(length)
        ? copy(server, body, () -> server.traffic.spooledReplyBytes.addAndGet(-length))
        : null;
  }

  /** Likewise past the file's limit, for a caller that has no other turn. */
  static @Nullable SpooledReply inTurnOf(String caller, HttpServer server, ByteBuf body) {
    SpareTurn turns = server.traffic.spareReply;
    return turns.takeInFile(caller) ? copy(server, body, () -> turns.release(caller, false)) : null;
  }

  private static @Nullable SpooledReply copy(
      HttpServer server, ByteBuf body, Runnable giveBackRoom) {
    int length = body.readableBytes();
    SpooledReply reply = new SpooledReply(server, length, giveBackRoom);
    try {
      for (int at = 0; at < length; at += PIECE_BYTES) {
        int count = Math.min(PIECE_BYTES, length - at);
        reply.spool.append(ByteBufUtil.getBytes(body, body.readerIndex() + at, count), count);
      }
      return reply;
    } catch (IOException e) {
      LOG.warn("A reply is refused, as it cannot go to a temporary file: {}", e.toString());
      reply.free();
      return null;
    }
  }

  /** Nothing else may be written until the result is in. The caller flushes. */
  ChannelFuture send(Channel channel, HttpResponse head, Runnable onProgress) {
    ChannelPromise whole = channel.newPromise();
    whole.addListener(_ -> free());
    goOnAfter(channel.write(head), whole, onProgress);
    return whole;
  }

  /** Each piece is a task of its own, so that a fast reader holds up no other connection. */
  private void goOnAfter(ChannelFuture write, ChannelPromise whole, Runnable onProgress) {
    write.addListener(written -> {
      if (written.isSuccess()) {
        onProgress.run();
        whole.channel().eventLoop().execute(() -> sendPiece(whole, onProgress));
      } else {
        whole.tryFailure(written.cause());
      }
    });
  }

  private void sendPiece(ChannelPromise whole, Runnable onProgress) {
    byte[] piece = new byte[Math.min(PIECE_BYTES, length - sent)];
    try {
      spool.read(sent, piece, piece.length);
    } catch (IOException e) {
      LOG.warn("Could not read a reply back from its temporary file: {}", e.toString());
      whole.tryFailure(e);
      return;
    }
    sent += piece.length;
    ByteBuf bytes = Unpooled.wrappedBuffer(piece);
    if (sent < length) {
      goOnAfter(whole.channel().writeAndFlush(new DefaultHttpContent(bytes)), whole, onProgress);
    } else {
      var _ = whole.channel().writeAndFlush(new DefaultLastHttpContent(bytes), whole);
    }
  }

  private void free() {
    spool.close();
    giveBackRoom.run();
  }
}
