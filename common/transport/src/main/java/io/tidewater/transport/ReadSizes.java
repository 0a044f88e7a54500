package io.tidewater.transport;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/**
 * Sizes the buffers of Netty's reads by a connection's traffic. Netty's own adaptive sizes cannot
 * be given a lower limit once reading has begun.
 */
final class ReadSizes extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int BYTES_MIN = 16 << 10;

  /** With Netty's one, a thread that keeps a {@link Pace} would take only a frame in two rounds. */
  static final int READS_PER_ROUND_MAX = 16;

  private final Connection connection;

  ReadSizes(Connection connection) {
    super(READS_PER_ROUND_MAX);
    this.connection = connection;
  }

  @Override
  @SuppressWarnings("deprecation") // The interface names the old type; the value is the new one.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      private int size = BYTES_MIN;

      @Override
      public int guess() {
        return Math.min(size, connection.readBytesMax());
      }

      @Override
      public void lastBytesRead(int bytes) {
        if (bytes == attemptedBytesRead()) {
          size = Math.min(4 * size, connection.readBytesMax());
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
