package io.tidewater.recipes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.embedded.EmbeddedTidewater;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OutboxTest {
  @AutoClose private final Postgres postgres = new Postgres();
  @AutoClose private final EmbeddedTidewater node = EmbeddedTidewater.start();
  private final List<Process> relays = new ArrayList<>();
  private final Path log;

  /** A second job for one row would have another key. */
  private final Map<JobKey, String> ran = new ConcurrentHashMap<>();

  OutboxTest(@TempDir Path folder) {
    log = folder.resolve("relays.log");
  }

  @BeforeEach
  void start() throws IOException {
    postgres.load("outbox.sql");
    node.client().worker(Outbox.QUEUE).onAny(job -> ran.put(job.key(), job.text())).start();
  }

  @AfterEach
  void killRelays() throws InterruptedException {
    for (Process relay : relays) {
      relay.destroyForcibly().waitFor();
    }
    relays.clear();
  }

  @Test
  void nothingIsLostOrDoubledWhenTheRelayDiesBetweenTheSendAndTheDelete() throws Exception {
    List<String> payloads = IntStream.range(0, 1_000).mapToObj(n -> "event " + n).toList();
    commit(payloads);
    try (Connection db = postgres.begin();
        var statement = db.createStatement()) {
      // This lets the relay lock its rows, but not delete them.
      statement.execute("LOCK outbox IN SHARE MODE");
      startRelay();
      awaitCount(
          "pg_locks WHERE relation = 'outbox'::regclass AND mode = 'RowExclusiveLock' AND NOT granted",
          1);
      Waits.untilDrained(node, Outbox.QUEUE);
      killRelays();
    }
    assertThat(ran).as("jobs that finished while their rows stayed").hasSize(200);
    assertThat(count("outbox")).isEqualTo(1_000);

    startRelay();
    startRelay();
    awaitCount("outbox", 0);
    Waits.untilDrained(node, Outbox.QUEUE);
    assertThat(ran.values()).containsExactlyInAnyOrderElementsOf(payloads);
  }

  @Test
  void aJobFollowsItsCommitHoweverLateAndNeverARollback() throws Exception {
    startRelay();
    try (Connection late = postgres.begin();
        Connection undone = postgres.begin()) {
      Outbox.add(late, "event", "late");
      Outbox.add(undone, "event", "undone");
      commit(List.of("prompt"));
      awaitCount("outbox", 0);
      Waits.untilDrained(node, Outbox.QUEUE);
      assertThat(ran.values()).containsExactly("prompt");
      undone.rollback();
      late.commit();
    }
    awaitCount("outbox", 0);
    Waits.untilDrained(node, Outbox.QUEUE);
    assertThat(ran.values()).containsExactlyInAnyOrder("prompt", "late");
  }

  @Test
  void theTableRefusesWhatTidewaterWouldAndTheRelayKeepsARefusedRow() throws Exception {
    List<String> tooLong = List.of("x".repeat(Limits.PAYLOAD_BYTES_MAX + 1));
    assertThatThrownBy(() -> commit(tooLong)).hasMessageContaining("outbox_payload_check");

    postgres.client().sql("ALTER TABLE outbox DROP CONSTRAINT outbox_payload_check").update();
    commit(tooLong);
    startRelay();
    assertThat(relays.getFirst().waitFor()).isNotZero();
    assertThat(log).content().contains("payload must be at most");
    assertThat(count("outbox")).isOne();
  }

  private void commit(List<String> payloads) throws SQLException {
    try (Connection db = postgres.begin()) {
      for (String payload : payloads) {
        Outbox.add(db, "event", payload);
      }
      db.commit();
    }
  }

  private void startRelay() throws IOException {
    relays.add(
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                Outbox.class.getName(),
                node.address(),
                postgres.url())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
            .start());
  }

  private void awaitCount(String rows, int expected) throws IOException {
    Waits.until(() -> count(rows) == expected || !relays.stream().allMatch(Process::isAlive));
    assertThat(relays).as("%s", Files.readString(log)).allMatch(Process::isAlive);
  }

  private int count(String rows) {
    return postgres.client().sql("SELECT count(*) FROM " + rows).query(Integer.class).single();
  }
}
