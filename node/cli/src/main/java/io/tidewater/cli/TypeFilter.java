package io.tidewater.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Narrows a command to one queue, one type, or both. */
class TypeFilter extends QueueFilter {
  @Option(
      names = {"-t", "--type"},
      paramLabel = "NAME",
      description = "Only this type.")
  private @Nullable String type;

  final String typeOrAll() {
    return nameOrAll("--type", type);
  }
}
