package io.tidewater.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Encodes what any thread has sent, on the I/O thread, and writes each batch at once. */
final class Outbound {
  /** Past this a batch goes on in another buffer, since growing one copies it. */
  private static final int BUFFER_BYTES_FULL = 256 << 10;

  private static final int BUFFER_BYTES_MIN = 256;

  private record Tracked(Message message, Runnable gone) implements Message {}

  private final Queue<Message> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong unsentBytes = new AtomicLong();
  private final Codec<Message> codec;

  private int expectedBytes = BUFFER_BYTES_MIN;

  Outbound(Codec<Message> codec) {
    this.codec = codec;
  }

  void add(Message message) {
    queue.add(message);
  }

  void add(Message message, Runnable gone) {
    queue.add(new Tracked(message, gone));
  }

  long unsentBytes() {
    return unsentBytes.get();
  }

  /** Returns whether there was anything to write. */
  boolean writeTo(Channel channel) {
    if (queue.isEmpty()) {
      return false;
    }
    // Behind a full socket a buffer may wait for long, so it should not be roomy.
    boolean backedUp = unsentBytes.get() > 0;
    do {
      writeBuffer(channel, backedUp ? BUFFER_BYTES_MIN : expectedBytes + expectedBytes / 4);
      if (!channel.isWritable()) {
        channel.flush();
      }
    } while (!queue.isEmpty());
    channel.flush();
    return true;
  }

  void discard() {
    List<Runnable> callbacks = new ArrayList<>();
    for (Message next = queue.poll(); next != null; next = queue.poll()) {
      if (next instanceof Tracked tracked) {
        callbacks.add(tracked.gone());
      }
    }
    callbacks.forEach(Runnable::run);
  }

  private void writeBuffer(Channel channel, int initialBytes) {
    ByteBuf out = channel.alloc().directBuffer(initialBytes);
    List<Runnable> callbacks = new ArrayList<>();
    try {
      Message next;
      while (out.writerIndex() < BUFFER_BYTES_FULL && (next = queue.poll()) != null) {
        if (next instanceof Tracked tracked) {
          callbacks.add(tracked.gone());
          next = tracked.message();
        }
        int start = Frames.begin(out, Frames.kindOf(next));
        codec.write(out, next);
        Frames.end(out, start);
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      out.release();
      callbacks.forEach(Runnable::run);
      throw e;
    }
    int bytes = out.readableBytes();
    expectedBytes = Math.max(bytes, expectedBytes - expectedBytes / 8);
    unsentBytes.addAndGet(bytes);
    channel
        .write(out)
        .addListener(written -> {
          unsentBytes.addAndGet(-bytes);
          callbacks.forEach(Runnable::run);
        });
  }
}
