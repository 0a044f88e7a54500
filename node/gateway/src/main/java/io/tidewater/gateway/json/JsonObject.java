package io.tidewater.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.function.Function;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** The fields of a JSON object, written on demand so that no tree is built. */
@FunctionalInterface
public interface JsonObject {
  JsonFactory FACTORY = new JsonFactory();

  void writeFields(JsonGenerator out);

  default void writeTo(OutputStream stream) {
    try (JsonGenerator out = FACTORY.createGenerator(ObjectWriteContext.empty(), stream)) {
      out.writeStartObject();
      writeFields(out);
      out.writeEndObject();
    }
  }

  default byte[] toBytes() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    writeTo(bytes);
    return bytes.toByteArray();
  }

  /** One line, with no line break at its end. */
  default String toText() {
    return new String(toBytes(), UTF_8);
  }

  default void writeAsField(JsonGenerator out, String name) {
    out.writeObjectPropertyStart(name);
    writeFields(out);
    out.writeEndObject();
  }

  default JsonObject and(JsonObject more) {
    return out -> {
      writeFields(out);
      more.writeFields(out);
    };
  }

  /** An object whose one field is an array of objects. */
  static <T> JsonObject listing(String name, Iterable<T> items, Function<T, JsonObject> form) {
    return out -> {
      out.writeArrayPropertyStart(name);
      for (T item : items) {
        out.writeStartObject();
        form.apply(item).writeFields(out);
        out.writeEndObject();
      }
      out.writeEndArray();
    };
  }
}
