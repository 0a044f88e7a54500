package io.tidewater.server.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import javax.net.ssl.SSLException;

/**
 * Has a node shake hands with itself as its peers will. That also fails while only some of its
 * files are new. Each handshake checks one thing more than the last, so a failure can name a file.
 */
final class TlsCheck {
  private TlsCheck() {}

  static void verify(TlsFiles files, String host) throws SSLException, CertificateException {
    checkDates(files.own());
    var _ = files.authorities();
    SslContext withoutClients;
    try {
      withoutClients = files.httpPort();
    } catch (IllegalArgumentException e) {
      throw new SSLException(Tls.KEY + " must hold a private key in PEM, with no password", e);
    }
    shakeHands(
        withoutClients,
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null),
        host,
        "%s is not the key of %s, or is too weak".formatted(Tls.KEY, Tls.CERTIFICATE));
    SslContext nativePort = files.nativePort();
    shakeHands(
        nativePort,
        files.client().endpointIdentificationAlgorithm(null),
        host,
        "%s must be signed by a valid authority in %s, for both server and client use"
            .formatted(Tls.CERTIFICATE, Tls.AUTHORITY));
    shakeHands(
        nativePort,
        files.client().endpointIdentificationAlgorithm("HTTPS"),
        host,
        "%s does not name %s, at which others reach this node; see --advertise"
            .formatted(Tls.CERTIFICATE, host));
  }

  private static void checkDates(X509Certificate own) throws CertificateException {
    Instant from = own.getNotBefore().toInstant();
    Instant until = own.getNotAfter().toInstant();
    Instant now = Instant.now();
    if (now.isBefore(from) || now.isAfter(until)) {
      throw new CertificateException(
          "%s is valid only from %s until %s".formatted(Tls.CERTIFICATE, from, until));
    }
  }

  private static void shakeHands(
      SslContext port, SslContextBuilder caller, String host, String problem) throws SSLException {
    SslHandler accepting = port.newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel server = new EmbeddedChannel(accepting);
    EmbeddedChannel client =
        new EmbeddedChannel(caller.build().newHandler(ByteBufAllocator.DEFAULT, host, 1));
    try {
      while (pass(client, server) || pass(server, client)) {
        // Until neither has more to say.
      }
    } catch (DecoderException e) {
      throw new SSLException(problem + " (" + deepestCauseOf(e).getMessage() + ")", e);
    } finally {
      var _ = server.close();
      var _ = client.close();
      server.releaseOutbound();
      client.releaseOutbound();
    }
    if (!accepting.handshakeFuture().isSuccess()) {
      throw new SSLException(problem);
    }
  }

  private static Throwable deepestCauseOf(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause == null ? failure : deepestCauseOf(cause);
  }

  private static boolean pass(EmbeddedChannel from, EmbeddedChannel to) {
    Object bytes = from.readOutbound();
    if (bytes != null) {
      to.writeInbound(bytes);
    }
    return bytes != null;
  }
}
