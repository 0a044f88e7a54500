package io.tidewater.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;

/**
 * Encodes a record, or any record of some sealed families, by its declaration alone. Components may
 * be {@code long}, {@code int}, {@code double}, {@code boolean}, their boxes, {@code String},
 * {@code byte[]}, {@code long[]}, enums, lists, maps, records, and sealed interfaces of {@link
 * Tag}ged records. No record may be private. Changing a declaration changes the format, unless it
 * adds an {@link Extension}. Thread-safe.
 */
public final class Codec<T> {

  private static final ThreadLocal<Output> OUTPUT = ThreadLocal.withInitial(Output::new);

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
    return new Codec<>(type, Alternatives.of(families), true);
  }

  public void write(ByteBuf out, T value) {
    OUTPUT.get().writeWhole(layout, Objects.requireNonNull(value), out);
  }

  public byte[] encode(T value) {
    return OUTPUT.get().encode(layout, Objects.requireNonNull(value));
  }

  /**
   * Reads the one value that fills {@code in}, or throws {@link MalformedException}. The value
   * shares no memory with it.
   */
  public T read(ByteBuf in) {
    T value = read(new Input(in), true);
    in.readerIndex(in.writerIndex());
    return value;
  }

  /** Reads a value that other bytes may follow, and so without its extensions. */
  public T readPrefix(ByteBuf in) {
    Input input = new Input(in);
    T value = read(input, false);
    in.readerIndex(input.position());
    return value;
  }

  public T decode(byte[] bytes) {
    return decode(bytes, 0, bytes.length);
  }

  /** As {@link #read(ByteBuf)}, from a range of an array. */
  public T decode(byte[] bytes, int from, int to) {
    return read(new Input(bytes, from, to), true);
  }

  /** As {@link #readPrefix}, from a range of an array. */
  public T decodePrefix(byte[] bytes, int from, int to) {
    return read(new Input(bytes, from, to), false);
  }

  private T read(Input in, boolean whole) {
    try {
      return type.cast(whole ? in.readWhole(layout, skipsAdvisory) : layout.read(in));
    } catch (IndexOutOfBoundsException | ArithmeticException | IllegalArgumentException e) {
      throw new MalformedException("malformed " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }
}
