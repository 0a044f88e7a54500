package io.tidewater.server;

import io.tidewater.server.net.NetLimits;
import io.tidewater.server.runtime.Descriptors;
import io.tidewater.transport.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that one node is told at its start. Addresses are {@code host:port}.
 *
 * @param id 0 draws one at the first start
 * @param advertise where others reach {@code listen}; its host also names the HTTP port
 * @param seeds members of the cluster, or of the one about to be founded
 * @param diskQuotaBytes 0 takes four fifths of the file system
 * @param connectionsMax for each of the two ports; 0 derives it from the memory and the limit on
 *     open files
 * @param tlsFolder holds what {@code tidewater certs} writes
 * @param insecure allows listening beyond loopback without TLS and tokens
 * @param holdsFormat keeps the cluster at a format that the last release reads
 */
public record ServerConfig(
    Path data,
    int id,
    String listen,
    String advertise,
    String httpListen,
    String zone,
    boolean log,
    boolean dispatch,
    List<String> seeds,
    long diskQuotaBytes,
    MemoryPlan memory,
    int connectionsMax,
    @Nullable Path tlsFolder,
    @Nullable Path tokensFile,
    boolean insecure,
    boolean holdsFormat,
    PrimaryAccess primary) {
  private static final long QUOTA_BYTES_MIN = 128 << 20;

  public ServerConfig {
    for (String seed : seeds) {
      if (Addresses.parse(seed).getHostString().matches(".*[\\s;].*")) {
        throw new IllegalArgumentException(
            "--join needs commas between its addresses, got \"" + seed + "\"");
      }
    }
    if (id < 0) {
      throw new IllegalArgumentException("--id must be positive, got " + id);
    }
    if (diskQuotaBytes != 0 && diskQuotaBytes < QUOTA_BYTES_MIN) {
      throw new IllegalArgumentException(
          "--disk-quota must be at least 128 MiB, got " + diskQuotaBytes + " bytes");
    }
    for (String address : List.of(listen, httpListen)) {
      if (!resolve(address).isLoopbackAddress()
          && !insecure
          && (tlsFolder == null || tokensFile == null)) {
        throw new IllegalArgumentException(
            ("refusing to listen on %s, which is beyond loopback, without both --tls and --tokens."
                    + " `tidewater certs` and `tidewater token` make them; --insecure does without")
                .formatted(address));
      }
    }
    if (Set.of("0.0.0.0", "::").contains(Addresses.parse(advertise).getHostString())) {
      throw new IllegalArgumentException(
          "others cannot reach " + advertise + "; give this node's address with --advertise");
    }
    connectionsMax = NetLimits.connectionsFor(connectionsMax, memory.totalBytes(), Descriptors.MAX);
  }

  /** A small node that is its own seed, on free loopback ports, to run inside another program. */
  public static ServerConfig alone(Path data, long diskQuotaBytes) throws IOException {
    InetAddress loopback = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
    try (ServerSocket own = new ServerSocket(0, 1, loopback);
        ServerSocket http = new ServerSocket(0, 1, loopback)) {
      String address = "127.0.0.1:" + own.getLocalPort();
      return new ServerConfig(
          data,
          /* id= */ 1,
          /* listen= */ address,
          /* advertise= */ address,
          /* httpListen= */ "127.0.0.1:" + http.getLocalPort(),
          /* zone= */ "",
          /* log= */ true,
          /* dispatch= */ true,
          /* seeds= */ List.of(address),
          diskQuotaBytes,
          MemoryPlan.of(/* totalBytes= */ 384 << 20, /* dispatchBytes= */ 16 << 20, 1),
          /* connectionsMax= */ 0,
          /* tlsFolder= */ null,
          /* tokensFile= */ null,
          /* insecure= */ false,
          /* holdsFormat= */ false,
          PrimaryAccess.NONE);
    }
  }

  private static InetAddress resolve(String address) {
    String host = Addresses.parse(address).getHostString();
    try {
      return InetAddress.getByName(host);
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException("cannot listen on " + address + ": unknown host", e);
    }
  }

  /** Under the least quota, the log's segments would be too small for the largest job. */
  long quotaBytesOn(long fileSystemBytes) {
    return diskQuotaBytes > 0 ? diskQuotaBytes : Math.max(QUOTA_BYTES_MIN, fileSystemBytes / 5 * 4);
  }

  String advertisedHost() {
    return Addresses.parse(advertise).getHostString();
  }

  /** The base URL at which others reach the HTTP port. */
  public String httpUrl() {
    return (tlsFolder == null ? "http://" : "https://")
        + advertise.substring(0, advertise.lastIndexOf(':') + 1)
        + Addresses.parse(httpListen).getPort();
  }
}
