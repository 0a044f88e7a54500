package io.tidewater.cli.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.Driver;

/**
 * How to reach a PostgreSQL database. No message of this class shows its URL, which may hold a
 * password.
 */
public final class Database {
  private static final Pattern URL =
      Pattern.compile(
          "(?:jdbc:)?postgres(?:ql)?://(?:(?<user>[^:/?]*)(?::(?<password>[^/?]*))?@)?"
              + "(?<hosts>[^/?@]+)/?(?<rest>.*)");

  private final String url;
  private final Properties properties = new Properties();

  /** Takes a URL in the form of libpq or of JDBC. */
  public Database(String given) {
    Matcher parts = URL.matcher(given);
    url =
        parts.matches()
            ? "jdbc:postgresql://" + parts.group("hosts") + "/" + parts.group("rest")
            : "";
    if (Driver.parseURL(url, null) == null) {
      throw new IllegalArgumentException("not a URL of PostgreSQL");
    }
    String password = System.getenv("PGPASSWORD");
    if (password != null) {
      properties.setProperty("password", password);
    }
    for (String name : new String[] {"user", "password"}) {
      if (parts.group(name) != null) {
        properties.setProperty(
            name, URLDecoder.decode(parts.group(name).replace("+", "%2B"), UTF_8));
      }
    }
    properties.setProperty("ApplicationName", "tidewater outbox");
    properties.setProperty("socketTimeout", "60");
    // An error's detail may quote a payload.
    properties.setProperty("logServerErrorDetail", "false");
  }

  Connection connect() throws SQLException {
    return Objects.requireNonNull(new Driver().connect(url, properties));
  }
}
