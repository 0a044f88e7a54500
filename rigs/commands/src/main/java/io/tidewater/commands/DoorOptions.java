package io.tidewater.commands;

import io.tidewater.bench.web.Door;
import io.tidewater.cli.UserError;
import picocli.CommandLine.Option;

/** Chooses how a benchmark's producers reach the queue. */
final class DoorOptions {
  @Option(
      names = "--door",
      order = 3,
      paramLabel = "java|http|sqs",
      description =
          "What producers use (default: java). Over http and sqs they send one job a request, as a web tier does.")
  private Door.Protocol protocol = Door.Protocol.JAVA;

  @Option(
      names = "--connections",
      order = 4,
      paramLabel = "kept|new|resumed",
      description =
          "Over http and sqs: keep connections (default), open one for each job, or open one and resume a TLS session.")
  private Door.Connections connections = Door.Connections.KEPT;

  @Option(
      names = "--token-name",
      order = 5,
      paramLabel = "NAME",
      description = "The name of --token, with which sqs signs its requests (default: dev).")
  private String tokenName = "dev";

  Door door(boolean pooled) {
    Door door = new Door(protocol, connections, tokenName);
    if (!door.overHttp() && connections != Door.Connections.KEPT) {
      throw UserError.misuse("--connections needs --door http or sqs");
    }
    if (door.overHttp() && pooled) {
      throw UserError.misuse("--pooled needs --door java");
    }
    return door;
  }
}
