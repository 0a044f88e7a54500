package io.tidewater.bench.check;

import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The numbers of sends or rows that one thread works through, up to but not including the last. */
record Span(int from, int to) {
  private static final int LENGTH = 1 << 20;

  /** At least one span, in order, as a parallel stream. */
  static Stream<Span> covering(int count) {
    return IntStream.rangeClosed(0, count / LENGTH)
        .parallel()
        .mapToObj(i -> new Span(i * LENGTH, (int) Math.min(count, (i + 1L) * LENGTH)));
  }
}
