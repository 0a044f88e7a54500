package io.tidewater.acceptance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** The Node.js and Python packages, built and installed as a user would. */
final class ClientPackages {
  private ClientPackages() {}

  /** Puts these programs of {@code conformance/} beside them. */
  static void install(Path directory, String... drivers) throws IOException, InterruptedException {
    Program.run(Path.of("."), Map.of(), "../../scripts/client-packages", directory.toString());
    Program.run(
        directory,
        Map.of(),
        "sh",
        "-c",
        "npm install --prefix . --offline --no-audit --no-fund ./*.tgz && python3 -m pip install --no-index --target . ./*.whl");
    for (String driver : drivers) {
      Files.copy(Path.of("conformance", driver), directory.resolve(driver));
    }
  }
}
