package io.tidewater.server.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLException;

/**
 * A node's TLS contexts, from PEM files in one folder. Whoever holds a certificate of the cluster's
 * authority counts as a node.
 *
 * @param nativePort asks for a certificate, which peers have and clients do not
 * @param dialling presents this node's certificate, and checks the other's host name
 */
public record Tls(SslContext nativePort, SslContext httpPort, SslContext dialling) {
  public static final String AUTHORITY = "ca.pem";
  public static final String CERTIFICATE = "node.pem";
  public static final String KEY = "node-key.pem";

  static Tls load(Path folder) throws IOException {
    for (String name : List.of(AUTHORITY, CERTIFICATE, KEY)) {
      if (!Files.isReadable(folder.resolve(name))) {
        throw new IOException(
            "cannot read " + folder.resolve(name) + "; `tidewater certs` makes it");
      }
    }
    var authority = folder.resolve(AUTHORITY).toFile();
    var certificate = folder.resolve(CERTIFICATE).toFile();
    var key = folder.resolve(KEY).toFile();
    try {
      return new Tls(
          SslContextBuilder.forServer(certificate, key)
              .trustManager(authority)
              .clientAuth(ClientAuth.OPTIONAL)
              .build(),
          SslContextBuilder.forServer(certificate, key).build(),
          SslContextBuilder.forClient()
              .keyManager(certificate, key)
              .trustManager(authority)
              .endpointIdentificationAlgorithm("HTTPS")
              .build());
    } catch (SSLException | IllegalArgumentException e) {
      throw new IOException("cannot use the TLS files in " + folder + ": " + e.getMessage(), e);
    }
  }
}
