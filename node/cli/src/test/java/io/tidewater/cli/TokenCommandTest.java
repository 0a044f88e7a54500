package io.tidewater.cli;

import static java.nio.file.attribute.PosixFilePermissions.fromString;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.security.TokenFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenCommandTest {
  @Test
  void editsThatRunAtOnceAllTakeEffect(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("tokens.json");
    String[] names = {"a", "b", "c", "d"};
    runAtOnce(file, List.of("add", "--work=mail"), names);
    assertThat(namesIn(file)).containsExactlyInAnyOrder(names);

    runAtOnce(file, List.of("remove"), names);
    assertThat(namesIn(file)).isEmpty();
  }

  @Test
  void aRemovalThroughALinkChangesTheFileThatItNames(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("tokens.json");
    runAtOnce(file, List.of("add", "--work=mail"), "a");
    Path link = Files.createSymbolicLink(folder.resolve("link.json"), file);

    runAtOnce(link, List.of("remove"), "a");
    assertThat(namesIn(file)).isEmpty();
    assertThat(link).isSymbolicLink();
  }

  @Test
  void anEditKeepsWhoMayReadTheFile(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("tokens.json");
    runAtOnce(file, List.of("add", "--work=mail"), "a");
    assertThat(Files.getPosixFilePermissions(file)).isEqualTo(fromString("rw-------"));
    Files.setPosixFilePermissions(file, fromString("rw-r-----"));

    runAtOnce(file, List.of("remove"), "a");
    assertThat(Files.getPosixFilePermissions(file)).isEqualTo(fromString("rw-r-----"));
  }

  @Test
  void aListOrAPatternIsNoQueuesName(@TempDir Path folder) throws Exception {
    String file = "--file=" + folder.resolve("tokens.json");
    for (String queue : List.of("mail,search", "mail.*")) {
      assertThat(Run.command("token", "add", "a", "--produce", queue, file).start().waitFor())
          .isEqualTo(2);
    }
  }

  private static List<String> namesIn(Path file) throws IOException {
    return TokenFile.read(file).tokens().stream().map(TokenFile.Entry::name).toList();
  }

  /** Each gets a process, as a file's lock belongs to a whole process. */
  private static void runAtOnce(Path file, List<String> edit, String... names) throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    List<Process> running = new ArrayList<>();
    for (String name : names) {
      var command = new ArrayList<>(List.of(java, "-cp", classes, Main.class.getName(), "token"));
      command.addAll(edit);
      command.addAll(List.of(name, "--file=" + file));
      running.add(new ProcessBuilder(command).redirectErrorStream(true).start());
    }
    for (Process process : running) {
      try (var output = process.inputReader()) {
        List<String> said = output.lines().toList();
        assertThat(process.waitFor()).as("%s", said).isZero();
      }
    }
  }
}
