package io.tidewater.protocol.wire;

import static java.lang.invoke.MethodType.genericMethodType;
import static java.lang.invoke.MethodType.methodType;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A record is its components in order. A {@code @Nullable} one follows a presence byte. The steps
 * are joined into one method handle each way, which the JVM compiles like code written for it.
 */
final class RecordLayout {
  /** {@code extension} is an {@link Extension}'s number, negated if it is advisory, or else 0. */
  private record Field(Layout layout, boolean optional, int extension) {
    @SuppressWarnings("UnusedMethod") // Called through a method handle.
    void write(ByteBuf out, @Nullable Object value) {
      if (extension != 0) {
        if (value != null) {
          Trailer.defer(out, extension, layout, value);
        }
        return;
      }
      if (optional) {
        out.writeBoolean(value != null);
      }
      if (value != null || !optional) {
        layout.write(out, Objects.requireNonNull(value));
      }
    }

    @SuppressWarnings("UnusedMethod")
    @Nullable Object read(ByteBuf in) {
      if (extension != 0) {
        return Trailer.take(in, extension, layout);
      }
      return !optional || in.readBoolean() ? layout.read(in) : null;
    }
  }

  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

  private RecordLayout() {}

  static Layout of(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Field[] fields = Arrays.stream(components).map(RecordLayout::fieldOf).toArray(Field[]::new);
    try {
      MethodHandle writer = writerOf(components, fields);
      MethodHandle reader = readerOf(type, components, fields);
      return new Layout((out, record) -> write(writer, out, record), in -> read(reader, in));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot encode " + type, e);
    }
  }

  private static Field fieldOf(RecordComponent component) {
    Layout layout = Layouts.of(component.getGenericType());
    boolean optional = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    Extension extension = component.getAnnotation(Extension.class);
    if (extension == null) {
      return new Field(layout, optional, 0);
    }
    if (!optional || extension.value() <= 0) {
      throw new IllegalArgumentException(component + " must be @Nullable, with a positive number");
    }
    return new Field(layout, true, extension.advisory() ? -extension.value() : extension.value());
  }

  private static MethodHandle writerOf(RecordComponent[] components, Field[] fields)
      throws ReflectiveOperationException {
    var shape = methodType(void.class, ByteBuf.class, Object.class);
    MethodHandle writeField = LOOKUP.findVirtual(Field.class, "write", shape);
    MethodHandle rest = MethodHandles.empty(shape);
    for (int i = fields.length - 1; i >= 0; i--) {
      Method accessor = components[i].getAccessor();
      accessor.setAccessible(true);
      MethodHandle getter = LOOKUP.unreflect(accessor).asType(genericMethodType(1));
      rest =
          MethodHandles.foldArguments(
              rest, MethodHandles.filterArguments(writeField.bindTo(fields[i]), 1, getter));
    }
    return rest;
  }

  private static MethodHandle readerOf(Class<?> type, RecordComponent[] components, Field[] fields)
      throws ReflectiveOperationException {
    var shape = methodType(Object.class, ByteBuf.class);
    MethodHandle readField = LOOKUP.findVirtual(Field.class, "read", shape);
    Constructor<?> canonical =
        type.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    canonical.setAccessible(true);
    // Filters run from left to right, and each is given the one buffer.
    MethodHandle fromBuffers =
        MethodHandles.filterArguments(
            LOOKUP.unreflectConstructor(canonical).asType(genericMethodType(fields.length)),
            0,
            Arrays.stream(fields).map(readField::bindTo).toArray(MethodHandle[]::new));
    return MethodHandles.permuteArguments(fromBuffers, shape, new int[fields.length]);
  }

  private static void write(MethodHandle writer, ByteBuf out, Object record) {
    try {
      writer.invokeExact(out, record);
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  private static Object read(MethodHandle reader, ByteBuf in) {
    try {
      return (Object) reader.invokeExact(in);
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
