package io.tidewater.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.MalformedException;
import io.tidewater.protocol.wire.Tag;
import io.tidewater.protocol.wire.Varints;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Checks the generated codec on random messages, against docs/internals/formats.md written out
 * plainly.
 */
class CodecBytesTest {
  private static final int MESSAGES = 5_000;

  private final Codec<Message> codec = Node.codec();
  private final Random random = new Random(1);
  private final OddMessages messages = new OddMessages(random);

  @Test
  void everyMessageHasTheDocumentedBytesInAnArrayAndInABuffer() {
    for (int i = 0; i < MESSAGES; i++) {
      Message message = next();
      byte[] expected = plainly(Message.class, message);
      ByteBuf buffer = Unpooled.buffer().writeZero(i % 7).skipBytes(i % 7);
      codec.write(buffer, message);
      assertThat(ByteBufUtil.getBytes(buffer)).isEqualTo(expected);
      assertThat(codec.encode(message)).isEqualTo(expected);
      assertThat(plainly(Message.class, codec.decode(expected))).isEqualTo(expected);
      assertThat(plainly(Message.class, codec.read(buffer))).isEqualTo(expected);
      assertThat(buffer.isReadable()).isFalse();
    }
  }

  @Test
  void damagedBytesAreRefusedOrReadAlikeWhateverLiesAroundThem() {
    for (int i = 0; i < MESSAGES; i++) {
      byte[] whole = codec.encode(next());
      byte[] bytes =
          random.nextBoolean() ? whole : Arrays.copyOf(whole, 1 + i % (whole.length + 3));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(-3, 9);
      byte[] padded = new byte[bytes.length + 20];
      System.arraycopy(bytes, 0, padded, 10, bytes.length);
      int end = 10 + bytes.length;
      assertThat(outcomeOf(() -> codec.decode(bytes)))
          .isEqualTo(outcomeOf(() -> codec.decode(padded, 10, end)))
          .isEqualTo(outcomeOf(() -> codec.read(Unpooled.wrappedBuffer(padded).setIndex(10, end))));
    }
  }

  private Message next() {
    return messages.of(Node.families().get(random.nextInt(Node.families().size())));
  }

  private static String outcomeOf(Supplier<Message> read) {
    try {
      return HexFormat.of().formatHex(plainly(Message.class, read.get()));
    } catch (MalformedException e) {
      return e.getClass().getName();
    }
  }

  private static byte[] plainly(Type type, Object value) {
    ByteBuf out = Unpooled.buffer();
    ByteBuf trailer = Unpooled.buffer();
    write(type, value, out, trailer);
    return ByteBufUtil.getBytes(out.writeBytes(trailer));
  }

  @SuppressWarnings("EnumOrdinal")
  private static void write(Type type, Object value, ByteBuf out, ByteBuf trailer) {
    Type[] arguments =
        type instanceof ParameterizedType generic ? generic.getActualTypeArguments() : new Type[0];
    switch (value) {
      case Double number -> out.writeDouble(number);
      case Number number -> Varints.write(out, number.longValue());
      case Boolean flag -> out.writeBoolean(flag);
      case Enum<?> constant -> Varints.write(out, constant.ordinal());
      case String text -> write(type, text.getBytes(UTF_8), out, trailer);
      case byte[] bytes -> {
        Varints.write(out, bytes.length);
        out.writeBytes(bytes);
      }
      case long[] longs -> {
        Varints.write(out, longs.length);
        for (int i = 0; i < longs.length; i++) {
          Varints.write(out, longs[i] - (i == 0 ? 0 : longs[i - 1]));
        }
      }
      case List<?> list -> {
        Varints.write(out, list.size());
        list.forEach(item -> write(arguments[0], item, out, trailer));
      }
      case Map<?, ?> map -> {
        Varints.write(out, map.size());
        map.forEach((key, item) -> {
          write(arguments[0], key, out, trailer);
          write(arguments[1], item, out, trailer);
        });
      }
      default -> {
        if (!type.equals(value.getClass())) {
          Varints.write(
              out, Objects.requireNonNull(value.getClass().getAnnotation(Tag.class)).value());
        }
        for (RecordComponent component : value.getClass().getRecordComponents()) {
          writeComponent(component, valueOf(component, value), out, trailer);
        }
      }
    }
  }

  private static void writeComponent(
      RecordComponent component, @Nullable Object value, ByteBuf out, ByteBuf trailer) {
    Extension extension = component.getAnnotation(Extension.class);
    if (extension == null && component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
      out.writeBoolean(value != null);
    }
    if (value != null && extension == null) {
      write(component.getGenericType(), value, out, trailer);
    } else if (value != null && extension != null) {
      Varints.write(trailer, extension.advisory() ? -extension.value() : extension.value());
      Varints.write(trailer, out.writerIndex());
      write(byte[].class, plainly(component.getGenericType(), value), trailer, trailer);
    }
  }

  private static @Nullable Object valueOf(RecordComponent component, Object record) {
    try {
      Method accessor = component.getAccessor();
      accessor.setAccessible(true);
      return accessor.invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + component, e);
    }
  }
}
