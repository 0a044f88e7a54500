package io.tidewater.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "dev",
    header = "Run a cluster on this machine until interrupted.",
    description = {
      "Starts one process a node on loopback, writes DIR/cluster.json, and prints a line that"
          + " starts with `ready`. An existing DIR is reopened. A node that dies stays dead."
    })
final class DevCommand implements Callable<Integer> {
  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Default: as many as DIR has, or 3. Fewer than 3 keep one copy of each job.")
  private @Nullable Integer nodes;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "For data and logs (default: ${DEFAULT-VALUE}).")
  private Path directory = Path.of("tidewater-dev");

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "The first port; each node takes a native and an HTTP one (default: ${DEFAULT-VALUE}; 0 finds free ones).")
  private int port = ServerOptions.DEFAULT_PORT;

  @Option(
      names = "--memory",
      converter = Units.Bytes.class,
      paramLabel = "SIZE",
      description = "For each node's process.")
  private long memoryBytes;

  @Option(
      names = "--dispatch-memory",
      converter = Units.Bytes.class,
      paramLabel = "SIZE",
      description = "For each node's jobs on their way to workers.")
  private long dispatchBytes;

  @Option(
      names = "--disk-quota",
      converter = Units.Bytes.class,
      paramLabel = "SIZE",
      description = "For each node's data directory.")
  private long quotaBytes;

  @Option(
      names = "--dispatch-nodes",
      paramLabel = "N",
      description = "Run the roles apart: the last N nodes only dispatch, and the rest only log.")
  private int dispatchNodes;

  @Option(
      names = "--secure",
      description = "Use TLS and tokens, from DIR/certs and DIR/tokens.json, which it makes.")
  private boolean secure;

  @Option(
      names = "--jvm-flag",
      paramLabel = "FLAG",
      description = "One more option for each node's JVM.")
  private List<String> jvmFlags = new ArrayList<>();

  @Mixin private final PrimaryOptions primary = new PrimaryOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    int existing = LocalCluster.nodesIn(directory);
    var settings =
        new LocalCluster.Settings(directory)
            .nodes(Objects.requireNonNullElse(nodes, existing > 0 ? existing : 3))
            .dispatchNodes(dispatchNodes)
            .firstPort(port)
            .memoryBytes(memoryBytes)
            .dispatchBytes(dispatchBytes)
            .quotaBytes(quotaBytes)
            .secure(secure)
            .primary(primary.access())
            .jvmFlags(jvmFlags);
    try (LocalCluster cluster = LocalCluster.start(settings)) {
      System.out.printf(
          "ready: %d nodes; servers %s; HTTP and dashboard %s%n",
          cluster.nodes().size(),
          String.join(",", cluster.addresses().stream().limit(3).toList()),
          cluster.nodes().getFirst().http());
      System.out.flush();
      for (LocalCluster.Node node : cluster.nodes()) {
        var _ =
            cluster
                .processOf(node.id())
                .onExit()
                .thenAccept(ended -> report(cluster, node.id(), ended));
      }
      new CountDownLatch(1).await();
    }
    return 0;
  }

  private static void report(LocalCluster cluster, int id, Process ended) {
    if (ended.exitValue() != 0) {
      System.err.printf(
          "node %d ended with code %d; see %s%n", id, ended.exitValue(), cluster.logOf(id));
    }
  }
}
