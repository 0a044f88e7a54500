package io.tidewater.cli;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The program run to its end in a process of its own, as from a shell. */
record Run(int exitCode, String out, String err) {
  /** Sets a variable, in a command of `work`, to the ID of that process. */
  static final String FIND_WORKER = "worker=$(($(ps -o ppid= -p $PPID))); ";

  static ProcessBuilder command(String... args) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow"));
    command.addAll(List.of("-cp", LocalLayout.classPath(), Main.class.getName()));
    command.addAll(List.of(args));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().keySet().removeIf(name -> name.startsWith("TIDEWATER_"));
    builder.environment().put("LC_ALL", "C.UTF-8");
    return builder;
  }

  static ProcessBuilder command(LocalCluster cluster, String... args) {
    ProcessBuilder builder = command(args);
    builder.environment().put("TIDEWATER_SERVERS", String.join(",", cluster.addresses()));
    return builder;
  }

  /** Installs the launcher over the classes under test, laid out as in the tarball. */
  static Path launcher(Path parent) throws IOException {
    Path home = Files.createTempDirectory(parent, "home");
    Path lib = Files.createDirectories(home.resolve("build/lib"));
    Files.createSymbolicLink(home.resolve("scripts"), Path.of("../../scripts").toRealPath());
    Files.writeString(lib.resolve("build"), "test");
    Files.write(
        lib.resolve("classpath"),
        Stream.of(LocalLayout.classPath().split(File.pathSeparator, -1))
            .map(entry -> lib.relativize(Path.of(entry).toAbsolutePath()).toString())
            .toList());
    return Files.copy(Path.of("../../tidewater"), home.resolve("tidewater"), COPY_ATTRIBUTES);
  }

  static Run of(String... args) throws Exception {
    return of(command(args), "");
  }

  static Run on(LocalCluster cluster, String input, String... args) throws Exception {
    return of(command(cluster, args), input);
  }

  static Run of(ProcessBuilder builder, String input) throws Exception {
    Process process = builder.start();
    try (ExecutorService pipes = Executors.newCachedThreadPool()) {
      var out = pipes.submit(process.getInputStream()::readAllBytes);
      var err = pipes.submit(process.getErrorStream()::readAllBytes);
      try (OutputStream in = process.getOutputStream()) {
        in.write(input.getBytes(StandardCharsets.UTF_8));
      }
      if (!process.waitFor(90, TimeUnit.SECONDS)) {
        process.destroyForcibly();
        throw new AssertionError("the command did not end");
      }
      return new Run(
          process.exitValue(),
          new String(out.get(), StandardCharsets.UTF_8),
          new String(err.get(), StandardCharsets.UTF_8));
    }
  }

  /** Standard output of a run that must have succeeded. */
  String ok() {
    assertThat(exitCode).as(err).isZero();
    return out;
  }

  JsonNode json() {
    return JsonMapper.shared().readTree(ok());
  }

  /** Checks for a failure that names its cause, with no stack trace. */
  void failedWith(String cause) {
    assertThat(exitCode).isNotZero();
    assertThat(err).contains(cause).doesNotContain("\tat ");
  }
}
