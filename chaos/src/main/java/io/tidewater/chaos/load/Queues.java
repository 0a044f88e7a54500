package io.tidewater.chaos.load;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A run's queues. There are several, so that most nodes dispatch one. */
record Queues(List<String> mixed, List<String> probes) {
  static Queues named(String prefix) {
    return new Queues(
        IntStream.range(0, 2).mapToObj(n -> prefix + "-mixed" + n).toList(),
        IntStream.range(0, 6).mapToObj(n -> prefix + "-probe" + n).toList());
  }

  String mixed(long number) {
    return mixed.get((int) (number % mixed.size()));
  }

  String probe(long number) {
    return probes.get((int) (number % probes.size()));
  }

  List<String> all() {
    return Stream.concat(mixed.stream(), probes.stream()).toList();
  }
}
