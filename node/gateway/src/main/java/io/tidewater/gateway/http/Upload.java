package io.tidewater.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A request's body on its way from the connection's event loop to a thread that may block. While
 * that thread lags, the connection stops reading. Thread-safe.
 */
final class Upload extends InputStream {
  private static final int HELD_BYTES_MAX = 256 << 10;

  private final ArrayDeque<ByteBuffer> pieces = new ArrayDeque<>();
  private int heldBytes;
  private boolean ended;
  private @Nullable Runnable whenRoom;

  /** If not, {@code askAgain} runs later, on the reader's thread. */
  synchronized boolean hasRoom(Runnable askAgain) {
    whenRoom = heldBytes < HELD_BYTES_MAX ? null : askAgain;
    return whenRoom == null;
  }

  synchronized void add(ByteBuf bytes) {
    pieces.add(ByteBuffer.wrap(ByteBufUtil.getBytes(bytes)));
    heldBytes += bytes.readableBytes();
    notifyAll();
  }

  /** Nothing more will come. The reader must know from the bytes whether they are whole. */
  synchronized void end() {
    ended = true;
    notifyAll();
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public synchronized int read(byte[] into, int offset, int countMax) throws IOException {
    try {
      while (pieces.isEmpty() && !ended) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    ByteBuffer piece = pieces.peek();
    if (piece == null) {
      return -1;
    }
    int count = Math.min(countMax, piece.remaining());
    piece.get(into, offset, count);
    if (!piece.hasRemaining()) {
      pieces.remove();
    }
    heldBytes -= count;
    if (whenRoom != null && heldBytes <= HELD_BYTES_MAX / 2) {
      whenRoom.run();
      whenRoom = null;
    }
    return count;
  }
}
