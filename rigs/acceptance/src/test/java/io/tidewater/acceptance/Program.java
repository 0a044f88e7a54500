package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Another process, whose output can be read while it runs. */
record Program(Process process, Path output) implements AutoCloseable {
  static Program start(Path directory, Map<String, String> environment, List<String> command)
      throws IOException {
    Path output = Files.createTempFile(Path.of("target"), "program", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile());
    builder.environment().putAll(environment);
    return new Program(builder.start(), output);
  }

  /** Runs a command, which must succeed. */
  static void run(Path directory, Map<String, String> environment, String... command)
      throws IOException, InterruptedException {
    try (Program program = start(directory, environment, List.of(command))) {
      assertThat(program.awaitExit()).as(program::text).isZero();
    }
  }

  int awaitExit() throws InterruptedException {
    assertThat(process.waitFor(5, TimeUnit.MINUTES)).as(this::text).isTrue();
    return process.exitValue();
  }

  /** The lines so far that start with this word, without it. */
  List<String> said(String word) {
    return text()
        .lines()
        .filter(line -> line.startsWith(word + " "))
        .map(line -> line.substring(word.length() + 1))
        .toList();
  }

  String text() {
    try {
      return Files.readString(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
