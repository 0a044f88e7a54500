package io.tidewater.server.node;

import io.tidewater.control.Pacing;
import java.util.List;

/**
 * How a node is configured.
 *
 * @param id 0 for the one in its data directory, or else a random one
 * @param address the native {@code host:port} at which others reach it
 * @param seeds addresses of nodes through which it finds its cluster; its own may be among them
 * @param holdsFormat keeps the cluster at a format that the last release reads
 */
public record NodeSettings(
    int id,
    String address,
    String http,
    String zone,
    boolean log,
    boolean dispatch,
    List<String> seeds,
    long diskQuotaBytes,
    long logMemoryBytes,
    long dispatchMemoryBytes,
    Pacing pacing,
    boolean holdsFormat) {
  public NodeSettings {
    if (id < 0) {
      throw new IllegalArgumentException("a node's ID must be positive, got " + id);
    }
    seeds = List.copyOf(seeds);
  }

  /** For a simulated node, which takes every path that it can. */
  public NodeSettings(
      int id,
      String address,
      String http,
      String zone,
      boolean log,
      boolean dispatch,
      List<String> seeds,
      long diskQuotaBytes,
      long logMemoryBytes,
      long dispatchMemoryBytes) {
    this(
        id,
        address,
        http,
        zone,
        log,
        dispatch,
        seeds,
        diskQuotaBytes,
        logMemoryBytes,
        dispatchMemoryBytes,
        Pacing.DEFAULT,
        /* holdsFormat= */ false);
  }
}
