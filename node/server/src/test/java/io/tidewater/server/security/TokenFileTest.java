package io.tidewater.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    Security security = new Security(null, file);
    Files.writeString(file, "null\n");
    assertThat(security.reloadTokens()).isFalse();
    assertThat(security.tokens().bySecret(SECRET)).isNotNull();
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
