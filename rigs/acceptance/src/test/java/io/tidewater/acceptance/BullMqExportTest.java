package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the manual's export script on a stand-in for BullMQ. */
class BullMqExportTest {
  private static final String BULLMQ =
      """
      const later = (Date.now() + 3600000) * 4096;
      const jobs = [
        { id: 'plain', attemptsMade: 0, score: later },
        { id: 'next', repeatJobKey: 'k', attemptsMade: 0, score: later },
        { id: 'retry', repeatJobKey: 'k', attemptsMade: 1, processedOn: 1, score: later },
        { id: 'snoozed', repeatJobKey: 'k', attemptsMade: 0, processedOn: 1, score: later },
        { id: 'overdue', repeatJobKey: 'k', attemptsMade: 0, score: 4096 },
        { id: 'waiting', repeatJobKey: 'k', attemptsMade: 0, score: null },
      ];
      class Queue {  getJobs() { return jobs; } toKey() {} close() {} }
      class Redis { zscore(_, id) { return jobs.find((job) => job.id === id).score; } quit() {} }
      """;

  @Test
  void idsNameTheirQueueAndOnlyASchedulersNextTickIsLeftOut(@TempDir Path folder) throws Exception {
    String page = Files.readString(Path.of("../../docs/using/migrating.md"));
    int start = page.indexOf("// node export.mjs");
    String script = page.substring(start, page.indexOf("```", start));
    Path file = folder.resolve("export.mjs");
    Files.writeString(file, BULLMQ + script.replaceAll("(?m)^import .*", ""));

    Process node =
        new ProcessBuilder("node", file.toString(), "slow", "mail")
            .redirectErrorStream(true)
            .start();
    try (var output = node.inputReader()) {
      List<String> ids =
          output.lines().map(line -> line.replaceAll(".*bullmq:slow:(\\w+).*", "$1")).toList();
      assertThat(ids).containsExactly("plain", "retry", "snoozed", "overdue", "waiting");
    }
    assertThat(node.waitFor()).isZero();
  }
}
