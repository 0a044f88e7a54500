package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import io.tidewater.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** A database after {@code tidewater outbox init}, and the relays that a test starts on it. */
final class Outbox implements AutoCloseable {
  final Postgres postgres = new Postgres();
  private final List<Program> programs = new ArrayList<>();

  Outbox() throws IOException, InterruptedException {
    Program init = command("init", "--postgres", postgres.url());
    assertThat(init.awaitExit()).as(init::text).isZero();
  }

  Program startRelay(LocalCluster cluster, String... more) throws IOException {
    String servers = String.join(",", cluster.addresses());
    List<String> words =
        new ArrayList<>(List.of("run", "--postgres", postgres.url(), "--servers", servers));
    words.addAll(List.of(more));
    return command(words.toArray(String[]::new));
  }

  Program command(String... words) throws IOException {
    List<String> command = new ArrayList<>(Main.program());
    command.addAll(1, List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"));
    command.add("outbox");
    command.addAll(List.of(words));
    programs.add(Program.start(Path.of("."), Map.of(), command));
    return programs.getLast();
  }

  /** The job is JSON with single quotes. */
  static void enqueue(Connection connection, String job) throws SQLException {
    try (PreparedStatement call =
        connection.prepareStatement("SELECT tidewater_enqueue(?::jsonb)")) {
      call.setString(1, job.replace('\'', '"'));
      call.execute();
    }
  }

  void commit(String... jobs) throws SQLException {
    try (Connection connection = postgres.connect()) {
      connection.setAutoCommit(false);
      for (String job : jobs) {
        enqueue(connection, job);
      }
      connection.commit();
    }
  }

  /** Until the connection ends, a relay can save jobs, but not delete their rows. */
  Connection holdDeletions() throws SQLException {
    Connection blocker = postgres.connect();
    blocker
        .createStatement()
        .execute(
            """
            SELECT pg_advisory_lock(1);
            CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql
              AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
            CREATE TRIGGER hold BEFORE DELETE ON tidewater_outbox EXECUTE FUNCTION hold()
            """);
    return blocker;
  }

  /** As if {@code init} were that of release 0.5.0, or the cluster's format were held. */
  void keepToClaims() throws SQLException {
    postgres.execute("DROP TABLE tidewater_outbox_receipts");
  }

  /** The relay's metrics that the sample alerts use, each as it begins a line. */
  static List<String> metricsOfAlerts() throws IOException {
    return Pattern.compile("tidewater_outbox_\\w+")
        .matcher(Files.readString(Path.of("../../deploy/alerts.yml")))
        .results()
        .map(match -> "\n" + match.group())
        .toList();
  }

  void awaitRows(int count) throws InterruptedException {
    Api.eventually(() ->
        assertThat(postgres.query("SELECT count(*) FROM tidewater_outbox"))
            .containsExactly("" + count));
  }

  @Override
  public void close() throws IOException {
    programs.forEach(Program::close);
    postgres.close();
  }
}
