package io.tidewater.model.script;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One line of a script, such as {@code enqueue id=a delay=400 run-again &}. Its options are flags
 * or have values, and times are milliseconds. With {@code &} the next step does not wait for it.
 */
public record Step(String verb, List<String> options) {
  public static Step parse(String line) {
    List<String> words = List.of(line.strip().split(" +"));
    Step step = new Step(words.getFirst(), words.subList(1, words.size()));
    Grammar.check(step);
    return step;
  }

  /** Its verb, and each option by name after the verb, as in {@code enqueue delay}. */
  public Stream<String> features() {
    return Stream.concat(Stream.of(verb), options.stream().map(word -> verb + " " + nameOf(word)));
  }

  boolean has(String name) {
    return options.stream().anyMatch(word -> nameOf(word).equals(name));
  }

  @Nullable String text(String name) {
    return options.stream()
        .filter(word -> word.startsWith(name + "="))
        .map(word -> word.substring(name.length() + 1))
        .findFirst()
        .orElse(null);
  }

  String text(String name, String absent) {
    String text = text(name);
    return text == null ? absent : text;
  }

  @Nullable Long number(String name) {
    String text = text(name);
    return text == null ? null : Long.valueOf(text);
  }

  long number(String name, long absent) {
    return Long.parseLong(text(name, Long.toString(absent)));
  }

  Step without(String option) {
    List<String> rest = new ArrayList<>(options);
    rest.remove(option);
    return new Step(verb, rest);
  }

  private static String nameOf(String word) {
    int equals = word.indexOf('=');
    return equals < 0 ? word : word.substring(0, equals);
  }

  @Override
  public String toString() {
    return (verb + " " + String.join(" ", options)).strip();
  }
}
