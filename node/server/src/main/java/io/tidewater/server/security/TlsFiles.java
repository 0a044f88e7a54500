package io.tidewater.server.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** The text of a node's PEM files, as read at one moment. */
record TlsFiles(String authority, String certificate, String key, String revoked) {
  static TlsFiles read(Path folder) throws IOException {
    Path revoked = folder.resolve(Tls.REVOKED);
    return new TlsFiles(
        textOf(folder.resolve(Tls.AUTHORITY)),
        textOf(folder.resolve(Tls.CERTIFICATE)),
        textOf(folder.resolve(Tls.KEY)),
        Files.notExists(revoked) ? "" : textOf(revoked));
  }

  private static String textOf(Path file) throws IOException {
    if (!Files.isReadable(file) || Files.isDirectory(file)) {
      throw new IOException("cannot read " + file + "; `tidewater certs` makes it");
    }
    return Files.readString(file, StandardCharsets.ISO_8859_1);
  }

  SslContext nativePort() throws SSLException {
    return server().trustManager(open(authority)).clientAuth(ClientAuth.OPTIONAL).build();
  }

  SslContext httpPort() throws SSLException {
    return server().build();
  }

  SslContext dialling(NodeTrust trust) throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    for (X509Certificate each : authorities()) {
      authorities.setCertificateEntry("authority " + authorities.size(), each);
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(authorities);
    return client()
        .trustManager(trust.narrow((X509ExtendedTrustManager) factory.getTrustManagers()[0]))
        .endpointIdentificationAlgorithm("HTTPS")
        .build();
  }

  X509Certificate own() throws CertificateException {
    return certificatesIn(Tls.CERTIFICATE, certificate).getFirst();
  }

  List<X509Certificate> authorities() throws CertificateException {
    return certificatesIn(Tls.AUTHORITY, authority);
  }

  NodeTrust trust() throws CertificateException {
    List<X509Certificate> listed =
        revoked.isEmpty() ? List.of() : certificatesIn(Tls.REVOKED, revoked);
    return new NodeTrust(
        own().getSubjectX500Principal(),
        listed.stream().map(X509Certificate::getPublicKey).collect(Collectors.toSet()));
  }

  /** When the node's certificate, or one that it depends on, runs out. */
  Instant expiry() throws CertificateException {
    List<X509Certificate> known = new ArrayList<>(certificatesIn(Tls.CERTIFICATE, certificate));
    known.addAll(authorities());
    return expiryOf(known.getFirst(), known);
  }

  /** An authority that was renewed with its key signs twice, and either will do. */
  private static Instant expiryOf(X509Certificate signed, List<X509Certificate> known) {
    List<X509Certificate> others =
        known.stream().filter(each -> !each.getPublicKey().equals(signed.getPublicKey())).toList();
    Instant own = signed.getNotAfter().toInstant();
    return others.stream()
        .filter(each -> isSignedBy(signed, each))
        .map(signer -> expiryOf(signer, others))
        .max(Comparator.naturalOrder())
        .filter(own::isAfter)
        .orElse(own);
  }

  private static boolean isSignedBy(X509Certificate signed, X509Certificate signer) {
    try {
      signed.verify(signer.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private SslContextBuilder server() {
    return SslContextBuilder.forServer(open(certificate), open(key));
  }

  SslContextBuilder client() {
    return SslContextBuilder.forClient()
        .keyManager(open(certificate), open(key))
        .trustManager(open(authority));
  }

  /** Gives at least one. */
  private static List<X509Certificate> certificatesIn(String file, String pem)
      throws CertificateException {
    String problem = file + " must hold whole certificates, in PEM";
    Collection<? extends Certificate> found;
    try {
      found = CertificateFactory.getInstance("X.509").generateCertificates(open(pem));
    } catch (CertificateException e) {
      throw new CertificateException(problem, e);
    }
    // The JDK stops in silence at a last one that is cut short, which would then not be revoked.
    if (found.isEmpty() || found.size() < pem.split("BEGIN CERTIFICATE", -1).length - 1) {
      throw new CertificateException(problem);
    }
    return found.stream().map(X509Certificate.class::cast).toList();
  }

  private static InputStream open(String pem) {
    return new ByteArrayInputStream(pem.getBytes(StandardCharsets.ISO_8859_1));
  }

  @Override
  public String toString() {
    return "a node's TLS files";
  }
}
