package io.tidewater.bench.run;

import io.tidewater.client.Tidewater;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * How to reach a cluster.
 *
 * @param clusters more than 1 if the servers are, in order, equal parts of so many clusters
 * @param token empty for none
 * @param authorityFile the certificate to trust; empty for no TLS
 * @param timeoutMillis for an operator's calls; a workload's sends are tried until the run ends
 */
public record Endpoint(
    List<String> servers, int clusters, String token, String authorityFile, long timeoutMillis) {
  /** The same servers, as independent clusters of this size that share a run's clients. */
  public Endpoint pooled(int nodesEach) {
    return new Endpoint(servers, servers.size() / nodesEach, token, authorityFile, timeoutMillis);
  }

  /** A client of each cluster. */
  List<Tidewater.Builder> clients() {
    return servers.stream()
        .gather(Gatherers.windowFixed(servers.size() / clusters))
        .map(some -> new Endpoint(some, 1, token, authorityFile, timeoutMillis).client())
        .toList();
  }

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
