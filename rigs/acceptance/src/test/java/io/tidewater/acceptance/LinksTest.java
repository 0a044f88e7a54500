package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class LinksTest {
  private static final Path ROOT = Path.of("../..");
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^```.*?^```");
  private static final Pattern LINK = Pattern.compile("]\\(([^)\\s]+)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");

  @Test
  void everyRelativeLinkAndAnchorOfTheManualResolves() throws IOException {
    var pages = new ArrayList<>(List.of(ROOT.resolve("README.md"), ROOT.resolve("CHANGELOG.md")));
    try (var docs = Files.walk(ROOT.resolve("docs"))) {
      docs.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
    }
    var sound = new ArrayList<String>();
    var broken = new ArrayList<String>();
    for (Path page : pages) {
      for (String target : find(LINK, page)) {
        URI link = URI.create(target);
        if (!link.isAbsolute()) {
          (resolves(page, link) ? sound : broken).add(ROOT.relativize(page) + ": " + link);
        }
      }
    }
    assertThat(broken).isEmpty();
    assertThat(sound).isNotEmpty();
  }

  private static boolean resolves(Path page, URI link) throws IOException {
    Path file = link.getPath().isEmpty() ? page : page.resolveSibling(link.getPath());
    return Files.exists(file)
        && (link.getFragment() == null || anchorsOf(file).contains(link.getFragment()));
  }

  /** The anchors that GitHub gives to a page's headings. */
  private static List<String> anchorsOf(Path page) throws IOException {
    return find(HEADING, page).stream()
        .map(text -> text.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static List<String> find(Pattern pattern, Path page) throws IOException {
    String prose = CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
    return pattern.matcher(prose).results().map(match -> match.group(1)).toList();
  }
}
