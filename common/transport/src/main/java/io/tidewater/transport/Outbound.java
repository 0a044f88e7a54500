package io.tidewater.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Codec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * Encodes what any thread has sent, on the I/O thread, and writes each batch at once. Most
 * connections are idle between writes, so each object that a write touches is a cache miss. That is
 * why the queue is a single field, and why a write that the socket takes whole goes around Netty's
 * pipeline.
 */
final class Outbound {
  /** Past this a batch goes on in another write. */
  private static final int BATCH_BYTES_FULL = 2 * Scratch.BYTES;

  /**
   * What must wait is kept in such pieces. They fit the gaps in the pool of buffers, and as they
   * leave they tell a slow reader from a stuck one.
   */
  private static final int PIECE_BYTES = 64 << 10;

  @SuppressWarnings("NullAway") // The field holds null while nothing waits.
  private static final AtomicReferenceFieldUpdater<Outbound, @Nullable Queued> NEWEST =
      AtomicReferenceFieldUpdater.newUpdater(Outbound.class, Queued.class, "newest");

  private static final class Queued {
    final Message message;
    final @Nullable Runnable gone;
    @Nullable Queued next;

    Queued(Message message, @Nullable Runnable gone) {
      this.message = message;
      this.gone = gone;
    }
  }

  private final Codec<Message> codec;
  private final Keepalive keepalive;

  /** A stack that any thread pushes on. The I/O thread turns it over into {@link #oldest}. */
  private volatile @Nullable Queued newest;

  private @Nullable Queued oldest;
  private @Nullable Socket socket;

  /** Only the I/O thread changes it. */
  private volatile long unsentBytes;

  Outbound(Codec<Message> codec, Keepalive keepalive) {
    this.keepalive = keepalive;
    this.codec = codec;
  }

  /** Only for a socket that carries frames as they are, without TLS. */
  void writeStraightTo(Socket plain) {
    socket = plain;
  }

  void add(Message message, @Nullable Runnable gone) {
    Queued queued = new Queued(message, gone);
    do {
      queued.next = newest;
    } while (!NEWEST.compareAndSet(this, queued.next, queued));
  }

  long unsentBytes() {
    return unsentBytes;
  }

  void writeTo(Channel channel) throws IOException {
    oldest = takeAll();
    if (oldest == null) {
      return;
    }
    try {
      while (oldest != null) {
        writeBatch(channel);
      }
    } finally {
      runCallbacks(oldest, null);
      oldest = null;
      Scratch.WRITES.shrink();
    }
  }

  /** Writes whole frames behind all that was written before, and releases the buffer. */
  void writeFrames(Channel channel, ByteBuf frames, List<Runnable> callbacks) {
    int bytes = frames.readableBytes();
    countUnsent(bytes);
    channel
        .writeAndFlush(frames)
        .addListener(written -> {
          countUnsent(-bytes);
          callbacks.forEach(Runnable::run);
        });
  }

  /** Safe on any thread. */
  void discard() {
    runCallbacks(takeAll(), null);
  }

  private void writeBatch(Channel channel) throws IOException {
    ByteBuf out = Scratch.WRITES.get().clear();
    Queued first = oldest;
    Queued rest = first;
    for (; rest != null && out.writerIndex() < BATCH_BYTES_FULL; rest = rest.next) {
      int start = Frames.begin(out, Frames.kindOf(rest.message));
      codec.write(out, rest.message);
      Frames.end(out, start);
      keepalive.wrote(Frames.wantsBeat(rest.message));
    }
    if (socket != null && unsentBytes == 0 && socket.isOpen()) {
      out.skipBytes(
          out.hasMemoryAddress()
              ? socket.sendAddress(out.memoryAddress(), 0, out.writerIndex())
              : socket.send(out.nioBuffer(), 0, out.writerIndex()));
    }
    oldest = rest;
    if (out.isReadable()) {
      writeRest(channel, out, callbacksOf(first, rest));
    } else {
      runCallbacks(first, rest);
    }
  }

  private void writeRest(Channel channel, ByteBuf scratch, List<Runnable> callbacks) {
    while (scratch.readableBytes() > PIECE_BYTES) {
      ByteBuf piece = scratch.readBytes(PIECE_BYTES);
      countUnsent(PIECE_BYTES);
      channel.write(piece).addListener(written -> countUnsent(-PIECE_BYTES));
    }
    writeFrames(channel, scratch.readBytes(scratch.readableBytes()), callbacks);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  private void countUnsent(int bytes) {
    unsentBytes += bytes;
  }

  private @Nullable Queued takeAll() {
    Queued reversed = null;
    for (Queued each = NEWEST.getAndSet(this, null); each != null; ) {
      Queued older = each.next;
      each.next = reversed;
      reversed = each;
      each = older;
    }
    return reversed;
  }

  private static void runCallbacks(@Nullable Queued first, @Nullable Queued end) {
    callbacksOf(first, end).forEach(Runnable::run);
  }

  @SuppressWarnings("ReferenceEquality")
  private static List<Runnable> callbacksOf(@Nullable Queued first, @Nullable Queued end) {
    List<Runnable> callbacks = new ArrayList<>();
    for (Queued each = first; each != null && each != end; each = each.next) {
      if (each.gone != null) {
        callbacks.add(each.gone);
      }
    }
    return callbacks;
  }
}
