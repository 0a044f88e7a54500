package io.tidewater.server.node;

import io.tidewater.protocol.message.Message;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes well-formed messages of any family, full of values from the edges of their types. */
final class OddMessages {
  private static final long[] LONGS = {
    0, 0, 1, 1, 2, 3, 100, 5_000, -1, -2, Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE / 1_000_000
  };
  private static final int[] INTS = {
    0, 1, 1, 2, 2, 3, 3, 100, -1, Integer.MAX_VALUE, Integer.MIN_VALUE
  };
  private static final double[] DOUBLES = {
    0, 1, -1, 1e-6, 1e9, Double.NaN, Double.POSITIVE_INFINITY
  };
  private static final List<String> STRINGS =
      List.of("a", "a", "a", "a", "b", "b", "", "*", "\0", "é\n", "x".repeat(300));

  private final RandomGenerator random;

  /** Values that the node has sent, such as lease tokens, which reach deeper than invented ones. */
  private final Map<Type, List<Object>> seen = new HashMap<>();

  OddMessages(RandomGenerator random) {
    this.random = random;
  }

  void reuse(Object value) {
    seen.computeIfAbsent(value.getClass(), _ -> new ArrayList<>()).add(value);
  }

  Message of(Class<? extends Message> family) {
    return (Message) value(family);
  }

  private Object value(Type type) {
    List<Object> known = seen.get(type);
    if (known != null && random.nextInt(4) > 0) {
      return oneOf(known);
    }
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      List<Object> items =
          Stream.generate(() -> value(arguments[0])).limit(random.nextInt(3)).toList();
      if (generic.getRawType().equals(List.class)) {
        return items;
      }
      Map<Object, Object> map = new LinkedHashMap<>();
      items.forEach(key -> map.put(key, value(arguments[1])));
      return map;
    }
    Class<?> plain = (Class<?>) type;
    return switch (plain.getSimpleName()) {
      case "long", "Long" -> oddLong();
      case "int", "Integer" -> INTS[random.nextInt(INTS.length)];
      case "double", "Double" -> DOUBLES[random.nextInt(DOUBLES.length)];
      case "boolean", "Boolean" -> random.nextBoolean();
      case "String" -> oneOf(STRINGS);
      case "long[]" -> LongStream.generate(this::oddLong).limit(random.nextInt(3)).toArray();
      case "byte[]" -> {
        byte[] bytes = new byte[random.nextBoolean() ? 0 : random.nextInt(40)];
        random.nextBytes(bytes);
        yield bytes;
      }
      default -> {
        if (plain.isEnum()) {
          yield oneOf(List.of(plain.getEnumConstants()));
        }
        yield plain.isRecord()
            ? record(plain)
            : value(oneOf(List.of(plain.getPermittedSubclasses())));
      }
    };
  }

  /** Tries until the constructor takes the values, as the codec drops a message that it refuses. */
  private Object record(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    while (true) {
      @Nullable Object[] values = new Object[components.length];
      for (int i = 0; i < values.length; i++) {
        boolean optional = components[i].getAnnotatedType().isAnnotationPresent(Nullable.class);
        values[i] =
            optional && random.nextInt(5) > 0 ? null : value(components[i].getGenericType());
      }
      try {
        Constructor<?> canonical =
            type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        canonical.setAccessible(true);
        return canonical.newInstance(values);
      } catch (InvocationTargetException e) {
        if (!(e.getCause() instanceof IllegalArgumentException)) {
          throw new LinkageError("decoding a " + type + " would fail unexpectedly", e);
        }
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot make a " + type, e);
      }
    }
  }

  private long oddLong() {
    return LONGS[random.nextInt(LONGS.length)];
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
