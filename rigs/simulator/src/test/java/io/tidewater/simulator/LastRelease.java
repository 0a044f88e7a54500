package io.tidewater.simulator;

import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Extension;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.platform.commons.support.ReflectionSupport;

/** Finds whatever is stored or sent that the last release's declarations cannot decode. */
public final class LastRelease implements Codec.Watcher {
  private record Field(Method accessor, @Nullable Extension extension) {}

  /** By record or enum, its components or constants. */
  private final Map<String, List<String>> declared = new HashMap<>();

  private final Map<Class<?>, List<Field>> fields = new HashMap<>();
  private final SortedSet<String> unknown = new TreeSet<>();

  private LastRelease(List<String> declarations) {
    for (String line : declarations) {
      List<String> parts = List.of(line.replaceAll("<[^>]*>+|\\).*", "").split("\\(| \\[|, "));
      declared.put(parts.getFirst(), parts.subList(1, parts.size()));
    }
  }

  static List<String> declarations() throws IOException {
    return Files.readAllLines(Path.of("src/test/resources/last-release.txt"));
  }

  public static SortedSet<String> cannotRead(Runnable encoder) throws IOException {
    return cannotRead(declarations(), encoder);
  }

  static SortedSet<String> cannotRead(List<String> declarations, Runnable encoder) {
    LastRelease release = new LastRelease(declarations);
    Codec.WATCHER.set(release);
    try {
      encoder.run();
    } finally {
      Codec.WATCHER.remove();
    }
    // It is encoded only to be measured.
    release.unknown.remove("PolicyChange.NamedPolicy");
    return release.unknown;
  }

  @Override
  @SuppressWarnings("EnumOrdinal") // That is its encoding.
  public void encoded(@Nullable Object value, boolean inMessage) {
    switch (value) {
      case List<?> list -> list.forEach(each -> encoded(each, inMessage));
      case Map<?, ?> map -> map.forEach((key, each) -> encoded(List.of(key, each), inMessage));
      case Enum<?> constant
          when constant.ordinal() >= partsOf(constant.getDeclaringClass()).size() ->
          unknown.add(nameOf(constant.getDeclaringClass()) + "." + constant);
      case Message message when inMessage && message.isAdvisory() -> {}
      case Record record -> {
        for (Field field : fields.computeIfAbsent(record.getClass(), this::fieldsOf)) {
          check(record, field, inMessage);
        }
      }
      case null, default -> {}
    }
  }

  private void check(Record record, Field field, boolean inMessage) {
    Object value = ReflectionSupport.invokeMethod(field.accessor(), record);
    Extension extension = field.extension();
    if (value == null
        || extension == null
        || partsOf(record.getClass()).stream()
            .anyMatch(part -> (part + " ").contains("@" + extension.value() + " "))) {
      encoded(value, inMessage);
    } else if (!inMessage || !extension.advisory()) {
      unknown.add(nameOf(record.getClass()) + "." + field.accessor().getName());
    }
  }

  private List<Field> fieldsOf(Class<?> type) {
    List<Field> all = Stream.of(type.getRecordComponents()).map(LastRelease::fieldOf).toList();
    if (!declared.containsKey(nameOf(type))
        || all.stream().filter(field -> field.extension() == null).count()
            != partsOf(type).stream().filter(part -> !part.contains("@")).count()) {
      unknown.add(nameOf(type));
    }
    return all;
  }

  private static Field fieldOf(RecordComponent component) {
    return new Field(component.getAccessor(), component.getAnnotation(Extension.class));
  }

  private List<String> partsOf(Class<?> type) {
    return declared.getOrDefault(nameOf(type), List.of());
  }

  private static String nameOf(Class<?> type) {
    return type.getCanonicalName().substring(type.getPackageName().length() + 1);
  }
}
