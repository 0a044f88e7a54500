package io.tidewater.acceptance;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** Three real nodes, started once for all tests. Each test keeps to a queue of its own. */
final class SharedCluster implements ParameterResolver {
  private record Running(LocalCluster cluster, Path directory) implements AutoCloseable {
    @Override
    public void close() throws IOException {
      cluster.close();
      try (Stream<Path> files = Files.walk(directory)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          // The logs stay, to explain a failure.
          if (Files.isRegularFile(file) && !file.toString().endsWith(".log")) {
            Files.delete(file);
          }
        }
      }
    }
  }

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    return parameter.getParameter().getType() == LocalCluster.class;
  }

  @Override
  public LocalCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
    return context
        .getRoot()
        .getStore(ExtensionContext.Namespace.GLOBAL)
        .computeIfAbsent(Running.class, _ -> start(), Running.class)
        .cluster();
  }

  private static Running start() {
    try {
      Path directory = Files.createTempDirectory(Path.of("target"), "cluster");
      return new Running(
          LocalCluster.start(
              new LocalCluster.Settings(directory).memoryBytes(512 << 20).quotaBytes(1 << 30)),
          directory);
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("the cluster did not start", e);
    }
  }
}
