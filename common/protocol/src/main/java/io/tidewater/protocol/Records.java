package io.tidewater.protocol;

import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Copies wide records, which Java cannot yet do by itself. It is too slow for a job's path. */
public final class Records {
  private Records() {}

  /** A copy in which the named component has this value. */
  public static <R extends Record> R with(
      Class<R> type, R record, String name, @Nullable Object value) {
    RecordComponent[] components = type.getRecordComponents();
    if (Arrays.stream(components).noneMatch(component -> component.getName().equals(name))) {
      throw new IllegalArgumentException(type.getSimpleName() + " has no " + name);
    }
    Class<?>[] types = new Class<?>[components.length];
    @Nullable Object[] values = new Object[components.length];
    try {
      for (int i = 0; i < components.length; i++) {
        types[i] = components[i].getType();
        values[i] =
            components[i].getName().equals(name)
                ? value
                : components[i].getAccessor().invoke(record);
      }
      return type.getConstructor(types).newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot copy " + type.getSimpleName(), e);
    }
  }
}
