package io.tidewater.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.transport.TransportException.Kind;
import java.util.ArrayList;
import java.util.List;

/** Turns a connection's bytes into batches of messages. */
final class Inbound extends ByteToMessageDecoder {
  private static final int KEPT_BYTES_MAX = 128 << 10;

  private final Connection connection;
  private final Codec<Message> codec;
  private final Pulse pulse;
  private List<Message> batch = new ArrayList<>();
  private int batchBytes;

  Inbound(Connection connection, Codec<Message> codec, Pulse pulse) {
    this.connection = connection;
    this.codec = codec;
    this.pulse = pulse;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    pulse.heard();
    try {
      while (in.isReadable() && !connection.hasEnded()) {
        ByteBuf body = Frames.next(in, connection.frameBytesMax());
        if (body == null) {
          pulse.frameIncomplete();
          break;
        }
        read(body);
      }
      deliver();
      connection.incomplete(Frames.pendingBytes(in), Frames.pendingTag(in));
    } catch (TransportException | RuntimeException e) {
      deliver();
      connection.deny(TransportException.of(e));
    }
    if (connection.hasEnded()) {
      in.skipBytes(in.readableBytes());
    }
  }

  /** The superclass would ask for another read, which would defeat a pause. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
    // A buffer that grew for one large frame must not stay with a client that now has to wait.
    ByteBuf kept = internalBuffer();
    if (kept.capacity() > KEPT_BYTES_MAX
        && kept.readableBytes() < kept.capacity() / 4
        && (!context.channel().config().isAutoRead()
            || Frames.pendingBytes(kept) < kept.capacity() / 4)) {
      kept.discardReadBytes().capacity(kept.readableBytes());
    }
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
    pulse.frameComplete(kind != Frames.BEAT);
    if (kind == Frames.MESSAGE && connection.isOpen()) {
      batch.add(codec.read(body));
      batchBytes += bytes;
    } else if (kind == Frames.HANDSHAKE) {
      deliver();
      connection.shake(Frames.HANDSHAKES.read(body));
    } else if (kind != Frames.BEAT) {
      throw new TransportException(Kind.MALFORMED, "a frame of kind " + kind + " is out of place");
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
