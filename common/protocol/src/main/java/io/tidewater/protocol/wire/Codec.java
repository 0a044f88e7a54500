package io.tidewater.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a record, or any record of some sealed families, by its declaration alone. Components may
 * be {@code long}, {@code int}, {@code double}, {@code boolean}, their boxes, {@code String},
 * {@code byte[]}, {@code long[]}, enums, lists, maps, records, and sealed interfaces of {@link
 * Tag}ged records. Changing a declaration changes the format, unless it adds an {@link Extension}.
 * Thread-safe.
 */
public final class Codec<T> {
  /** Sees each value that is encoded. */
  public interface Watcher {
    void encoded(Object value, boolean inMessage);
  }

  /** Heeded only while assertions are on, as in tests. */
  public static final ThreadLocal<@Nullable Watcher> WATCHER = new ThreadLocal<>();

  private final Class<T> type;
  private final Layout layout;
  private final boolean skipsAdvisory;

  private Codec(Class<T> type, Layout layout, boolean skipsAdvisory) {
    this.type = type;
    this.layout = layout;
    this.skipsAdvisory = skipsAdvisory;
  }

  /** For stored values, in which anything unknown is an error. */
  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(type, Layouts.of(type), false);
  }

  /** For messages, in which an unknown advisory extension is skipped. */
  public static <T> Codec<T> ofFamilies(Class<T> type, List<Class<? extends T>> families) {
    return new Codec<>(type, Layouts.alternatives(families), true);
  }

  public void write(ByteBuf out, T value) {
    assert show(value);
    Trailer.write(out, layout, Objects.requireNonNull(value));
  }

  private boolean show(T value) {
    Watcher watcher = WATCHER.get();
    if (watcher != null) {
      watcher.encoded(Objects.requireNonNull(value), skipsAdvisory);
    }
    return true;
  }

  /**
   * Reads the one value that fills {@code in}, or throws {@link MalformedException}. The value
   * shares no memory with it.
   */
  public T read(ByteBuf in) {
    return read(in, true);
  }

  /** Reads a value that other bytes may follow, and so without its extensions. */
  public T readPrefix(ByteBuf in) {
    return read(in, false);
  }

  private T read(ByteBuf in, boolean whole) {
    try {
      return type.cast(whole ? Trailer.read(in, layout, skipsAdvisory) : layout.read(in));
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
