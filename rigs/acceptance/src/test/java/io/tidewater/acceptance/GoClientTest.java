package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The Go client passes its own tests, and installs and runs as its page in the manual says. */
@ExtendWith(SharedCluster.class)
class GoClientTest {
  private static final Path SOURCES = Path.of("../../client/go").toAbsolutePath();
  private static final Map<String, String> OFFLINE = Map.of("GOPROXY", "off", "CGO_ENABLED", "0");

  private static final String RECIPES_HEAD =
      """
      package main
      import ("bytes"; "context"; "errors"; "net/http"; "os"; "time"; "tidewater")
      """;

  @TempDir private Path directory;

  @Test
  void itsOwnTestsPass() throws Exception {
    Program.run(SOURCES, OFFLINE, "go", "test", "-count=1", "-timeout=2m", ".");
  }

  @Test
  void theManualsProgramRunsFromThePackage(LocalCluster cluster) throws Exception {
    ClientPackages.install();
    String commands = blocksIn("sh").getFirst();
    assertRuns(cluster, commands.replace("PACKAGES", "'" + ClientPackages.DIRECTORY + "'"));
  }

  @Test
  void theManualsProgramRunsFromAGitUrl(LocalCluster cluster) throws Exception {
    // Go takes no file URL, so git is told to read a local repository in place of the remote one.
    String repository =
        """
        mkdir -p ../repository/client && cp -R '%s' ../repository/client
        (cd ../repository && git init -q -b main && git add . && git -c user.name=test -c user.email=test@example.com commit -qm test)
        export GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0="url.file://$PWD/../repository.insteadOf" GIT_CONFIG_VALUE_0=https://git.invalid/tidewater
        export GIT_ALLOW_PROTOCOL=file:https GOMODCACHE="$PWD/../modules" GOFLAGS=-modcacherw
        """
            .formatted(SOURCES);
    String commands =
        blocksIn("sh").get(1).replace("HOST", "git.invalid").replace("PATH", "tidewater");
    assertRuns(cluster, repository + commands);
  }

  private void assertRuns(LocalCluster cluster, String installation) throws Exception {
    List<String> code = blocksIn("go");
    String type = UUID.randomUUID().toString();
    Path module = Files.createDirectory(directory.resolve("module"));
    Files.writeString(
        module.resolve("main.go"),
        code.getFirst()
            .replaceAll("127\\.0\\.0\\.1:\\d+", cluster.nodes().getFirst().http())
            .replace("\"greet\"", '"' + type + '"'));
    Files.writeString(
        module.resolve("recipes.go"), RECIPES_HEAD + String.join("", code.subList(1, code.size())));
    String build = "go mod init example\n" + installation + "go build -buildvcs=false";
    Program.run(module, OFFLINE, "sh", "-ec", build);
    try (Program program = Program.start(module, Map.of(), List.of("./example"))) {
      Api.eventually(() -> assertThat(program.said("Hello,")).containsExactly("world"));
      program.process().toHandle().destroy();
      assertThat(program.awaitExit()).as(program::text).isZero();
    }
  }

  private static List<String> blocksIn(String language) throws IOException {
    return Pattern.compile("(?s)```" + language + "\n(.*?)```")
        .matcher(Files.readString(Path.of("../../docs/using/go-client.md")))
        .results()
        .map(block -> block.group(1))
        .toList();
  }
}
