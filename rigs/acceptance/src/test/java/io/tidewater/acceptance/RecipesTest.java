package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs the manual's recipes that are not in Java. Their queues are named in their sources. */
@ExtendWith(SharedCluster.class)
class RecipesTest {
  private static final Path SOURCES = Path.of("../../examples/recipes/src/main").toAbsolutePath();
  private static final Map<String, String> PACKAGES = Map.of("PYTHONPATH", ".", "GEM_PATH", "gems");

  @BeforeAll
  static void install() throws Exception {
    ClientPackages.install();
    // Node.js looks for packages beside the script.
    Files.copy(SOURCES.resolve("js/fan-out.mjs"), ClientPackages.DIRECTORY.resolve("fan-out.mjs"));
  }

  @Test
  void editsAreIndexedInOrder(LocalCluster cluster) throws Exception {
    try (Program program = start("python3", SOURCES + "/python/ordered_edits.py", urlOf(cluster))) {
      Api.eventually(
          () -> assertThat(program.said("indexed")).containsExactly("first", "second", "third"));
    }
  }

  @Test
  void anImportIsItsWorkspacesAndHasALowPriority(LocalCluster cluster) throws Exception {
    String url = urlOf(cluster);
    String ruby = SOURCES + "/ruby/workspace_import.rb";
    Program.run(ClientPackages.DIRECTORY, PACKAGES, "ruby", ruby, url, "ruby");
    var offline = Map.of("GOPROXY", "off", "CGO_ENABLED", "0");
    Program.run(SOURCES.resolve("go"), offline, "go", "run", ".", url, "go");

    Api api = new Api(cluster);
    for (String workspace : List.of("ruby", "go")) {
      var last = api.get("/v1/jobs/" + workspace + "%2Fmessage-6000?queue=search").ok();
      assertThat(last.get("tenant").asString()).isEqualTo(workspace);
      assertThat(last.get("priority").asString()).isEqualTo("low");
    }
    var purged = api.remove("/v1/purge", "{'queue':'search'}").ok();
    assertThat(purged.get("purged").asInt()).isEqualTo(12_000);
  }

  @Test
  void aPostReachesEachMemberAndThenFinishes(LocalCluster cluster) throws Exception {
    assertFansOut(cluster, "node", "fan-out.mjs");
    assertFansOut(cluster, "python3", SOURCES + "/python/fan_out.py");
  }

  private static void assertFansOut(LocalCluster cluster, String language, String script)
      throws Exception {
    String post = "news-of-" + language;
    try (Program program = start(language, script, urlOf(cluster), post)) {
      Api.eventually(() -> assertThat(program.said(post + " reached")).endsWith("all"));
      assertThat(program.said(post + " reached")).containsOnly("ann", "bo", "cy", "all");
      program.process().toHandle().destroy();
      assertThat(program.awaitExit()).as(program::text).isZero();
    }
  }

  private static Program start(String... command) throws IOException {
    return Program.start(ClientPackages.DIRECTORY, PACKAGES, List.of(command));
  }

  private static String urlOf(LocalCluster cluster) {
    return cluster.nodes().getFirst().http();
  }
}
