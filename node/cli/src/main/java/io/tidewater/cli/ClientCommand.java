package io.tidewater.cli;

import io.tidewater.client.Tidewater;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command that works on a running cluster. */
abstract class ClientCommand implements Callable<Integer> {
  @Mixin final Output output = new Output();
  @Mixin private final ClusterOptions cluster = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Tidewater client = cluster.client().connect()) {
      return run(client) ? 0 : 1;
    }
  }

  ClusterOptions cluster() {
    return cluster;
  }

  Duration timeout() {
    return cluster.timeout();
  }

  /** Returns whether it succeeded. */
  abstract boolean run(Tidewater client) throws IOException, InterruptedException;
}
