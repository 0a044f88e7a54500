package io.tidewater.server.security;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenFileTest {
  private static final String SECRET = "0123456789abcdef";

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
