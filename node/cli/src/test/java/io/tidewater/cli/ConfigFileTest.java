package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigFileTest {
  private final Path file;

  ConfigFileTest(@TempDir Path folder) {
    file = folder.resolve("node.conf");
  }

  private Map<String, String> read(String text) throws IOException {
    return ConfigFile.read(
        Files.writeString(file, text), Set.of("--data", "--disk-quota")::contains);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "data = /x y  # fast disk",
        "data=/x y\t; fast disk",
        "data: /x y // fast disk",
        "\uFEFF# A node\r\n\r\n  data = \"/x y\" # quoted \r\n",
        "data\u00A0= '/x y'"
      })
  void aLineAsPeopleWriteItReadsLikeACleanOne(String text) throws IOException {
    assertThat(read(text)).isEqualTo(Map.of("--data", "/x y"));
  }

  @Test
  void quotesKeepEveryCharacter() throws IOException {
    assertThat(read("data = \"/x #1 $y\"")).isEqualTo(Map.of("--data", "/x #1 $y"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          data =                 | data has no value
          data = # none          | data has no value
          data = /x# fast        | nothing here is expanded
          data = ~/x             | nothing here is expanded
          data = $HOME/x         | nothing here is expanded
          data = "/x             | stray quote
          data = /x \\           | nothing here is expanded
          disk_quota = 2GB       | disk_quota is set twice
          dta = /x               | unknown setting: dta
          [node]                 | expected name = value
          """)
  void aLineWithTwoReadingsIsNamed(String line, String problem) {
    assertThatThrownBy(() -> read("disk-quota = 1GB\n" + line))
        .hasMessageContainingAll("line 2", problem);
  }

  @Test
  void aDirectoryThatWasMadeWithTheCommentInItsNameIsNotLeftBehind() throws IOException {
    Path made = Files.createDirectory(file.resolveSibling("x  # fast disk"));
    assertThatThrownBy(() -> read("data = " + made)).hasMessageContaining(made + " exists");
  }

  @Test
  void anotherEncodingIsNamed() throws IOException {
    Files.writeString(file, "data = /x", StandardCharsets.UTF_16);
    assertThatThrownBy(() -> ConfigFile.read(file, _ -> true))
        .hasMessageContaining("save it as UTF-8");
  }
}
