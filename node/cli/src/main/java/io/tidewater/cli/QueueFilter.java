package io.tidewater.cli;

import io.tidewater.protocol.Limits;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Narrows a command to one queue. */
class QueueFilter {
  @Option(
      names = {"-q", "--queue"},
      paramLabel = "NAME",
      description = "Only this queue.")
  private @Nullable String queue;

  final boolean namesQueue() {
    return queue != null;
  }

  final String queueOrAll() {
    return nameOrAll("--queue", queue);
  }

  /** An empty name, as from an unset shell variable, must not select everything. */
  static String nameOrAll(String flag, @Nullable String name) {
    String problem = name == null ? null : Limits.checkName(flag, name);
    if (problem != null) {
      throw UserError.misuse(problem);
    }
    return name == null ? "" : name;
  }
}
