package io.tidewater.recipes;

import com.zaxxer.hikari.HikariDataSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.util.FileSystemUtils;

/** A PostgreSQL server in a temporary folder. It listens on a socket there, and needs no port. */
final class Postgres implements AutoCloseable {
  /** PostgreSQL refuses to run as root. */
  private static final boolean IS_ROOT = "root".equals(System.getProperty("user.name"));

  private final String programs =
      Programs.run(Programs.ROOT, List.of(Programs.ROOT + "/scripts/find-postgres"));
  private final HikariDataSource pool = new HikariDataSource();
  private final Path folder;

  Postgres() {
    try {
      folder = Files.createTempDirectory("postgres-");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (IS_ROOT) {
      Programs.run(folder, List.of("chown", "nobody", "."));
    }
    run(
        "initdb",
        "-D",
        "data",
        "-U",
        "test",
        "-A",
        "trust",
        "-E",
        "UTF8",
        "--no-locale",
        "--no-sync");
    String options = "-h '' -p 5432 -k '" + folder + "' -c fsync=off";
    run("pg_ctl", "start", "-D", "data", "-l", "log", "-o", options);
    pool.setJdbcUrl(url());
  }

  /** Runs one of the recipes' SQL files. */
  void load(String file) throws IOException {
    client().sql(Files.readString(Path.of("src/main/resources", file))).update();
  }

  String url() {
    return "jdbc:postgresql://localhost/postgres?user=test&sslmode=disable"
        + "&socketFactory=org.newsclub.net.unix.AFUNIXSocketFactory$FactoryArg&socketFactoryArg="
        + folder.resolve(".s.PGSQL.5432");
  }

  JdbcClient client() {
    return JdbcClient.create(pool);
  }

  Connection begin() throws SQLException {
    Connection connection = pool.getConnection();
    connection.setAutoCommit(false);
    return connection;
  }

  @Override
  public void close() throws IOException {
    pool.close();
    run("pg_ctl", "stop", "-D", "data", "-m", "immediate");
    FileSystemUtils.deleteRecursively(folder);
  }

  private void run(String program, String... arguments) {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"));
    }
    command.add(programs + "/" + program);
    command.addAll(List.of(arguments));
    Programs.run(folder, command);
  }
}
