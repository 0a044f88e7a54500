package io.tidewater.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Where a {@link Layout} writes. Small fields gather in an array, as a call on a {@link ByteBuf}
 * costs more than such a field. Payloads go straight to the buffer.
 */
public final class Output {
  private static final int GATHERED_BYTES = 512;
  private static final int RETAINED_BYTES_MAX = 16 << 10;
  private static final int STRAIGHT_BYTES_MIN = 128;

  private byte[] bytes = new byte[GATHERED_BYTES];
  private int size;

  /** Without one, the array grows to hold the whole value. */
  private @Nullable ByteBuf sink;

  private int sunkBytes;

  /** The extensions met so far, which follow the value. */
  private @Nullable Output trailer;

  /** In a trailer, holds one extension until its length is known. */
  private @Nullable Output extension;

  Output() {}

  /** Writes a value and then its extensions. */
  void writeWhole(Layout layout, Object value, ByteBuf out) {
    sink = out;
    try {
      writeWhole(layout, value);
      flush(out);
    } finally {
      clear();
    }
  }

  byte[] encode(Layout layout, Object value) {
    try {
      writeWhole(layout, value);
      return Arrays.copyOf(bytes, size);
    } finally {
      clear();
    }
  }

  private void writeWhole(Layout layout, Object value) {
    layout.write(this, value);
    if (trailer != null && trailer.size > 0) {
      drain(trailer);
    }
  }

  public void writeLong(long value) {
    makeRoom(Varints.BYTES_MAX);
    byte[] to = bytes;
    int at = size;
    long rest = Varints.zigzag(value);
    while ((rest & ~0x7FL) != 0) {
      to[at++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    to[at] = (byte) rest;
    size = at + 1;
  }

  public void writeInt(int value) {
    writeLong(value);
  }

  public void writeBoolean(boolean value) {
    makeRoom(1);
    bytes[size++] = (byte) (value ? 1 : 0);
  }

  public void writeDouble(double value) {
    makeRoom(Double.BYTES);
    long bits = Double.doubleToRawLongBits(value);
    for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      bytes[size++] = (byte) (bits >>> shift);
    }
  }

  void writeString(String value) {
    writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  void writeBytes(byte[] value) {
    writeLong(value.length);
    append(value, value.length);
  }

  public void writeOptional(@Nullable Object value, Layout layout) {
    writeBoolean(value != null);
    if (value != null) {
      layout.write(this, value);
    }
  }

  /** {@code number} is negated if the extension is advisory. */
  public void writeExtension(@Nullable Object value, Layout layout, int number) {
    if (value != null) {
      if (trailer == null) {
        trailer = new Output();
      }
      trailer.addExtension(number, sunkBytes + size, layout, value);
    }
  }

  private void addExtension(int number, int offset, Layout layout, Object value) {
    if (extension == null) {
      extension = new Output();
    }
    writeLong(number);
    writeLong(offset);
    extension.writeWhole(layout, value);
    writeLong(extension.size);
    drain(extension);
  }

  private void drain(Output other) {
    append(other.bytes, other.size);
    other.clear();
  }

  private void append(byte[] from, int length) {
    ByteBuf out = sink;
    if (out != null && length >= STRAIGHT_BYTES_MIN) {
      flush(out);
      out.writeBytes(from, 0, length);
      sunkBytes += length;
    } else {
      makeRoom(length);
      System.arraycopy(from, 0, bytes, size, length);
      size += length;
    }
  }

  private void makeRoom(int length) {
    if (length > bytes.length - size) {
      flushOrGrow(length);
    }
  }

  private void flushOrGrow(int length) {
    if (sink != null) {
      flush(sink);
    } else {
      bytes = Arrays.copyOf(bytes, Math.addExact(size + GATHERED_BYTES, Math.max(size, length)));
    }
  }

  private void flush(ByteBuf out) {
    out.writeBytes(bytes, 0, size);
    sunkBytes += size;
    size = 0;
  }

  private void clear() {
    sink = null;
    size = 0;
    sunkBytes = 0;
    if (trailer != null && trailer.size > 0) {
      // A write has failed.
      trailer = null;
    }
    if (bytes.length > RETAINED_BYTES_MAX) {
      bytes = new byte[GATHERED_BYTES];
    }
  }
}
