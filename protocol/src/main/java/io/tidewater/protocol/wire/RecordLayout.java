package io.tidewater.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A record is its components in order. A {@code @Nullable} one follows a presence byte. */
final class RecordLayout {
  private record Field(MethodHandle getter, Layout layout, boolean optional) {}

  private final Field[] fields;
  private final MethodHandle constructor;

  private RecordLayout(Class<?> type) throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] parameters = new Class<?>[components.length];
    fields = new Field[components.length];
    for (int i = 0; i < components.length; i++) {
      Method accessor = components[i].getAccessor();
      accessor.setAccessible(true);
      parameters[i] = components[i].getType();
      fields[i] =
          new Field(
              MethodHandles.lookup().unreflect(accessor).asType(MethodType.genericMethodType(1)),
              Layouts.of(components[i].getGenericType()),
              components[i].getAnnotatedType().isAnnotationPresent(Nullable.class));
    }
    Constructor<?> canonical = type.getDeclaredConstructor(parameters);
    canonical.setAccessible(true);
    constructor =
        MethodHandles.lookup()
            .unreflectConstructor(canonical)
            .asType(MethodType.genericMethodType(fields.length))
            .asSpreader(Object[].class, fields.length);
  }

  static Layout of(Class<?> type) {
    try {
      RecordLayout layout = new RecordLayout(type);
      return new Layout(layout::write, layout::read);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot encode " + type, e);
    }
  }

  private void write(ByteBuf out, Object record) {
    for (Field field : fields) {
      Object value;
      try {
        value = field.getter.invokeExact(record);
      } catch (Throwable e) {
        throw unchecked(e);
      }
      if (field.optional) {
        out.writeBoolean(value != null);
      }
      if (value != null || !field.optional) {
        field.layout.write(out, Objects.requireNonNull(value));
      }
    }
  }

  private Object read(ByteBuf in) {
    Object[] values = new Object[fields.length];
    for (int i = 0; i < values.length; i++) {
      if (!fields[i].optional || in.readBoolean()) {
        values[i] = fields[i].layout.read(in);
      }
    }
    try {
      return constructor.invokeExact(values);
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  private static RuntimeException unchecked(Throwable thrown) {
    if (thrown instanceof Error error) {
      throw error;
    }
    return thrown instanceof RuntimeException e ? e : new IllegalStateException(thrown);
  }
}
