package io.tidewater.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.UnsupportedException;
import io.tidewater.protocol.wire.Varints;
import io.tidewater.transport.TransportException.Kind;
import java.util.ArrayList;
import java.util.List;

/** Turns a connection's bytes into batches of messages. */
final class Inbound extends ChannelInboundHandlerAdapter {
  private final Connection connection;
  private final Codec<Message> codec;
  private final Keepalive keepalive;
  private final Unfinished unfinished;
  private List<Message> batch = new ArrayList<>();
  private int batchBytes;

  Inbound(Connection connection, Codec<Message> codec, Keepalive keepalive, Unfinished unfinished) {
    this.unfinished = unfinished;
    this.connection = connection;
    this.codec = codec;
    this.keepalive = keepalive;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf in = (ByteBuf) message;
    keepalive.heard();
    try {
      if (unfinished.exists()) {
        unfinished.takeFrom(in, connection.frameBytesMax());
        if (readFrames(unfinished.bytes())) {
          unfinished.release();
        }
      }
      if (in.isReadable() && !readFrames(in)) {
        unfinished.begin(in);
      }
      deliver();
      if (unfinished.exists()) {
        keepalive.frameIncomplete();
        connection.incomplete(
            Frames.pendingBytes(unfinished.bytes()),
            unfinished.bytes().readableBytes(),
            Frames.pendingTag(unfinished.bytes()));
      }
    } catch (TransportException | RuntimeException e) {
      deliver();
      unfinished.release();
      connection.deny(TransportException.of(e));
    } finally {
      in.release();
    }
  }

  /** Returns false if the bytes end inside a frame that is still wanted. */
  private boolean readFrames(ByteBuf in) throws TransportException {
    while (in.isReadable() && !connection.hasEnded()) {
      ByteBuf body = Frames.next(in, connection.frameBytesMax());
      if (body == null) {
        return false;
      }
      read(body);
    }
    return true;
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    unfinished.release();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    connection.connected();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    connection.end(new TransportException(Kind.BROKEN, "the other side closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    connection.end(TransportException.of(cause));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof SslHandshakeCompletionEvent handshake && !handshake.isSuccess()) {
      connection.end(TransportException.of(handshake.cause()));
    }
    super.userEventTriggered(context, event);
  }

  private void read(ByteBuf body) throws TransportException {
    int bytes = Frames.HEADER_BYTES + body.readableBytes();
    byte kind = body.readByte();
    keepalive.frameComplete(kind != Frames.BEAT);
    if (Frames.holdsMessage(kind) && connection.isOpen()) {
      int start = body.readerIndex();
      try {
        batch.add(codec.read(body));
        batchBytes += bytes;
      } catch (UnsupportedException e) {
        decline(kind, body.readerIndex(start), e);
      }
    } else if (kind == Frames.HANDSHAKE) {
      deliver();
      connection.shake(Frames.HANDSHAKES.readPrefix(body));
    } else if (kind != Frames.BEAT) {
      throw new TransportException(Kind.MALFORMED, "a frame of kind " + kind + " is out of place");
    } else {
      connection.heardBeat();
    }
  }

  private void decline(byte kind, ByteBuf message, UnsupportedException cause)
      throws TransportException {
    String reason = String.valueOf(cause.getMessage());
    // A sender that does not read its refusals must not fill our memory with them.
    if (kind == Frames.REQUEST && connection.unsentBytes() < connection.frameBytesMax()) {
      long unusedTag = Varints.read(message);
      connection.send(new Refusal.Rejected(Varints.read(message), "unsupported", reason));
    } else if (kind != Frames.ADVISORY) {
      throw new TransportException(Kind.VERSION, reason);
    }
  }

  private void deliver() {
    if (!batch.isEmpty()) {
      List<Message> messages = batch;
      int bytes = batchBytes;
      batch = new ArrayList<>();
      batchBytes = 0;
      connection.deliver(messages, bytes);
    }
  }
}
