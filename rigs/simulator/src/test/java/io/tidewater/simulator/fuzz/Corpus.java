package io.tidewater.simulator.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.stream.Stream;

/** Inputs that earlier fuzzing found to reach new code, one a line in Base64. */
public final class Corpus {
  private Corpus() {}

  public static Stream<byte[]> named(String name) throws IOException {
    return Files.readAllLines(Path.of("src/test/resources/fuzz", name + ".txt")).stream()
        .map(Base64.getDecoder()::decode);
  }
}
