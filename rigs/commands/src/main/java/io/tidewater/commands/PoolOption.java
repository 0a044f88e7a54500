package io.tidewater.commands;

import io.tidewater.bench.run.Endpoint;
import io.tidewater.cli.UserError;
import picocli.CommandLine.Option;

/** Lets a benchmark use small clusters side by side, as the control for one large cluster. */
final class PoolOption {
  @Option(
      names = "--pooled",
      order = 99,
      paramLabel = "N",
      description =
          "Take each N of --servers, in order, as a cluster of its own. The clusters share the clients evenly, and are judged as one.")
  private int nodesEach;

  Endpoint applyTo(Endpoint endpoint) {
    if (nodesEach < 0 || (nodesEach > 0 && endpoint.servers().size() % nodesEach != 0)) {
      throw UserError.misuse(
          "--pooled must divide the number of --servers, %d, got %d"
              .formatted(endpoint.servers().size(), nodesEach));
    }
    return nodesEach == 0 ? endpoint : endpoint.pooled(nodesEach);
  }

  boolean isGiven() {
    return nodesEach != 0;
  }
}
