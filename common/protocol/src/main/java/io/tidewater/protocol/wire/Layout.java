package io.tidewater.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** How the values of one Java type are written and read. */
record Layout(BiConsumer<ByteBuf, Object> writer, Function<ByteBuf, Object> reader) {
  void write(ByteBuf out, Object value) {
    writer.accept(out, value);
  }

  Object read(ByteBuf in) {
    return reader.apply(in);
  }
}
