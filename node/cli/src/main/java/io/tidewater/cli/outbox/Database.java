package io.tidewater.cli.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;

/**
 * How to reach a PostgreSQL database. No message of this class shows its URL, which may hold a
 * password.
 */
public final class Database {
  /** An {@code @} in the path or in a parameter's name ends a password that was not encoded. */
  private static final Pattern URL =
      Pattern.compile(
          "(?:jdbc:)?postgres(?:ql)?://(?:(?<user>[^:/?]*)(?::(?<password>[^/?]*))?@)?"
              + "(?<hosts>[^/?@]+)/?(?<path>[^?@]*)(?<query>\\?(?:&?\\w++(?:=[^&]*+)?)*&?)?");

  private static final String MALFORMED =
      "must look like postgres://USER:PASSWORD@HOST:PORT/DATABASE, with any / ? @ or % in the"
          + " password percent-encoded";

  /** The driver logs a URL that it refuses. A logger forgets its level unless it is held. */
  private static final Logger DRIVER_LOG = Logger.getLogger("org.postgresql");

  static {
    DRIVER_LOG.setLevel(Level.OFF);
  }

  private final String url;
  private final Properties properties;

  /** The driver would send it as it connects, which a pooler refuses. */
  private final @Nullable String schema;

  /**
   * Takes a URL in the form of libpq or of JDBC.
   *
   * @throws IllegalArgumentException with words that follow the name of the URL's option
   */
  public Database(String given, Map<String, String> environment) {
    Matcher parts = URL.matcher(given);
    if (!parts.matches() || endsPasswordInQuery(parts)) {
      throw new IllegalArgumentException(MALFORMED);
    }
    url = "jdbc:postgresql://" + parts.group("hosts") + "/" + parts.group("path");
    var credentials = new Properties();
    if (environment.containsKey("PGPASSWORD")) {
      credentials.setProperty("password", environment.get("PGPASSWORD"));
    }
    for (String name : new String[] {"user", "password"}) {
      if (parts.group(name) != null) {
        credentials.setProperty(name, decode(parts.group(name)));
      }
    }
    Properties parsed =
        Driver.parseURL(url + Objects.requireNonNullElse(parts.group("query"), ""), credentials);
    if (parsed == null) {
      throw new IllegalArgumentException(MALFORMED);
    }
    properties = DriverParameters.of(parsed, environment);
    schema = (String) properties.remove("currentSchema");
    properties.putIfAbsent("ApplicationName", "tidewater outbox");
    properties.putIfAbsent("socketTimeout", "60");
    // An error's detail may quote a payload.
    properties.putIfAbsent("logServerErrorDetail", "false");
  }

  /** It has no setting yet, not even {@linkplain #useSchema the schema}. */
  Sql connect() throws SQLException {
    return new Sql(Objects.requireNonNull(new Driver().connect(url, properties)));
  }

  /** In the outbox's schema. It leaves nothing behind, so any pooler will do. */
  Sql beginTransaction() throws SQLException {
    Sql sql = connect();
    try {
      sql.connection().setAutoCommit(false);
      useSchema(sql);
      return sql;
    } catch (SQLException e) {
      sql.close();
      throw e;
    }
  }

  /** For the transaction if one is open, and else for the session. */
  void useSchema(Sql sql) throws SQLException {
    if (schema != null) {
      boolean isLocal = !sql.connection().getAutoCommit();
      sql.execute("SELECT set_config('search_path', ?, ?)", schema, isLocal);
    }
  }

  /** Such a URL seems to have no path, and a host follows the {@code @}. */
  private static boolean endsPasswordInQuery(Matcher parts) {
    return parts.group("path").isEmpty()
        && Objects.requireNonNullElse(parts.group("query"), "").matches(".*@[^&]*/.*");
  }

  private static String decode(String encoded) {
    try {
      return URLDecoder.decode(encoded.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException quotesThePassword) {
      throw new IllegalArgumentException(MALFORMED);
    }
  }
}
