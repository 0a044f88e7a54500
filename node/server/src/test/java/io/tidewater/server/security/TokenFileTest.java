package io.tidewater.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenFileTest {
  private static final String SECRET = "0123456789abcdef";

  @Test
  void aFileThatHoldsNullLeavesTheTokensAsTheyWere(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("tokens.json");
    var entry =
        new TokenFile.Entry("a", SECRET, List.of(), List.of(), List.of(), List.of(), List.of());
    new TokenFile(SECRET, List.of(entry)).write(file);
    Security security = new Security(null, file, "localhost");
    Files.writeString(file, "null\n");
    assertThat(security.reload()).isFalse();
    assertThat(security.tokens().bySecret(SECRET)).isNotNull();
    assertThat(security.turnsClientsAway()).isTrue();

    new TokenFile(SECRET, List.of(entry)).write(file);
    security.reload();
    assertThat(security.turnsClientsAway()).isFalse();
  }

  @Test
  void aPreviousSecretIsValidUntilItsTimeThoughTheFileStaysAsItIs(@TempDir Path folder)
      throws Exception {
    Path file = folder.resolve("tokens.json");
    var previous = new TokenFile.Previous(SECRET, Instant.now().plusSeconds(2));
    var entry =
        new TokenFile.Entry("a", SECRET, List.of(), List.of(), List.of(), List.of(), List.of());
    new TokenFile(SECRET, List.of(entry.withSecrets(SECRET + "new", previous))).write(file);
    Security security = new Security(null, file, "localhost");
    assertThat(security.tokens().byName("a")).hasSize(2);

    Thread.sleep(Duration.between(Instant.now(), previous.until()).plusMillis(10));

    assertThat(security.tokens().bySecret(SECRET)).as("before any reload").isNull();
    assertThat(security.reload()).isTrue();
    assertThat(security.tokens().bySecret(SECRET)).isNull();
    assertThat(security.tokens().bySecret(SECRET + "new")).isNotNull();
  }

  @Test
  void nodesThatAreAStepApartAcceptEachOtherAndInTheEndNotTheOldSecret() {
    TokenFile file = new TokenFile(SECRET, List.of());
    for (int step = 1; step <= 3; step++) {
      TokenFile next = file.rotatedByAStep();
      assertThat(file.clusterSecrets()).contains(next.clusterSecret());
      assertThat(next.clusterSecrets()).contains(file.clusterSecret());
      file = next;
    }
    assertThat(file.clusterSecrets()).hasSize(1).doesNotContain(SECRET);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "work": ["mail"], "work": ["*"] | line 2: not valid JSON, or a field is given twice
          "work": ["mail"],               | line 2: not valid JSON
          "works": ["mail"]               | unknown field works
          "0123456789abcdef": []          | expected JSON with cluster_secret
          """)
  void aMistakeIsNamedAndNoSecretIsQuoted(String fields, String message, @TempDir Path folder)
      throws IOException {
    String json =
        """
        {"cluster_secret": "%1$s", "tokens": [
          {"name": "a", "secret": "%1$s", %2$s}]}
        """
            .formatted(SECRET, fields);
    Path file = Files.writeString(folder.resolve("tokens.json"), json);

    assertThatThrownBy(() -> TokenFile.read(file))
        .hasMessageContaining(message)
        .hasMessageNotContainingAny(SECRET, "line -1");
  }
}
