package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Runs the filter with which the manual copies purged jobs back. */
class UndoPurgeTest {
  @Test
  void aSnoozedJobKeepsItsTime() throws Exception {
    String page = Files.readString(Path.of("../../docs/operating/disaster.md"));
    Matcher filter = Pattern.compile("jq -cs '(.*?)'").matcher(page);
    assertThat(filter.find()).isTrue();

    Process jq = new ProcessBuilder("jq", "-cs", filter.group(1) + " | .due_at_ms").start();
    try (var input = jq.outputWriter()) {
      input.write("{\"due_at_ms\": 1} {\"due_at_ms\": 2, \"next_attempt_at_ms\": 9}");
    }
    try (var output = jq.inputReader()) {
      assertThat(output.lines()).containsExactly("1", "9");
    }
  }
}
