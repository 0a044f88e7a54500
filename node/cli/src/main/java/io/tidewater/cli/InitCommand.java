package io.tidewater.cli;

import io.tidewater.server.Founder;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    header = "Found a cluster, once.",
    description = {
      "Start the first nodes with `tidewater server --join A,B,C`, then run this against one of"
          + " them. It returns when that node serves."
    })
final class InitCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private Output output = new Output();

  @Option(
      names = "--copies",
      paramLabel = "N",
      description = "Replicas of each job: 3 (the default), 5, or 1 for development.")
  private int copies = 3;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Log nodes to wait for before laying out shards (default: --copies).")
  private int nodes;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String address = cluster.servers().getFirst();
    Instant deadline = Instant.now().plus(cluster.timeout());
    try (Founder founder = cluster.access().founder()) {
      if (!founder.found(address, copies, Math.max(nodes, copies), deadline)) {
        throw new UserError(address + " belongs to a cluster already; nothing was changed");
      }
      String waitsFor = founder.whyNotReady(address);
      while (waitsFor != null && Instant.now().isBefore(deadline)) {
        Thread.sleep(100);
        waitsFor = founder.whyNotReady(address);
      }
      boolean ready = waitsFor == null;
      output.print(
          json -> json.writeBooleanProperty("founded", true).writeBooleanProperty("ready", ready),
          ready
              ? "Founded a cluster at " + address + ". It takes jobs."
              : "Founded a cluster at %s. It takes jobs once %d log nodes have joined."
                  .formatted(address, Math.max(nodes, copies)));
    }
    return 0;
  }
}
