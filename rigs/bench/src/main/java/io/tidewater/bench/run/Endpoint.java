package io.tidewater.bench.run;

import io.tidewater.client.Tidewater;
import java.nio.file.Path;
import java.util.List;

/**
 * How to reach a cluster.
 *
 * @param token empty for none
 * @param authorityFile the certificate to trust; empty for no TLS
 * @param timeoutMillis for an operator's calls; a workload's sends are tried until the run ends
 */
public record Endpoint(
    List<String> servers, String token, String authorityFile, long timeoutMillis) {
  public Tidewater.Builder client() {
    Tidewater.Builder builder = Tidewater.builder(servers).token(token);
    return authorityFile.isEmpty() ? builder : builder.tls(Path.of(authorityFile));
  }

  /** Leaves out the token. */
  @Override
  public String toString() {
    return String.join(",", servers);
  }
}
