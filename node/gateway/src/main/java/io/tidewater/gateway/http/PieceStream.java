package io.tidewater.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects a reply in pooled pieces, so that a large one is neither copied to grow nor contiguous.
 */
final class PieceStream extends OutputStream {
  private static final int PIECE_BYTES_MAX = 32 << 10;

  private final ByteBufAllocator allocator;
  private final List<ByteBuf> pieces = new ArrayList<>(1);
  private int length;

  private PieceStream(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  static ByteBuf render(Response.Body body, ByteBufAllocator allocator) throws IOException {
    PieceStream stream = new PieceStream(allocator);
    try {
      body.writeTo(stream);
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      stream.pieces.forEach(ByteBuf::release);
      throw e;
    }
    return stream.pieces.size() == 1
        ? stream.pieces.getFirst()
        : new CompositeByteBuf(allocator, true, Integer.MAX_VALUE, stream.pieces);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int count) {
    for (int done = 0; done < count; ) {
      if (pieces.isEmpty() || !pieces.getLast().isWritable()) {
        pieces.add(allocator.ioBuffer(Math.min(PIECE_BYTES_MAX, 2 * length + count - done)));
      }
      int step = Math.min(count - done, pieces.getLast().writableBytes());
      pieces.getLast().writeBytes(bytes, offset + done, step);
      done += step;
      length += step;
    }
  }
}
