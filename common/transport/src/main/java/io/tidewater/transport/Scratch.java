package io.tidewater.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * A buffer that an I/O thread uses for all its connections in turn, so it stays in the processor's
 * cache. Its contents last only until the thread's next use of it.
 */
final class Scratch extends FastThreadLocal<ByteBuf> {
  static final int BYTES = 128 << 10;
  static final Scratch READS = new Scratch();
  static final Scratch WRITES = new Scratch();

  /** A large message makes it grow, and that room is not kept. */
  private static final int KEPT_BYTES_MAX = 2 << 20;

  private Scratch() {}

  @Override
  protected ByteBuf initialValue() {
    return PooledByteBufAllocator.DEFAULT.directBuffer(BYTES);
  }

  @Override
  protected void onRemoval(ByteBuf buffer) {
    buffer.release();
  }

  void shrink() {
    if (get().capacity() > KEPT_BYTES_MAX) {
      remove();
    }
  }
}
