package io.tidewater.protocol.wire;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Derives a layout from a Java type. docs/internals/formats.md describes the bytes. */
final class Layouts {
  private Layouts() {}

  static Layout of(Type type) {
    Layout scalar = Scalars.of(type);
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
        return Alternatives.of(List.of(plain));
      }
    }
    throw new IllegalArgumentException(type + " has no binary encoding");
  }

  @SuppressWarnings("EnumOrdinal") // Constants are only ever added at the end.
  private static Layout enumeration(Object[] constants) {
    return new Layout(false) {
      @Override
      public void write(Output out, Object value) {
        out.writeLong(((Enum<?>) value).ordinal());
      }

      @Override
      public Object read(Input in) {
        return constants[in.readInt()];
      }

      @Override
      public void skip(Input in) {
        in.readLong();
      }
    };
  }

  private static Layout list(Layout element) {
    return new Layout(element.isExtensible()) {
      @Override
      public void write(Output out, Object value) {
        List<?> list = (List<?>) value;
        out.writeLong(list.size());
        for (Object item : list) {
          element.write(out, item);
        }
      }

      @Override
      public Object read(Input in) {
        int count = in.readCount();
        if (count == 0) {
          return List.of();
        }
        List<Object> list = new ArrayList<>(Math.min(count, 1024));
        for (int i = 0; i < count; i++) {
          list.add(element.read(in));
        }
        return list;
      }

      @Override
      public void skip(Input in) {
        for (int i = in.readCount(); i > 0; i--) {
          element.skip(in);
        }
      }
    };
  }

  private static Layout map(Layout key, Layout item) {
    return new Layout(key.isExtensible() || item.isExtensible()) {
      @Override
      public void write(Output out, Object value) {
        Map<?, ?> map = (Map<?, ?>) value;
        out.writeLong(map.size());
        if (map.isEmpty()) {
          return;
        }
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          key.write(out, entry.getKey());
          item.write(out, entry.getValue());
        }
      }

      @Override
      public Object read(Input in) {
        int count = in.readCount();
        if (count == 0) {
          return Map.of();
        }
        Map<Object, Object> map = new LinkedHashMap<>();
        for (int i = 0; i < count; i++) {
          map.put(key.read(in), item.read(in));
        }
        return map;
      }

      @Override
      public void skip(Input in) {
        for (int i = in.readCount(); i > 0; i--) {
          key.skip(in);
          item.skip(in);
        }
      }
    };
  }
}
