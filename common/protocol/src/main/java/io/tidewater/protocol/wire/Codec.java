package io.tidewater.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Objects;

/**
 * Encodes a record, or any record of some sealed families, by its declaration alone. Components may
 * be {@code long}, {@code int}, {@code double}, {@code boolean}, their boxes, {@code String},
 * {@code byte[]}, {@code long[]}, enums, lists, maps, records, and sealed interfaces of {@link
 * Tag}ged records. Changing a declaration changes the format. Thread-safe.
 */
public final class Codec<T> {
  private final Class<T> type;
  private final Layout layout;

  private Codec(Class<T> type, Layout layout) {
    this.type = type;
    this.layout = layout;
  }

  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(type, Layouts.of(type));
  }

  public static <T> Codec<T> ofFamilies(Class<T> type, List<Class<? extends T>> families) {
    return new Codec<>(type, Layouts.alternatives(families));
  }

  public void write(ByteBuf out, T value) {
    layout.write(out, Objects.requireNonNull(value));
  }

  /** Reads one value, or throws {@link MalformedException}. The value shares no memory with it. */
  public T read(ByteBuf in) {
    try {
      return type.cast(layout.read(in));
    } catch (IndexOutOfBoundsException | ArithmeticException | IllegalArgumentException e) {
      throw new MalformedException("malformed " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }

  public byte[] encode(T value) {
    ByteBuf out = Unpooled.buffer();
    try {
      write(out, value);
      return ByteBufUtil.getBytes(out);
    } finally {
      out.release();
    }
  }

  public T decode(byte[] bytes) {
    return read(Unpooled.wrappedBuffer(bytes));
  }
}
