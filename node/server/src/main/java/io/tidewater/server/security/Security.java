package io.tidewater.server.security;

import io.tidewater.protocol.access.Token;
import io.tidewater.protocol.access.Tokens;
import io.tidewater.transport.TransportException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who may connect to a node. Thread-safe. */
public final class Security {
  private static final Logger LOG = LoggerFactory.getLogger(Security.class);

  private final @Nullable Tls tls;
  private final @Nullable Path tokensFile;
  private final String clusterSecret;
  private volatile Tokens tokens = Tokens.OPEN;
  private @Nullable TokenFile loaded;
  private String lastProblem = "";

  public Security(@Nullable Path tlsFolder, @Nullable Path tokensFile) throws IOException {
    this.tls = tlsFolder == null ? null : new Tls(tlsFolder);
    this.tokensFile = tokensFile;
    if (tokensFile != null) {
      loaded = TokenFile.read(tokensFile);
      tokens = loaded.toTokens();
    }
    clusterSecret = loaded == null ? "" : loaded.clusterSecret();
  }

  public @Nullable Tls tls() {
    return tls;
  }

  public Tokens tokens() {
    return tokens;
  }

  /** Empty without tokens. It stays as it was at the start. */
  public String clusterSecret() {
    return clusterSecret;
  }

  public void reloadCertificates() {
    if (tls != null) {
      tls.reload();
    }
  }

  /** Returns whether the tokens have changed. A file that cannot be read changes nothing. */
  public synchronized boolean reloadTokens() {
    if (tokensFile == null) {
      return false;
    }
    try {
      TokenFile latest = TokenFile.read(tokensFile);
      lastProblem = "";
      if (latest.equals(loaded)) {
        return false;
      }
      loaded = latest;
      tokens = latest.toTokens();
      LOG.info("Loaded {} tokens from {}", latest.tokens().size(), tokensFile);
      return true;
    } catch (IOException e) {
      if (!e.toString().equals(lastProblem)) {
        lastProblem = e.toString();
        LOG.warn("Keeping the present tokens: {}", lastProblem);
      }
      return false;
    }
  }

  /** Null where no token is needed. */
  public Guard.@Nullable Pass admitClient(String secret) throws TransportException {
    Tokens accepted = tokens;
    if (accepted.isOpen()) {
      return null;
    }
    Token token = accepted.bySecret(secret);
    if (token == null) {
      throw unauthorized(
          secret.isEmpty() ? "this cluster needs a token" : "the token is not valid");
    }
    return new Guard.Pass(token, new LeaseSeals(clusterSecret));
  }

  public void admitPeer(@Nullable SSLSession session, String secret) throws TransportException {
    if (!MessageDigest.isEqual(
        secret.getBytes(StandardCharsets.UTF_8), clusterSecret.getBytes(StandardCharsets.UTF_8))) {
      throw unauthorized("the two nodes do not have the same cluster_secret in their --tokens");
    }
    try {
      if (session != null) {
        session.getPeerCertificates();
      }
    } catch (SSLPeerUnverifiedException e) {
      throw unauthorized("a node must present a certificate of the cluster's authority");
    }
  }

  private static TransportException unauthorized(String reason) {
    return new TransportException(TransportException.Kind.UNAUTHORIZED, reason);
  }
}
