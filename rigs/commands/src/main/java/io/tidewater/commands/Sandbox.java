package io.tidewater.commands;

import io.tidewater.bench.report.Figures;
import io.tidewater.bench.run.Endpoint;
import io.tidewater.bench.run.ServerMeter;
import io.tidewater.bench.workload.Workload;
import io.tidewater.cli.Access;
import io.tidewater.cli.ClusterOptions;
import io.tidewater.cli.LocalCluster;
import io.tidewater.cli.Units;
import io.tidewater.cli.UserError;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** A directory and a cluster that last as long as one command, even if it is interrupted. */
final class Sandbox implements AutoCloseable {
  /** The options of every command that starts a cluster to measure it. */
  static final class Options {
    @Option(
        names = "--nodes",
        order = 20,
        paramLabel = "N",
        description = "Nodes to start (default: 3).")
    int nodes = 3;

    @Option(
        names = "--dispatch-nodes",
        order = 21,
        paramLabel = "N",
        description = "Make so many of them dispatchers only, and the rest log nodes only.")
    int dispatchNodes;

    @Option(
        names = "--memory",
        order = 22,
        paramLabel = "SIZE",
        converter = Units.Bytes.class,
        description = "Memory of each node's process.")
    long memoryBytes;

    @Option(names = "--secure", order = 23, description = "Start the nodes with TLS and tokens.")
    boolean secure;

    @Option(
        names = "--dir",
        order = 24,
        paramLabel = "DIR",
        description =
            "A new or empty directory for data, logs and cluster.json (default: a temporary one).")
    @Nullable Path directory;

    @Option(names = "--keep", order = 25, description = "Keep that directory afterwards.")
    boolean keep;

    @Option(
        names = "--jvm-flag",
        order = 26,
        paramLabel = "FLAG",
        description = "Pass this to each node's JVM, as in --jvm-flag=-Xlog:gc. May be repeated.")
    List<String> jvmFlags = new ArrayList<>();

    @Option(
        names = "--server-flag",
        order = 27,
        paramLabel = "FLAG",
        description = "Pass this to each node's server command. May be repeated.")
    List<String> serverFlags = new ArrayList<>();
  }

  static final long DISPATCH_BYTES_MIN = 8_000_000;
  static final long QUOTA_BYTES_MIN = 300_000_000;

  private final Options options;
  private final PrintWriter out;
  private final Path directory;
  private final boolean existed;
  private final List<ProcessHandle> others = ProcessHandle.current().children().toList();
  private final Thread onInterrupt = new Thread(() -> cleanUp(false));
  private @Nullable LocalCluster cluster;
  private boolean wentWell;
  private boolean cleaned;

  Sandbox(Options options, PrintWriter out) throws IOException {
    this.options = options;
    this.out = out;
    Path chosen = options.directory;
    existed = chosen != null && Files.exists(chosen);
    directory =
        chosen == null ? Files.createTempDirectory("tidewater-") : Files.createDirectories(chosen);
    if (childrenOf(directory.toFile()).findAny().isPresent()) {
      throw new UserError(
          "--dir " + directory + " is not empty, and its contents would be deleted");
    }
    Runtime.getRuntime().addShutdownHook(onInterrupt);
  }

  Path scratch() throws IOException {
    return Files.createDirectories(directory.resolve("generators"));
  }

  /** Starts nodes that share a workload's bounds, each getting at least what a node needs. */
  LocalCluster start(Workload workload) throws IOException, InterruptedException {
    int nodes = Math.max(1, options.nodes);
    int dispatchers = options.dispatchNodes > 0 ? options.dispatchNodes : nodes;
    int logs = Math.max(1, nodes - options.dispatchNodes);
    return start(
        Math.max(DISPATCH_BYTES_MIN, workload.dispatchBytes() / dispatchers),
        Math.max(QUOTA_BYTES_MIN, workload.diskBytes() / logs));
  }

  /** The sizes are for each node. */
  LocalCluster start(long dispatchBytes, long quotaBytes) throws IOException, InterruptedException {
    out.printf(
        "Starting %d nodes in %s, each with %s of dispatch memory and a quota of %s%n",
        options.nodes,
        directory,
        Figures.bytes((double) dispatchBytes),
        Figures.bytes((double) quotaBytes));
    if (Files.getFileStore(directory).type().equals("tmpfs")) {
      out.println(
          "That directory is in memory, so fsync costs nothing. To measure a disk, use bench --dir.");
    }
    out.flush();
    LocalCluster started =
        LocalCluster.start(
            new LocalCluster.Settings(directory)
                .nodes(options.nodes)
                .dispatchNodes(options.dispatchNodes)
                .memoryBytes(options.memoryBytes)
                .secure(options.secure)
                .dispatchBytes(dispatchBytes)
                .quotaBytes(quotaBytes)
                .jvmFlags(options.jvmFlags)
                .serverFlags(options.serverFlags));
    cluster = started;
    return started;
  }

  private static Endpoint endpointOf(List<String> servers, Access access, Duration timeout) {
    return new Endpoint(
        servers, 1, access.token(), Objects.toString(access.authority(), ""), timeout.toMillis());
  }

  /** Whether --servers is absent. With it, options that shape a new cluster are refused. */
  static boolean startsOwnCluster(CommandLine.Model.CommandSpec spec, String... shapingOptions) {
    CommandLine.ParseResult given = spec.commandLine().getParseResult();
    if (!given.hasMatchedOption("--servers")) {
      return true;
    }
    Stream.concat(
            Stream.of(
                "--nodes",
                "--dispatch-nodes",
                "--memory",
                "--secure",
                "--jvm-flag",
                "--server-flag"),
            Stream.of(shapingOptions))
        .filter(given::hasMatchedOption)
        .findFirst()
        .ifPresent(option -> {
          throw new CommandLine.ParameterException(
              spec.commandLine(),
              option + " is for a cluster that bench starts, and cannot go with --servers");
        });
    return false;
  }

  static Endpoint endpointOf(ClusterOptions remote) {
    return endpointOf(remote.servers(), remote.access(), remote.timeout());
  }

  static Endpoint endpointOf(LocalCluster cluster) {
    return endpointOf(cluster.addresses(), cluster.access(), Duration.ofMinutes(1));
  }

  ServerMeter meter() {
    return new ServerMeter(() ->
        Stream.ofNullable(cluster)
            .flatMap(started -> started.nodes().stream())
            .map(node -> new ServerMeter.Server(node.pid(), Path.of(node.data())))
            .toList());
  }

  /** Without this, the nodes' logs are kept. */
  void wentWell() {
    wentWell = true;
  }

  @Override
  public void close() throws IOException {
    // A graceful stop matters only to what is kept, and to profilers that write on exit.
    if (cluster != null && (options.keep || !options.jvmFlags.isEmpty())) {
      cluster.close();
    }
    cleanUp(!wentWell);
  }

  private synchronized void cleanUp(boolean keepLogs) {
    if (cleaned) {
      return;
    }
    cleaned = true;
    List<ProcessHandle> children =
        ProcessHandle.current().children().filter(child -> !others.contains(child)).toList();
    children.forEach(ProcessHandle::destroyForcibly);
    children.forEach(child -> child.onExit().join());
    if (!options.keep) {
      childrenOf(directory.toFile())
          .filter(file -> !keepLogs || !file.getName().endsWith(".log"))
          .forEach(Sandbox::delete);
    }
    if (childrenOf(directory.toFile()).findAny().isPresent()) {
      out.println(
          "Kept the nodes' " + (options.keep ? "data and logs" : "logs") + " in " + directory);
      out.flush();
    } else if (!existed) {
      delete(directory.toFile());
    }
  }

  private static Stream<File> childrenOf(File file) {
    return Stream.ofNullable(file.listFiles()).flatMap(Stream::of);
  }

  private static void delete(File file) {
    if (!Files.isSymbolicLink(file.toPath())) {
      childrenOf(file).forEach(Sandbox::delete);
    }
    file.delete();
  }
}
