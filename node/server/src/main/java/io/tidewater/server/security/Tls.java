package io.tidewater.server.security;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Instant;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's TLS contexts, from PEM files in one folder. Whoever holds a certificate of the cluster's
 * authority counts as a node. Thread-safe.
 */
public final class Tls {
  public static final String AUTHORITY = "ca.pem";
  public static final String CERTIFICATE = "node.pem";
  public static final String KEY = "node-key.pem";

  private static final Logger LOG = LoggerFactory.getLogger(Tls.class);

  private record Loaded(
      TlsFiles files,
      SslContext nativePort,
      SslContext httpPort,
      SslContext dialling,
      Instant expiry) {}

  private final Path folder;
  private volatile Loaded loaded;
  private String lastProblem = "";

  static {
    // The JDK would refuse a caller that names a host with an underscore, and a node needs no name.
    System.setProperty("jdk.tls.server.disableExtensions", "server_name");
  }

  Tls(Path folder) throws IOException {
    this.folder = folder;
    loaded = load(folder, TlsFiles.read(folder), false);
  }

  /** It asks for a certificate, which peers have and clients do not. */
  public SslContext nativePort() {
    return new RenewableContext(() -> loaded.nativePort());
  }

  public SslContext httpPort() {
    return new RenewableContext(() -> loaded.httpPort());
  }

  /** It presents this node's certificate, and checks the other's host name. */
  public SslContext dialling() {
    return new RenewableContext(() -> loaded.dialling());
  }

  /** When the certificate in use, or its authority, runs out. */
  public Instant expiry() {
    return loaded.expiry();
  }

  /** New connections use the files as they are now, unless those would not work. Open ones stay. */
  synchronized void reload() {
    try {
      TlsFiles latest = TlsFiles.read(folder);
      if (!latest.equals(loaded.files())) {
        loaded = load(folder, latest, true);
        LOG.info("Loaded a certificate from {}, valid until {}", folder, expiry());
      }
      lastProblem = "";
    } catch (IOException e) {
      if (!e.toString().equals(lastProblem)) {
        lastProblem = e.toString();
        LOG.warn("Keeping the present certificate: {}", e.getMessage());
      }
    }
  }

  private static Loaded load(Path folder, TlsFiles files, boolean verify) throws IOException {
    try {
      if (verify) {
        files.verify();
      }
      return new Loaded(
          files, files.nativePort(), files.httpPort(), files.dialling(), files.expiry());
    } catch (SSLException | CertificateException | IllegalArgumentException e) {
      throw new IOException("cannot use the TLS files in " + folder + ": " + e.getMessage(), e);
    }
  }
}
