package io.tidewater.cli.outbox;

import static java.util.Map.entry;

import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.postgresql.PGProperty;

/**
 * Puts libpq's parameters and variables into the JDBC driver's terms, or refuses them. The driver
 * skips a name that it does not know, and so would connect in clear in spite of it.
 */
final class DriverParameters {
  private static final Map<String, String> DRIVER_NAMES =
      Map.of(
          "application_name", "ApplicationName",
          "channel_binding", "channelBinding",
          "connect_timeout", "connectTimeout",
          "gssencmode", "gssEncMode",
          "keepalives", "tcpKeepAlive",
          "krbsrvname", "kerberosServerName",
          "load_balance_hosts", "loadBalanceHosts",
          "require_auth", "requireAuth",
          "sslnegotiation", "sslNegotiation",
          "target_session_attrs", "targetServerType");

  /** By the driver's name of a parameter. Only a primary can delete rows. */
  private static final Map<String, Map<String, String>> DRIVER_VALUES =
      Map.of(
          "tcpKeepAlive", Map.of("0", "false", "1", "true"),
          "loadBalanceHosts", Map.of("disable", "false", "random", "true"),
          "targetServerType",
              Map.of("any", "primary", "read-write", "primary", "master", "primary"));

  private static final Map<String, List<String>> CHOICES =
      Map.of(
          "sslmode", List.of("disable", "allow", "prefer", "require", "verify-ca", "verify-full"),
          "channelBinding", List.of("disable", "prefer", "require"),
          "gssEncMode", List.of("disable", "allow", "prefer", "require"),
          "targetServerType", List.of("primary", "preferPrimary"));

  /** The variables that bear on a connection's safety. The URL's own parameters prevail. */
  private static final Map<String, String> NAMES_BY_VARIABLE =
      Map.ofEntries(
          entry("PGCHANNELBINDING", "channelBinding"),
          entry("PGGSSENCMODE", "gssEncMode"),
          entry("PGREQUIREAUTH", "requireAuth"),
          entry("PGSSLCERT", "sslcert"),
          entry("PGSSLKEY", "sslkey"),
          entry("PGSSLMODE", "sslmode"),
          entry("PGSSLNEGOTIATION", "sslNegotiation"),
          entry("PGSSLROOTCERT", "sslrootcert"));

  private static final List<String> UNMET_VARIABLES =
      List.of("PGREQUIRESSL", "PGSERVICE", "PGSSLCRL", "PGSSLCRLDIR", "PGSSLMINPROTOCOLVERSION");

  private DriverParameters() {}

  /**
   * @param given a URL's parameters, under libpq's names or the driver's
   * @throws IllegalArgumentException if the driver cannot do as they or the environment demand
   */
  static Properties of(Properties given, Map<String, String> environment) {
    var parameters = new Properties();
    for (String name : given.stringPropertyNames()) {
      String known = DRIVER_NAMES.getOrDefault(name, name);
      if (PGProperty.forName(known) == null) {
        throw new IllegalArgumentException("has the parameter " + name + ", which is unsupported");
      }
      String value = given.getProperty(name);
      value = DRIVER_VALUES.getOrDefault(known, Map.of()).getOrDefault(value, value);
      Object other = parameters.setProperty(known, value);
      if (other != null && !other.equals(value)) {
        throw new IllegalArgumentException("sets " + known + " twice, under two names");
      }
    }
    if (Set.of("", "true").contains(parameters.getProperty("ssl", "false"))) {
      parameters.putIfAbsent("sslmode", "verify-full");
    }
    addEnvironment(parameters, environment);
    followRootCertificate(parameters);
    parameters.putIfAbsent("targetServerType", "primary");
    CHOICES.forEach((name, choices) -> {
      if (parameters.containsKey(name)
          && choices.stream().noneMatch(parameters.getProperty(name)::equalsIgnoreCase)) {
        throw new IllegalArgumentException(
            "needs " + name + " to be one of " + String.join(", ", choices));
      }
    });
    return parameters;
  }

  private static void addEnvironment(Properties parameters, Map<String, String> environment) {
    for (String variable : UNMET_VARIABLES) {
      if (!environment.getOrDefault(variable, "").isEmpty()) {
        throw new IllegalArgumentException(
            "cannot be used while " + variable + " is set, which is unsupported");
      }
    }
    NAMES_BY_VARIABLE.forEach((variable, name) -> {
      if (!environment.getOrDefault(variable, "").isEmpty()) {
        parameters.putIfAbsent(name, environment.get(variable));
      }
    });
  }

  /** libpq checks the server's certificate against a root that it is given. */
  private static void followRootCertificate(Properties parameters) {
    String root = parameters.getProperty("sslrootcert");
    if ("system".equals(root)) {
      parameters.remove("sslrootcert");
      parameters.setProperty("sslmode", "verify-full");
      parameters.putIfAbsent("sslfactory", "org.postgresql.ssl.DefaultJavaSSLFactory");
    } else if (root != null && "require".equals(parameters.getProperty("sslmode"))) {
      parameters.setProperty("sslmode", "verify-ca");
    }
  }
}
