package io.tidewater.world;

import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Text for traces. Unlike {@code toString}, it is the same in every run. */
public final class Describe {
  private Describe() {}

  public static String value(@Nullable Object value) {
    return switch (value) {
      case null -> "null";
      case byte[] bytes -> bytes.length + "B";
      case long[] numbers -> Arrays.toString(numbers);
      case List<?> list ->
          list.stream().map(Describe::value).collect(Collectors.joining(", ", "[", "]"));
      case Map<?, ?> map ->
          map.entrySet().stream()
              .map(entry -> value(entry.getKey()) + "=" + value(entry.getValue()))
              .collect(Collectors.joining(", ", "{", "}"));
      case Record record ->
          Arrays.stream(record.getClass().getRecordComponents())
              .map(part -> part.getName() + "=" + value(read(record, part)))
              .filter(text -> !text.endsWith("=[]") && !text.endsWith("={}") && !text.endsWith("="))
              .collect(Collectors.joining(" ", record.getClass().getSimpleName() + "(", ")"));
      default -> value.toString();
    };
  }

  private static @Nullable Object read(Record record, RecordComponent part) {
    try {
      var accessor = part.getAccessor();
      accessor.setAccessible(true);
      return accessor.invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read " + part, e);
    }
  }
}
