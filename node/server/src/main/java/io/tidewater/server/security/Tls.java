package io.tidewater.server.security;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Set;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's TLS contexts, from PEM files in one folder. Thread-safe. */
public final class Tls {
  public static final String AUTHORITY = "ca.pem";
  public static final String CERTIFICATE = "node.pem";
  public static final String KEY = "node-key.pem";

  /** Certificates that no longer pass as a node's. The file may be missing. */
  public static final String REVOKED = "revoked.pem";

  /** As a certificate's CN or OU, it says that this is a node's. */
  public static final String NODE_NAME = "Tidewater node";

  private static final Logger LOG = LoggerFactory.getLogger(Tls.class);

  private record Loaded(
      TlsFiles files,
      SslContext nativePort,
      SslContext httpPort,
      SslContext dialling,
      NodeTrust trust,
      Instant expiry) {}

  private final Path folder;
  private final String host;
  private volatile Loaded loaded;
  private String lastProblem = "";

  static {
    // The JDK would refuse a caller that names a host with an underscore, and a node needs no name.
    System.setProperty("jdk.tls.server.disableExtensions", "server_name");
  }

  Tls(Path folder, String host) throws IOException {
    this.folder = folder;
    this.host = host;
    loaded = load(TlsFiles.read(folder), null);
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

  /** Why one of the authority's certificates does not pass as a node's, or null. */
  @Nullable String objectionTo(X509Certificate peer) {
    return loaded.trust().objectionTo(peer);
  }

  /** New connections use the files as they are now, unless those would not work. Open ones stay. */
  synchronized void reload() {
    try {
      TlsFiles latest = TlsFiles.read(folder);
      if (!latest.equals(loaded.files())) {
        loaded = load(latest, loaded);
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

  private Loaded load(TlsFiles files, @Nullable Loaded before) throws IOException {
    try {
      TlsCheck.verify(files, host);
      NodeTrust trust = files.trust();
      // Peers would go by the subject that this node has had.
      String objection =
          before == null
              ? null
              : new NodeTrust(before.trust().ownSubject(), Set.of()).objectionTo(files.own());
      if (objection != null) {
        throw new CertificateException(objection);
      }
      if (trust.revoked().contains(files.own().getPublicKey())) {
        if (before == null) {
          throw new CertificateException(CERTIFICATE + " is revoked in " + REVOKED + "; renew it");
        }
        // A running node still takes the list, which may revoke others too.
        LOG.error(
            "This node's own certificate is revoked, so its peers refuse it; give it a new one");
      }
      return new Loaded(
          files,
          files.nativePort(),
          files.httpPort(),
          files.dialling(trust),
          trust,
          files.expiry());
    } catch (SSLException | GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException("cannot use the TLS files in " + folder + ": " + e.getMessage(), e);
    }
  }
}
