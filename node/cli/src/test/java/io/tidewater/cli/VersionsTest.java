package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A package that keeps its number is not replaced by an upgrade. */
class VersionsTest {
  private static final Path ROOT = Path.of("../..");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          client/js/package.json       | "version": "(.+)"
          client/js/package-lock.json  | @tidewater/client",\\s+"version": "(.+)"
          client/python/pyproject.toml | version = "(.+)"
          deploy/kubernetes.yaml       | image: tidewater:(.+)
          docs/using/java-client.md          | tidewater-client</artifactId><version>(.+?)<
          node/gateway/src/main/resources/io/tidewater/gateway/web/openapi.yaml | (?m)^  version: (.+)
          """)
  void everyPackageHasTheBuildsVersion(String file, String pattern) throws IOException {
    String built = find("pom.xml", "<version>(.+?)<").getFirst();
    assertThat(find(file, pattern)).containsOnly(built);
  }

  private static List<String> find(String file, String pattern) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(ROOT.resolve(file)))
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
