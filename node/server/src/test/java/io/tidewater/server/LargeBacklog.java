package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.protocol.NewJob;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The waiting jobs of samples since index version 4, which fill segments of the log that are kept.
 */
final class LargeBacklog {
  static final String QUEUE = "large";
  static final List<NewJob> JOBS = IntStream.range(0, 400).mapToObj(LargeBacklog::job).toList();

  private LargeBacklog() {}

  /** Mostly zeros, so that an archive of them is small. */
  private static NewJob job(int number) {
    byte[] payload = Arrays.copyOf(Integer.toString(number).getBytes(UTF_8), 48 << 10);
    return new NewJob("crowd-" + number, QUEUE, "type" + number % 7, 0, 0, Map.of(), payload);
  }
}
