package io.tidewater.recipes;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

final class ManualTest {
  private static final Path PAGE = Programs.ROOT.resolve("docs/using/recipes.md");
  private static final Pattern SOURCE_LINK = Pattern.compile("]\\((\\.\\./\\.\\./examples/.+?)\\)");

  @Test
  void eachBlockOfCodeIsPartOfTheFileThatIsLinkedLastAboveIt() throws IOException {
    String[] proseAndCode = Files.readString(PAGE).split("(?m)^```.*\n", -1);
    assertThat(proseAndCode).hasSizeGreaterThan(1);
    String source = "";
    for (int code = 1; code < proseAndCode.length; code += 2) {
      for (var link : SOURCE_LINK.matcher(proseAndCode[code - 1]).results().toList()) {
        source = link.group(1);
      }
      assertThat(unindented(Files.readString(PAGE.resolveSibling(source))))
          .as(source)
          .containsSequence(unindented(proseAndCode[code]));
    }
  }

  private static List<String> unindented(String text) {
    return text.lines().map(String::strip).toList();
  }
}
