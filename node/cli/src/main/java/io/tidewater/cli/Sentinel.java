package io.tidewater.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * An idle process beside a worker's commands, which shares their fate. If it has died, a signal to
 * every process, as from systemd, may have cut them short too. If the worker is killed, it kills
 * them, since their jobs will run elsewhere.
 */
final class Sentinel {
  private static final String SCRIPT =
      "trap '' PIPE; groups=; while read -r line; do groups=$line; echo; done; kill -s KILL -- $groups";

  private final Process process;
  private final Set<String> groups = new HashSet<>();

  Sentinel() throws IOException {
    process =
        new ProcessBuilder(Sessions.leading(List.of("/bin/sh", "-c", SCRIPT)))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    if (!answers()) {
      throw new IOException("cannot run /bin/sh");
    }
  }

  synchronized void watch(Process leader) {
    groups.add("-" + leader.pid());
    answers();
  }

  /** Returns whether the sentinel has outlived the command. */
  synchronized boolean forget(Process leader) {
    groups.remove("-" + leader.pid());
    return answers();
  }

  boolean isAlive() {
    return process.isAlive();
  }

  /** One that has been signalled may still seem alive, but never answers. */
  private boolean answers() {
    try {
      String line = String.join(" ", groups) + "\n";
      process.getOutputStream().write(line.getBytes(StandardCharsets.US_ASCII));
      process.getOutputStream().flush();
      return process.getInputStream().read() >= 0;
    } catch (IOException e) {
      return false;
    }
  }
}
