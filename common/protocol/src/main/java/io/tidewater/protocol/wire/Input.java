package io.tidewater.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Where a {@link Layout} reads. Fields come from an array: the caller's own, or a window on its
 * {@link ByteBuf}, as a call on that costs more than a small field. Payloads bypass the window.
 */
public final class Input {
  private static final int WINDOW_BYTES = 192;
  private static final byte[] EMPTY = {};

  private final @Nullable ByteBuf source;
  private final byte[] window;
  private final int end;

  /** The position that the window's first byte has. */
  private int base;

  private int at;
  private int limit;
  private @Nullable Trailer trailer;

  Input(byte[] bytes, int from, int to) {
    if (from < 0 || from > to || to > bytes.length) {
      throw new MalformedException("a value lies outside its bytes");
    }
    source = null;
    window = bytes;
    end = to;
    at = from;
    limit = to;
  }

  /** Leaves the buffer's indexes alone. */
  Input(ByteBuf in) {
    source = in;
    window = new byte[Math.min(in.readableBytes(), WINDOW_BYTES)];
    end = in.writerIndex();
    base = in.readerIndex();
  }

  int position() {
    return base + at;
  }

  int remaining() {
    return end - position();
  }

  /**
   * Reads a value and its extensions, to the end. A record needs its extensions as it is made, and
   * only a pass over the value shows where they start.
   */
  Object readWhole(Layout layout, boolean skipsAdvisory) {
    if (!layout.isExtensible()) {
      Object value = layout.read(this);
      if (remaining() > 0) {
        readTrailer(0, skipsAdvisory).checkAllKnown();
      }
      return value;
    }
    int start = position();
    layout.skip(this);
    Trailer extensions = remaining() > 0 ? readTrailer(start, skipsAdvisory) : null;
    trailer = extensions;
    seek(start);
    Object value = layout.read(this);
    if (extensions != null) {
      extensions.checkAllKnown();
    }
    return value;
  }

  private Trailer readTrailer(int start, boolean skipsAdvisory) {
    return new Trailer(take(remaining()), start, skipsAdvisory);
  }

  public long readLong() {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = next();
      bits |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return Varints.unzigzag(bits);
      }
    }
    throw Varints.tooLong();
  }

  public int readInt() {
    return Math.toIntExact(readLong());
  }

  public boolean readBoolean() {
    return next() != 0;
  }

  public double readDouble() {
    long bits = 0;
    for (int i = 0; i < Double.BYTES; i++) {
      bits = bits << Byte.SIZE | (next() & 0xFF);
    }
    return Double.longBitsToDouble(bits);
  }

  /** See {@link Varints#checkCount}. */
  int readCount() {
    long count = readLong();
    return Varints.checkCount(count, remaining());
  }

  String readString() {
    int length = readCount();
    if (length == 0) {
      return "";
    }
    if (length > limit - at) {
      return new String(take(length), StandardCharsets.UTF_8);
    }
    at += length;
    return new String(window, at - length, length, StandardCharsets.UTF_8);
  }

  byte[] readBytes() {
    return take(readCount());
  }

  void skipBytes() {
    int length = readCount();
    seek(position() + length);
  }

  public @Nullable Object readOptional(Layout layout) {
    return readBoolean() ? layout.read(this) : null;
  }

  public void skipOptional(Layout layout) {
    if (readBoolean()) {
      layout.skip(this);
    }
  }

  /** {@code number} is negated if the extension is advisory. */
  public @Nullable Object readExtension(Layout layout, int number) {
    return trailer == null ? null : trailer.take(position(), number, layout);
  }

  private byte[] take(int length) {
    if (length == 0) {
      return EMPTY;
    }
    byte[] bytes = new byte[length];
    if (source == null || length <= limit - at) {
      System.arraycopy(window, at, bytes, 0, length);
    } else {
      source.getBytes(position(), bytes);
    }
    seek(position() + length);
    return bytes;
  }

  void seek(int position) {
    if (position >= base && position - base <= limit) {
      at = position - base;
    } else {
      base = position;
      at = 0;
      limit = 0;
    }
  }

  private byte next() {
    if (at == limit) {
      moveWindow();
    }
    return window[at++];
  }

  private void moveWindow() {
    if (source == null || remaining() == 0) {
      throw new IndexOutOfBoundsException("the bytes end inside a value");
    }
    base = position();
    at = 0;
    limit = Math.min(window.length, end - base);
    source.getBytes(base, window, 0, limit);
  }
}
