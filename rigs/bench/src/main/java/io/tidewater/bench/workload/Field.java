package io.tidewater.bench.workload;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A JSON value that knows its path in the file, so that every complaint can name it. */
record Field(String path, JsonNode node) {
  private static final double NORMAL_P99 = 2.326;
  static final double HUGE = 1e12;

  WorkloadException invalid(String expectation) {
    String found = node.toString();
    return new WorkloadException(
        "%s must be %s, got %s"
            .formatted(
                path.isEmpty() ? "a workload" : path,
                expectation,
                found.length() > 60 ? found.substring(0, 60) + "..." : found));
  }

  /** Checks that this is an object with none but the given space-separated keys. */
  Field withKeys(String known) {
    List<String> names = List.of(known.split(" ", -1));
    for (String key : keys()) {
      if (!names.contains(key)) {
        throw new WorkloadException(
            "unknown key %s; the keys here are %s"
                .formatted(pathOf(key), String.join(", ", names)));
      }
    }
    return this;
  }

  List<String> keys() {
    if (!node.isObject()) {
      throw invalid("an object");
    }
    return List.copyOf(node.propertyNames());
  }

  boolean has(String key) {
    return node.has(key);
  }

  Field get(String key) {
    if (!has(key)) {
      throw new WorkloadException(pathOf(key) + " is missing");
    }
    return new Field(pathOf(key), node.get(key));
  }

  <T> T optional(String key, Function<Field, T> read, T absent) {
    return has(key) ? read.apply(get(key)) : absent;
  }

  private String pathOf(String key) {
    return path.isEmpty() ? key : path + "." + key;
  }

  List<Field> list() {
    if (!node.isArray()) {
      throw invalid("a list");
    }
    return IntStream.range(0, node.size())
        .mapToObj(index -> new Field(path + "[" + index + "]", node.get(index)))
        .toList();
  }

  List<Field> nonEmptyList() {
    if (list().isEmpty()) {
      throw invalid("a list of one or more");
    }
    return list();
  }

  List<Field> tuple(String... names) {
    if (!node.isArray() || node.size() != names.length) {
      throw invalid("[" + String.join(", ", names) + "]");
    }
    return list();
  }

  String text() {
    if (!node.isString()) {
      throw invalid("a string");
    }
    return node.stringValue();
  }

  boolean bool() {
    if (!node.isBoolean()) {
      throw invalid("true or false");
    }
    return node.booleanValue();
  }

  int indexIn(List<String> names) {
    int index = names.indexOf(text());
    if (index < 0) {
      throw invalid("one of " + names);
    }
    return index;
  }

  <E extends Enum<E>> E oneOf(E[] values) {
    return values[
        indexIn(Stream.of(values).map(value -> value.name().toLowerCase(Locale.ROOT)).toList())];
  }

  double number(double min, double max) {
    if (!node.isNumber() || !(node.doubleValue() >= min && node.doubleValue() <= max)) {
      throw invalid("a number from " + Condition.plain(min) + " to " + Condition.plain(max));
    }
    return node.doubleValue();
  }

  double positive(double max) {
    if (!node.isNumber() || !(node.doubleValue() > 0 && node.doubleValue() <= max)) {
      throw invalid("a number above 0 and at most " + Condition.plain(max));
    }
    return node.doubleValue();
  }

  long whole() {
    if (!node.isNumber() || !node.canConvertToExactIntegral() || !node.canConvertToLong()) {
      throw invalid("a whole number");
    }
    return node.longValue();
  }

  int whole(int min, int max) {
    if (whole() < min || whole() > max) {
      throw invalid("from " + min + " to " + max);
    }
    return (int) whole();
  }

  Schedule chance() {
    return schedule(value -> value.number(0, 1));
  }

  Schedule schedule(ToDoubleFunction<Field> value) {
    if (!node.isArray()) {
      return Schedule.of(value.applyAsDouble(this));
    }
    List<Field> steps = nonEmptyList();
    double[] times = new double[steps.size()];
    double[] values = new double[steps.size()];
    for (int i = 0; i < times.length; i++) {
      List<Field> step = steps.get(i).tuple("time", "value");
      times[i] = step.get(0).number(0, HUGE);
      values[i] = value.applyAsDouble(step.get(1));
      if (i == 0 ? times[i] != 0 : times[i] <= times[i - 1]) {
        throw step.get(0).invalid(i == 0 ? "0, where a schedule starts" : "after the step before");
      }
    }
    return new Schedule(times, values);
  }

  Distribution distribution(double min, double max) {
    if (node.isNumber()) {
      return new Distribution.Constant(number(min, max));
    }
    if (!node.isObject() || withKeys("uniform lognormal mix").keys().size() != 1) {
      throw invalid("a number, or an object with one of uniform, lognormal and mix");
    }
    if (has("uniform")) {
      List<Field> ends = get("uniform").tuple("low", "high");
      double low = ends.get(0).number(min, max);
      return new Distribution.Uniform(low, ends.get(1).number(low, max));
    }
    if (has("lognormal")) {
      List<Field> shape = get("lognormal").tuple("median", "p99", "cap");
      double median = min > 0 ? shape.get(0).number(min, max) : shape.get(0).positive(max);
      double sigma = Math.log(shape.get(1).number(median, HUGE) / median) / NORMAL_P99;
      return new Distribution.LogNormal(median, sigma, shape.get(2).number(min, max));
    }
    List<List<Field>> parts =
        get("mix").nonEmptyList().stream()
            .map(part -> part.tuple("weight", "distribution"))
            .toList();
    double[] weights = parts.stream().mapToDouble(part -> part.get(0).number(0, 1)).toArray();
    if (Math.abs(Arrays.stream(weights).sum() - 1) > 1e-6) {
      throw get("mix").invalid("a list whose weights add to 1");
    }
    return new Distribution.Mix(
        weights, parts.stream().map(part -> part.get(1).distribution(min, max)).toList());
  }
}
