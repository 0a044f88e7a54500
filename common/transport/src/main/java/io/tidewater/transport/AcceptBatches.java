package io.tidewater.transport;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Has a listening socket accept all that wait, in each round of its thread. Netty's epoll channel
 * otherwise takes one, whatever its limit is set to. A busy thread has a few hundred rounds a
 * second, so a crowd would wait in the listen queue until it gave up and dialled again.
 */
final class AcceptBatches extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int CONNECTIONS_MAX = 256;

  AcceptBatches() {
    super(CONNECTIONS_MAX);
  }

  @Override
  @SuppressWarnings("deprecation") // The interface names the old type; the value is the new one.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return 0;
      }

      @Override
      public boolean continueReading(UncheckedBooleanSupplier unused) {
        // Netty goes on only after a read that gave bytes, and as many as were asked for.
        lastBytesRead(1);
        return super.continueReading(UncheckedBooleanSupplier.TRUE_SUPPLIER);
      }
    };
  }
}
