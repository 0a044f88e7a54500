package io.tidewater.chaos.load;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A run's queues. There are several, so that most nodes dispatch one.
 *
 * @param polled these have no Java worker, so each lease's token is seen and names its dispatcher
 */
record Queues(
    List<String> mixed,
    List<String> probes,
    List<String> polled,
    String deployed,
    String crashed,
    String fragile,
    String ticks) {
  static Queues named(String prefix) {
    return new Queues(
        IntStream.range(0, 2).mapToObj(n -> prefix + "-mixed" + n).toList(),
        IntStream.range(0, 6).mapToObj(n -> prefix + "-probe" + n).toList(),
        IntStream.range(0, 8).mapToObj(n -> prefix + "-polled" + n).toList(),
        prefix + "-deployed",
        prefix + "-crashed",
        prefix + "-fragile",
        prefix + "-ticks");
  }

  String mixed(long number) {
    return mixed.get((int) (number % mixed.size()));
  }

  String probe(long number) {
    return probes.get((int) (number % probes.size()));
  }

  String polled(long number) {
    return polled.get((int) (number % polled.size()));
  }

  List<String> pushed() {
    return Stream.concat(mixed.stream(), probes.stream()).toList();
  }

  List<String> all() {
    return Stream.of(pushed(), polled, List.of(deployed, crashed, fragile, ticks))
        .flatMap(List::stream)
        .toList();
  }
}
