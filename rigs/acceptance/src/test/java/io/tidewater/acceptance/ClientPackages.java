package io.tidewater.acceptance;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;

/**
 * The clients' packages, built and installed as a user would, beside {@code conformance/}'s
 * programs.
 */
final class ClientPackages {
  static final Path DIRECTORY = Path.of("target", "clients-" + UUID.randomUUID()).toAbsolutePath();

  private static boolean isInstalled;

  private ClientPackages() {}

  /** Does its work once for all the tests of a process. */
  static synchronized void install() throws IOException, InterruptedException {
    if (isInstalled) {
      return;
    }
    Program.run(Path.of("."), Map.of(), "../../scripts/client-packages", DIRECTORY.toString());
    Program.run(Path.of("."), Map.of(), "cp", "-R", "conformance/.", DIRECTORY.toString());
    for (Client client : Client.values()) {
      Program.run(DIRECTORY, Map.of(), "sh", "-c", client.installation());
    }
    isInstalled = true;
  }
}
