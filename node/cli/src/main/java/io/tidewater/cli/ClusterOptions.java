package io.tidewater.cli;

import io.tidewater.client.Tidewater;
import io.tidewater.transport.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command reaches a running cluster. */
public final class ClusterOptions {
  @Option(
      names = {"-s", "--servers"},
      split = ",",
      paramLabel = "HOST:PORT",
      order = 100,
      defaultValue = "${env:TIDEWATER_SERVERS:-127.0.0.1:" + ServerOptions.DEFAULT_PORT + "}",
      description = "Native ports of some nodes (default: $TIDEWATER_SERVERS, or 127.0.0.1:7400).")
  private List<String> servers = new ArrayList<>();

  @Option(
      names = "--token",
      paramLabel = "SECRET",
      order = 101,
      description = "Default: $TIDEWATER_TOKEN, which other users cannot see in `ps`.")
  private String token = Objects.requireNonNullElse(System.getenv("TIDEWATER_TOKEN"), "");

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      order = 102,
      defaultValue = "${env:TIDEWATER_TLS_CA}",
      description = "Use TLS, and trust this certificate (default: $TIDEWATER_TLS_CA).")
  private @Nullable Path authority;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      order = 103,
      description = "How long to keep trying each request (default: 30s).")
  private Duration timeout = Duration.ofSeconds(30);

  public List<String> servers() {
    servers.forEach(Addresses::parse);
    return servers;
  }

  public Access access() {
    return new Access(token, authority);
  }

  public Tidewater.Builder client() throws IOException {
    return access().client(servers()).timeout(timeout);
  }

  public Duration timeout() {
    return timeout;
  }

  /** What another command needs in order to reach this cluster, for a shell. It has no token. */
  String asArguments() {
    return " --servers "
        + quoted(String.join(",", servers))
        + (authority == null ? "" : " --tls-ca " + quoted(authority.toString()));
  }

  static String quoted(String word) {
    return word.matches("[\\w.,:/-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
