package io.tidewater.acceptance;

import io.tidewater.cli.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the tests in {@code js/}. They need Node.js, and Chromium on the path or in {@code
 * CHROMIUM}.
 */
@ExtendWith(SharedCluster.class)
class JavaScriptTest {
  @BeforeAll
  static void install() throws Exception {
    run(Map.of(), "npm", "ci", "--prefer-offline", "--no-audit", "--no-fund", "--ignore-scripts");
    ClientPackages.install();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sqs.test.js",
        "tracing.test.js",
        "dashboard.test.js",
        "dashboard-faults.test.js",
        "dashboard-history.test.js",
        "dashboard-tenants.test.js",
        "dashboard-truth.test.js",
        "dashboard-verdicts.test.js"
      })
  void passes(String file, LocalCluster cluster) throws Exception {
    run(
        Map.of(
            "TIDEWATER_HTTP",
            cluster.nodes().getFirst().http(),
            "TIDEWATER_PACKAGES",
            ClientPackages.DIRECTORY.toString()),
        "node",
        "--test",
        "--test-timeout=240000",
        file);
  }

  private static void run(Map<String, String> environment, String... command) throws Exception {
    Program.run(Path.of("js"), environment, command);
  }
}
