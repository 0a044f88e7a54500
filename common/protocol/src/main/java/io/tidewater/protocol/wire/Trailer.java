package io.tidewater.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Extension}s that follow a value. Each is its number (negated if it is advisory), the
 * offset in the value at which its component stands, and its own encoding after a length.
 *
 * <p>Layouts see only a buffer, so the trailer in progress belongs to the thread.
 */
final class Trailer {
  private record Place(long number, long index) {}

  private record Pending(Place place, Layout layout, Object value) {}

  private static final ThreadLocal<Trailer> OF_THREAD = ThreadLocal.withInitial(Trailer::new);

  private final List<Pending> unwritten = new ArrayList<>();
  private @Nullable Map<Place, ByteBuf> unread;
  private boolean skipsAdvisory;

  private Trailer() {}

  /** Keeps an extension, which stands where {@code out} has been written to, for the trailer. */
  static void defer(ByteBuf out, int number, Layout layout, Object value) {
    OF_THREAD.get().unwritten.add(new Pending(new Place(number, out.writerIndex()), layout, value));
  }

  /** The extension that stands where {@code in} has been read to, if the trailer has one. */
  static @Nullable Object take(ByteBuf in, int number, Layout layout) {
    Trailer trailer = OF_THREAD.get();
    Map<Place, ByteBuf> unread = trailer.unread;
    ByteBuf bytes = unread == null ? null : unread.remove(new Place(number, in.readerIndex()));
    if (bytes == null) {
      return null;
    }
    trailer.unread = null;
    Object value = read(bytes, layout, trailer.skipsAdvisory);
    trailer.unread = unread;
    return value;
  }

  /** Writes a value and then its trailer. */
  static void write(ByteBuf out, Layout layout, Object value) {
    List<Pending> unwritten = OF_THREAD.get().unwritten;
    // A write that failed may have left some.
    unwritten.clear();
    int start = out.writerIndex();
    layout.write(out, value);
    if (unwritten.isEmpty()) {
      return;
    }
    for (Pending extension : List.copyOf(unwritten)) {
      ByteBuf bytes = Unpooled.buffer();
      write(bytes, extension.layout(), extension.value());
      Varints.write(out, extension.place().number());
      Varints.write(out, extension.place().index() - start);
      Varints.write(out, bytes.readableBytes());
      out.writeBytes(bytes);
    }
  }

  /**
   * Reads a value and its trailer, to the end of {@code in}. Only reading the value shows where it
   * ends, and records cannot change, so one that has a trailer is read a second time.
   */
  static Object read(ByteBuf in, Layout layout, boolean skipsAdvisory) {
    int start = in.readerIndex();
    Object plain = layout.read(in);
    if (!in.isReadable()) {
      return plain;
    }
    Map<Place, ByteBuf> unread = new LinkedHashMap<>();
    while (in.isReadable()) {
      Place place = new Place(Varints.read(in), start + Varints.read(in));
      unread.put(place, in.readSlice(Varints.readCount(in)));
    }
    Trailer trailer = OF_THREAD.get();
    trailer.unread = unread;
    trailer.skipsAdvisory = skipsAdvisory;
    Object extended;
    try {
      extended = layout.read(in.readerIndex(start));
    } finally {
      trailer.unread = null;
    }
    in.readerIndex(in.writerIndex());
    for (Place unknown : unread.keySet()) {
      if (unknown.number() >= 0 || !skipsAdvisory) {
        throw new UnsupportedException("field " + Math.abs(unknown.number()));
      }
    }
    return extended;
  }
}
