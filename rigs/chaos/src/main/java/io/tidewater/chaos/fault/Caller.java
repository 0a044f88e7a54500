package io.tidewater.chaos.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The far end of a connection on loopback. A node that carries a client's connection on greets as a
 * client, so only Linux can tell whether the caller is the load, which runs in this process.
 */
final class Caller {
  private final String ports;
  private @Nullable Boolean isLoad;

  Caller(int port, int calledPort) {
    ports = " *\\d+: \\w+:%04X \\w+:%04X .*".formatted(port, calledPort);
  }

  synchronized boolean isLoad() throws IOException {
    if (isLoad == null) {
      isLoad = isOpenHere("tcp6") || isOpenHere("tcp");
    }
    return isLoad;
  }

  private boolean isOpenHere(String table) throws IOException {
    Path sockets = Path.of("/proc/net", table);
    if (!Files.exists(sockets)) {
      return false;
    }
    try (Stream<String> lines = Files.lines(sockets);
        Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
      List<String> names =
          lines
              .filter(Pattern.compile(ports).asMatchPredicate())
              .map(line -> "socket:[" + line.strip().split(" +", -1)[9] + "]")
              .toList();
      return open.map(Caller::target).anyMatch(names::contains);
    }
  }

  private static String target(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString();
    } catch (IOException e) {
      return ""; // It has just been closed.
    }
  }
}
