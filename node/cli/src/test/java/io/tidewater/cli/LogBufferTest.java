package io.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.gateway.metrics.LogLines;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogBufferTest {
  private static final String OTHER = "2026-01-01T00:00:00.000Z INFO Replica - " + "x".repeat(959);
  private static final String AUDIT = "2026-01-01T00:00:00.000Z INFO audit - " + "x".repeat(961);
  private static final int LINES = LogBuffer.BYTES_MAX / 1_000;

  @Test
  void anUnreadLogHoldsUpNobodyAndEachLineIsLaterReadOrCounted() throws IOException {
    Pipe pipe = Pipe.open();
    var counts = new LogLines();
    var buffer = new LogBuffer(new PrintStream(Channels.newOutputStream(pipe.sink())), counts);
    var log = new PrintStream(buffer, true, UTF_8);
    for (String line : List.of(OTHER, AUDIT)) {
      for (int i = 0; i < LINES; i++) {
        log.println(line);
      }
    }
    buffer.drain();
    assertThat(counts.waiting.sum()).isGreaterThan(LINES / 2);

    List<String> read = new ArrayList<>();
    try (var in =
        new BufferedReader(new InputStreamReader(Channels.newInputStream(pipe.source()), UTF_8))) {
      do {
        read.add(in.readLine());
      } while (!read.getLast().contains("WARN"));
    }
    long audits = read.stream().filter(AUDIT::equals).count();
    long others = read.stream().filter(OTHER::equals).count();
    assertThat(audits).as("a flood of other lines leaves them room").isGreaterThan(LINES / 3);
    assertThat(audits + others + 1).isEqualTo(read.size());
    assertThat(counts.droppedAudit.sum()).isPositive().isEqualTo(LINES - audits);
    assertThat(counts.droppedOther.sum()).isEqualTo(LINES - others);
    assertThat(read.getLast())
        .contains("so %d lines".formatted(2 * LINES - audits - others))
        .endsWith("%d of them audit lines".formatted(LINES - audits));
  }
}
