package io.tidewater.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * Sizes one connection's read buffers by its traffic. Netty's own adaptive sizes cannot be given a
 * lower limit once reading has begun.
 */
final class ReadSizes extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int BYTES_MIN = 16 << 10;

  /** With Netty's one, a thread that keeps a {@link Pace} would take only a frame in two rounds. */
  private static final int READS_PER_ROUND_MAX = 16;

  private volatile int bytesMax = Scratch.BYTES;
  private @Nullable Unfinished unfinished;

  ReadSizes() {
    super(READS_PER_ROUND_MAX);
  }

  /** Only for a socket whose bytes are frames, and not TLS records. */
  void readInto(Unfinished frame) {
    unfinished = frame;
  }

  void limit(int bytes) {
    bytesMax = bytes;
  }

  @Override
  @SuppressWarnings("deprecation") // The interface names the old type; the value is the new one.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      private int size = BYTES_MIN;

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        Unfinished frame = unfinished;
        if (frame == null) {
          return super.allocate(allocator);
        }
        // Messages are decoded, and what is left of a frame is copied, before the next read.
        return frame.isWorthItsOwnRead()
            ? frame.lendRest()
            : Scratch.READS.get().slice(0, Math.min(bytesMax, Scratch.BYTES)).retain().clear();
      }

      @Override
      public int guess() {
        return Math.min(size, bytesMax);
      }

      @Override
      public void lastBytesRead(int bytes) {
        if (bytes == attemptedBytesRead()) {
          size = Math.min(4 * size, bytesMax);
        }
        super.lastBytesRead(bytes);
      }

      @Override
      public void readComplete() {
        if (totalBytesRead() < size / 4) {
          size = Math.max(size / 2, BYTES_MIN);
        }
      }
    };
  }
}
