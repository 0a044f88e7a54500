package io.tidewater.cli;

import io.tidewater.protocol.access.Token;
import io.tidewater.server.MemoryPlan;
import io.tidewater.server.security.Tls;
import io.tidewater.server.security.TokenFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ports, directories and command lines of a {@link LocalCluster}'s nodes. */
final class LocalLayout {
  static final String HOST = "127.0.0.1";
  private static final String RIGS = ".*/tidewater-(bench|chaos|commands)-[^/]*";
  private static final int SEEDS_MAX = 3;

  private final LocalCluster.Settings settings;
  private final MemoryPlan memory;
  private final int firstPort;
  private final Access access;

  LocalLayout(LocalCluster.Settings settings) throws IOException {
    this.settings = settings;
    if (settings.nodes < 1 || settings.nodes > 1_000) {
      throw UserError.misuse("--nodes must be from 1 to 1000, got " + settings.nodes);
    }
    if (settings.dispatchNodes < 0 || settings.dispatchNodes >= settings.nodes) {
      throw UserError.misuse("--dispatch-nodes must leave at least one of the --nodes for the log");
    }
    int ports = 2 * settings.nodes;
    if (settings.firstPort < 0 || settings.firstPort + ports > 65_536) {
      throw UserError.misuse("--port must be from 1 to " + (65_536 - ports) + ", or 0 for any");
    }
    memory = MemoryPlan.of(settings.memoryBytes, settings.dispatchBytes, settings.nodes);
    firstPort = settings.firstPort == 0 ? FreePorts.find(ports) : settings.firstPort;
    for (int port = firstPort; port < firstPort + ports; port++) {
      if (!FreePorts.isFree(port)) {
        throw new UserError("port " + port + " is already in use; choose other ports with --port");
      }
    }
    access = settings.secure ? makeSecrets() : Access.OPEN;
  }

  private Access makeSecrets() throws IOException {
    Certificates.openOrCreate(certificates()).issue(HOST, Duration.ofDays(365));
    if (!Files.exists(tokens())) {
      List<String> all = List.of(Token.EVERY_QUEUE);
      var entry = new TokenFile.Entry("dev", TokenFile.newSecret(), all, all, all, all, List.of());
      new TokenFile(TokenFile.newSecret(), List.of(entry)).write(tokens());
    }
    return new Access(
        TokenFile.read(tokens()).tokens().getFirst().secret(),
        certificates().resolve(Tls.AUTHORITY));
  }

  private Path certificates() {
    return settings.directory.resolve("certs");
  }

  private Path tokens() {
    return settings.directory.resolve("tokens.json");
  }

  Access access() {
    return access;
  }

  List<Integer> ids() {
    return IntStream.rangeClosed(1, settings.nodes).boxed().toList();
  }

  int logNodes() {
    return settings.nodes - settings.dispatchNodes;
  }

  int copies() {
    return logNodes() < 3 ? 1 : 3;
  }

  String addressOf(int id) {
    return HOST + ":" + (firstPort + 2 * id - 2);
  }

  /** A node's HTTP port is by default the one after its native port. */
  String httpOf(int id) {
    return (settings.secure ? "https://" : "http://") + HOST + ":" + (firstPort + 2 * id - 1);
  }

  Path dataOf(int id) {
    return settings.directory.resolve("node" + id);
  }

  private static void addPath(List<String> command, String flag, @Nullable Path path) {
    if (path != null) {
      command.addAll(List.of(flag, path.toAbsolutePath().toString()));
    }
  }

  List<String> commandOf(int id) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        memory.jvmFlags(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), settings.nodes)));
    if (settings.nodes > Math.max(SEEDS_MAX, Runtime.getRuntime().availableProcessors())) {
      // Each would optimise the same code, which takes more than its part of a core for minutes.
      command.add("-XX:TieredStopAtLevel=1");
    }
    command.addAll(settings.jvmFlags);
    command.addAll(
        List.of("-cp", classPath(entry -> !entry.matches(RIGS)), Main.class.getName(), "server"));
    command.addAll(List.of("--id", Integer.toString(id), "--data", dataOf(id).toString()));
    command.addAll(List.of("--listen", addressOf(id), "--join", seeds()));
    command.addAll(List.of("--memory", Long.toString(memory.totalBytes())));
    command.addAll(List.of("--dispatch-memory", Long.toString(memory.dispatchBytes())));
    if (settings.quotaBytes > 0) {
      command.addAll(List.of("--disk-quota", Long.toString(settings.quotaBytes)));
    }
    if (settings.dispatchNodes > 0) {
      command.addAll(List.of("--roles", id <= logNodes() ? "log" : "dispatch"));
    }
    addPath(command, "--primary-token-file", settings.primary.tokenFile());
    addPath(command, "--primary-ca", settings.primary.authority());
    if (settings.secure) {
      command.addAll(
          List.of(
              "--tls", certificates().resolve(HOST).toString(), "--tokens", tokens().toString()));
    }
    command.addAll(settings.serverFlags);
    return command;
  }

  private String seeds() {
    return ids().stream().limit(SEEDS_MAX).map(this::addressOf).collect(Collectors.joining(","));
  }

  /** Absolute, so that the command works from any directory. */
  static String classPath() {
    return classPath(_ -> true);
  }

  private static String classPath(Predicate<String> wanted) {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .filter(wanted)
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
