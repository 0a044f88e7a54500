package io.tidewater.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.UnsupportedException;
import io.tidewater.protocol.wire.Varints;
import io.tidewater.transport.TransportException.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns a connection's bytes into batches of messages. */
final class Inbound extends ChannelInboundHandlerAdapter {
  private final Connection connection;
  private final Codec<Message> codec;
  private final Keepalive keepalive;
  private final Unfinished unfinished = new Unfinished();

  /** Made with its first message, so that the two lie together in memory. */
  private @Nullable List<Message> batch;

  private int batchBytes;

  Inbound(Connection connection, Codec<Message> codec, Keepalive keepalive) {
    this.connection = connection;
    this.codec = codec;
    this.keepalive = keepalive;
  }

  /** Reads a plain socket. Returns false if its channel must see to it, as at its end. */
  boolean readFrom(Socket socket) {
    if (!connection.isReading()) {
      return false;
    }
    try {
      for (int i = 0; i < ReadSizes.READS_PER_ROUND_MAX && connection.isReading(); i++) {
        boolean intoFrame = unfinished.isWorthItsOwnRead() && connection.fileForFrame() == null;
        int room = intoFrame ? unfinished.makeRoom() : connection.readBytesMax();
        // Messages are decoded, and what is left of a frame is copied, before the next read.
        ByteBuf in = Scratch.READS.get().clear();
        int bytes = receive(socket, intoFrame ? unfinished.bytes() : in, room);
        if (bytes > 0) {
          take(in);
        }
        if (bytes < room) {
          return bytes >= 0;
        }
      }
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      connection.end(TransportException.of(e));
    }
    return true;
  }

  private static int receive(Socket socket, ByteBuf into, int room) throws IOException {
    int from = into.writerIndex();
    int bytes =
        into.hasMemoryAddress()
            ? socket.recvAddress(into.memoryAddress(), from, from + room)
            : socket.recv(into.nioBuffer(from, room), 0, room);
    into.writerIndex(from + Math.max(bytes, 0));
    return bytes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf in = (ByteBuf) message;
    try {
      take(in);
    } finally {
      in.release();
    }
  }

  private void take(ByteBuf in) {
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
            unfinished.arrivedBytes(),
            Frames.pendingTag(unfinished.bytes()));
        spoolIfAsked();
      }
    } catch (IOException | RuntimeException e) {
      deliver();
      unfinished.release();
      connection.deny(TransportException.of(e));
    }
  }

  private void spoolIfAsked() {
    SpoolFile file = connection.fileForFrame();
    if (file != null) {
      try {
        unfinished.moveTo(file);
      } catch (IOException e) {
        connection.fileFailed(e);
      }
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
    keepalive.frameComplete();
    if (Frames.holdsMessage(kind) && connection.isOpen()) {
      int start = body.readerIndex();
      if (connection.onlyEnqueues()
          && !ProtocolVersions.isFromProducer(Varints.read(body.duplicate()))) {
        // A subscription is no request, but it too begins with the number that a refusal names.
        decline(Frames.REQUEST, body, ProtocolVersions.ONLY_ENQUEUES);
        return;
      }
      try {
        Message message = codec.read(body);
        if (Frames.wantsBeat(message)) {
          keepalive.oweBeat();
        }
        batch = batch == null ? new ArrayList<>(2) : batch;
        batch.add(message);
        batchBytes += bytes;
      } catch (UnsupportedException e) {
        decline(kind, body.readerIndex(start), String.valueOf(e.getMessage()));
      }
    } else if (kind == Frames.HANDSHAKE) {
      keepalive.oweBeat();
      deliver();
      connection.shake(Frames.HANDSHAKES.readPrefix(body));
    } else if (kind != Frames.BEAT) {
      throw new TransportException(Kind.MALFORMED, "a frame of kind " + kind + " is out of place");
    } else {
      connection.heardBeat();
    }
  }

  private void decline(byte kind, ByteBuf message, String reason) throws TransportException {
    keepalive.oweBeat();
    // A sender that does not read its refusals must not fill our memory with them.
    if (kind == Frames.REQUEST && connection.unsentBytes() < connection.frameBytesMax()) {
      long unusedTag = Varints.read(message);
      connection.send(new Refusal.Rejected(Varints.read(message), "unsupported", reason));
    } else if (kind != Frames.ADVISORY) {
      throw new TransportException(Kind.VERSION, reason);
    }
  }

  private void deliver() {
    if (batch != null) {
      List<Message> messages = batch;
      int bytes = batchBytes;
      batch = null;
      batchBytes = 0;
      connection.deliver(messages, bytes);
    }
  }
}
