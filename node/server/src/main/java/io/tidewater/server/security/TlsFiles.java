package io.tidewater.server.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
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
    if (!Files.isReadable(file)) {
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
    for (X509Certificate each : certificatesIn(authority)) {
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
    return certificatesIn(certificate).getFirst();
  }

  NodeTrust trust() throws CertificateException {
    try {
      return new NodeTrust(
          own().getSubjectX500Principal(),
          certificatesIn(revoked).stream()
              .map(X509Certificate::getPublicKey)
              .collect(Collectors.toSet()));
    } catch (CertificateException e) {
      throw new CertificateException(Tls.REVOKED + " must hold only certificates, in PEM", e);
    }
  }

  /** When the node's certificate, or one that it depends on, runs out. */
  Instant expiry() throws CertificateException {
    List<X509Certificate> known = new ArrayList<>(certificatesIn(certificate));
    known.addAll(certificatesIn(authority));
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

  /** Has the node shake hands with itself. That fails while only some of the files are new. */
  void verify() throws SSLException {
    SslContext anyName = client().endpointIdentificationAlgorithm(null).build();
    SslHandler accepting = nativePort().newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel server = new EmbeddedChannel(accepting);
    EmbeddedChannel client = new EmbeddedChannel(anyName.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (pass(client, server) || pass(server, client)) {
        // Until neither has more to say.
      }
    } catch (DecoderException e) {
      throw new SSLException("a handshake with them fails: " + e.getMessage(), e);
    } finally {
      var _ = server.close();
      var _ = client.close();
      server.releaseOutbound();
      client.releaseOutbound();
    }
    if (!accepting.handshakeFuture().isSuccess()) {
      throw new SSLException("a handshake with them does not finish");
    }
  }

  private static boolean pass(EmbeddedChannel from, EmbeddedChannel to) {
    Object bytes = from.readOutbound();
    if (bytes != null) {
      to.writeInbound(bytes);
    }
    return bytes != null;
  }

  private SslContextBuilder server() {
    return SslContextBuilder.forServer(open(certificate), open(key));
  }

  private SslContextBuilder client() {
    return SslContextBuilder.forClient()
        .keyManager(open(certificate), open(key))
        .trustManager(open(authority));
  }

  private static List<X509Certificate> certificatesIn(String pem) throws CertificateException {
    return CertificateFactory.getInstance("X.509").generateCertificates(open(pem)).stream()
        .map(X509Certificate.class::cast)
        .toList();
  }

  private static InputStream open(String pem) {
    return new ByteArrayInputStream(pem.getBytes(StandardCharsets.ISO_8859_1));
  }

  @Override
  public String toString() {
    return "a node's TLS files";
  }
}
