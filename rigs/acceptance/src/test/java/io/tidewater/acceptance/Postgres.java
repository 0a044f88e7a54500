package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A PostgreSQL server on loopback, which asks for a password. */
final class Postgres implements AutoCloseable {
  private final Path folder = Files.createTempDirectory("postgres-");
  private final int port = LocalCluster.findFreePorts(1);
  private final String programs;

  Postgres() throws IOException, InterruptedException {
    try (Program finder =
        Program.start(Path.of("."), Map.of(), List.of("../../scripts/find-postgres"))) {
      assertThat(finder.awaitExit()).as(finder::text).isZero();
      programs = finder.text().strip();
    }
    Files.writeString(folder.resolve("password"), "se+cr@t");
    if (isRoot()) {
      Program.run(folder, Map.of(), "chown", "-R", "nobody", ".");
    }
    run("initdb -D data -U test -A scram-sha-256 --pwfile password -E UTF8 --no-locale --no-sync");
    Files.writeString(
        folder.resolve("data/postgresql.auto.conf"),
        "listen_addresses = '127.0.0.1'\nunix_socket_directories = ''\nport = " + port);
    start();
  }

  String url() {
    return "postgres://test:se+cr%40t@127.0.0.1:" + port + "/postgres";
  }

  Connection connect() throws SQLException {
    return connect("postgres");
  }

  Connection connect(String database) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/" + database, "test", "se+cr@t");
  }

  /** The first column of each row. */
  List<String> query(String sql) {
    try (Connection connection = connect();
        ResultSet rows = connection.createStatement().executeQuery(sql)) {
      List<String> values = new ArrayList<>();
      while (rows.next()) {
        values.add(rows.getString(1));
      }
      return values;
    } catch (SQLException e) {
      throw new AssertionError(sql, e);
    }
  }

  void execute(String sql) throws SQLException {
    try (Connection connection = connect()) {
      connection.createStatement().execute(sql);
    }
  }

  /** Gives its port. */
  int askForNoPassword() throws IOException, InterruptedException {
    Files.writeString(folder.resolve("data/pg_hba.conf"), "host all all 127.0.0.1/32 trust");
    run("pg_ctl restart -D data -l log");
    return port;
  }

  void start() throws IOException, InterruptedException {
    run("pg_ctl start -D data -l log");
  }

  /** Every process ends at once, with no checkpoint, so the next start is a recovery. */
  void crash() throws IOException, InterruptedException {
    run("pg_ctl stop -D data -m immediate");
  }

  @Override
  public void close() throws IOException {
    try {
      crash();
      Program.run(Path.of("."), Map.of(), "rm", "-r", folder.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run(String command) throws IOException, InterruptedException {
    List<String> words = new ArrayList<>();
    if (isRoot()) {
      words.addAll(List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"));
    }
    List<String> given = List.of(command.split(" ", -1));
    words.add(programs + "/" + given.getFirst());
    words.addAll(given.subList(1, given.size()));
    Program.run(folder, Map.of(), words.toArray(String[]::new));
  }

  /** PostgreSQL refuses to run as root. */
  private static boolean isRoot() {
    return "root".equals(System.getProperty("user.name"));
  }
}
