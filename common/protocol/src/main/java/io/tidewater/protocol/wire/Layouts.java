package io.tidewater.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Derives a layout from a Java type. docs/formats.md describes the bytes. */
final class Layouts {
  private static final Layout LONG =
      new Layout((out, value) -> Varints.write(out, (Long) value), Varints::read);
  private static final Layout INT =
      new Layout(
          (out, value) -> Varints.write(out, (Integer) value),
          in -> Math.toIntExact(Varints.read(in)));
  private static final Layout BOOLEAN =
      new Layout((out, value) -> out.writeBoolean((Boolean) value), ByteBuf::readBoolean);
  private static final Layout DOUBLE =
      new Layout((out, value) -> out.writeDouble((Double) value), ByteBuf::readDouble);
  private static final Layout BYTES =
      new Layout((out, value) -> writeBytes(out, (byte[]) value), Layouts::readBytes);
  private static final Layout STRING =
      new Layout(
          (out, value) -> writeBytes(out, ((String) value).getBytes(StandardCharsets.UTF_8)),
          in -> new String(readBytes(in), StandardCharsets.UTF_8));
  private static final Layout LONGS =
      new Layout((out, value) -> writeLongs(out, (long[]) value), Layouts::readLongs);
  private static final Map<Type, Layout> SCALARS =
      Map.ofEntries(
          Map.entry(long.class, LONG),
          Map.entry(Long.class, LONG),
          Map.entry(int.class, INT),
          Map.entry(Integer.class, INT),
          Map.entry(boolean.class, BOOLEAN),
          Map.entry(Boolean.class, BOOLEAN),
          Map.entry(double.class, DOUBLE),
          Map.entry(Double.class, DOUBLE),
          Map.entry(byte[].class, BYTES),
          Map.entry(long[].class, LONGS),
          Map.entry(String.class, STRING));

  private Layouts() {}

  static Layout of(Type type) {
    Layout scalar = SCALARS.get(type);
    if (scalar != null) {
      return scalar;
    }
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType().equals(List.class)) {
        return list(of(arguments[0]));
      }
      if (generic.getRawType().equals(Map.class)) {
        return map(of(arguments[0]), of(arguments[1]));
      }
    } else if (type instanceof Class<?> plain) {
      if (plain.isEnum()) {
        return enumeration(plain.getEnumConstants());
      }
      if (plain.isRecord()) {
        return RecordLayout.of(plain);
      }
      if (plain.isSealed()) {
        return alternatives(List.of(plain));
      }
    }
    throw new IllegalArgumentException(type + " has no binary encoding");
  }

  /** A tag, then the record that has it, from among the given sealed families. */
  static Layout alternatives(List<? extends Class<?>> families) {
    Map<Long, Layout> byTag = new HashMap<>();
    Map<Class<?>, Long> tags = new HashMap<>();
    ArrayDeque<Class<?>> pending = new ArrayDeque<>(families);
    for (Class<?> type = pending.poll(); type != null; type = pending.poll()) {
      if (type.isSealed()) {
        Collections.addAll(pending, type.getPermittedSubclasses());
      } else if (!tags.containsKey(type)) {
        long tag =
            Objects.requireNonNull(type.getAnnotation(Tag.class), type + " needs a @Tag").value();
        tags.put(type, tag);
        if (byTag.put(tag, of(type)) != null) {
          throw new IllegalArgumentException(type + " repeats tag " + tag);
        }
      }
    }
    return new Layout(
        (out, value) -> {
          Long tag = Objects.requireNonNull(tags.get(value.getClass()), value.getClass().getName());
          Varints.write(out, tag);
          Objects.requireNonNull(byTag.get(tag)).write(out, value);
        },
        in -> {
          long tag = Varints.read(in);
          Layout layout = byTag.get(tag);
          if (layout == null) {
            throw new UnsupportedException("tag " + tag);
          }
          return layout.read(in);
        });
  }

  @SuppressWarnings("EnumOrdinal") // Constants are only ever added at the end.
  private static Layout enumeration(Object[] constants) {
    return new Layout(
        (out, value) -> Varints.write(out, ((Enum<?>) value).ordinal()),
        in -> constants[Math.toIntExact(Varints.read(in))]);
  }

  private static Layout list(Layout element) {
    return new Layout(
        (out, value) -> {
          List<?> list = (List<?>) value;
          Varints.write(out, list.size());
          for (Object item : list) {
            element.write(out, item);
          }
        },
        in -> {
          int count = Varints.readCount(in);
          if (count == 0) {
            return List.of();
          }
          List<Object> list = new ArrayList<>(Math.min(count, 1024));
          for (int i = 0; i < count; i++) {
            list.add(element.read(in));
          }
          return list;
        });
  }

  private static Layout map(Layout key, Layout item) {
    return new Layout(
        (out, value) -> {
          Map<?, ?> map = (Map<?, ?>) value;
          Varints.write(out, map.size());
          for (Map.Entry<?, ?> entry : map.entrySet()) {
            key.write(out, entry.getKey());
            item.write(out, entry.getValue());
          }
        },
        in -> {
          int count = Varints.readCount(in);
          if (count == 0) {
            return Map.of();
          }
          Map<Object, Object> map = new LinkedHashMap<>();
          for (int i = 0; i < count; i++) {
            map.put(key.read(in), item.read(in));
          }
          return map;
        });
  }

  private static void writeBytes(ByteBuf out, byte[] bytes) {
    Varints.write(out, bytes.length);
    out.writeBytes(bytes);
  }

  private static byte[] readBytes(ByteBuf in) {
    byte[] bytes = new byte[Varints.readCount(in)];
    in.readBytes(bytes);
    return bytes;
  }

  /** As differences, since most such arrays are runs of nearby sequence numbers. */
  private static void writeLongs(ByteBuf out, long[] values) {
    Varints.write(out, values.length);
    long previous = 0;
    for (long value : values) {
      Varints.write(out, value - previous);
      previous = value;
    }
  }

  private static long[] readLongs(ByteBuf in) {
    long[] values = new long[Varints.readCount(in)];
    long previous = 0;
    for (int i = 0; i < values.length; i++) {
      previous += Varints.read(in);
      values[i] = previous;
    }
    return values;
  }
}
