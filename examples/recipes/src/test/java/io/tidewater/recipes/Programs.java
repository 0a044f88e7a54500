package io.tidewater.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/** Runs the tools that scripts/set-up installs. */
final class Programs {
  static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();

  private Programs() {}

  /** Gives the program's output, and fails the test unless it succeeds. */
  static String run(Path folder, List<String> command) {
    try {
      Process process =
          new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.onExit().join().exitValue()).as("%s%n%s", command, output).isZero();
      return output.strip();
    } catch (IOException e) {
      throw new UncheckedIOException("scripts/set-up --tests installs what the tests run", e);
    }
  }
}
