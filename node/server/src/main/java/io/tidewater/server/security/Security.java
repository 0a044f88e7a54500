package io.tidewater.server.security;

import io.tidewater.protocol.access.Token;
import io.tidewater.protocol.access.Tokens;
import io.tidewater.transport.Connection;
import io.tidewater.transport.TransportException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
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
  private final PeerLinks peerLinks = new PeerLinks();

  /** The first is the one that this node shows. */
  private volatile List<String> clusterSecrets = List.of("");

  /** Holds null where no token is needed. */
  private final AtomicReference<@Nullable AcceptedTokens> accepted = new AtomicReference<>();

  private @Nullable TokenFile loaded;
  private List<Token> inForce = List.of();
  private volatile String lastProblem = "";
  private volatile boolean expired;

  /** Others reach this node at {@code host}, which its certificate must name. */
  public Security(@Nullable Path tlsFolder, @Nullable Path tokensFile, String host)
      throws IOException {
    this.tls = tlsFolder == null ? null : new Tls(tlsFolder, host);
    this.tokensFile = tokensFile;
    if (tokensFile != null) {
      TokenFile file = TokenFile.read(tokensFile);
      loaded = file;
      clusterSecrets = file.clusterSecrets();
      Instant now = Instant.now();
      inForce = file.tokensAt(now);
      accepted.set(AcceptedTokens.of(file, now));
    }
  }

  public @Nullable Tls tls() {
    return tls;
  }

  /** An overlap ends here on time, however late the next {@link #reload} comes. */
  public Tokens tokens() {
    AcceptedTokens present = accepted.get();
    if (present == null) {
      return Tokens.OPEN;
    }
    Instant now = Instant.now();
    if (now.isBefore(present.until())) {
      return present.tokens();
    }
    AcceptedTokens next = AcceptedTokens.of(present.file(), now);
    accepted.compareAndSet(present, next);
    return next.tokens();
  }

  /** What this node shows its peers. Empty without tokens. */
  public String clusterSecret() {
    return clusterSecrets.getFirst();
  }

  /** Reads the files again, and returns whether the tokens have changed. */
  public synchronized boolean reload() {
    if (tls != null) {
      tls.reload();
      noteExpiry(tls.expiry());
    }
    TokenFile file = readTokens();
    peerLinks.closeUnless(this::objectionTo);
    if (file == null) {
      return false;
    }
    Instant now = Instant.now();
    accepted.set(AcceptedTokens.of(file, now));
    List<Token> latest = file.tokensAt(now);
    if (latest.equals(inForce)) {
      return false;
    }
    inForce = latest;
    return true;
  }

  private void noteExpiry(Instant expiry) {
    boolean isOver = Instant.now().isAfter(expiry);
    if (isOver && !expired) {
      LOG.error("The certificate ran out at {}, so new connections fail; renew it", expiry);
    }
    expired = isOver;
  }

  /** Whether the certificate had run out at the last {@link #reload}. */
  public boolean hasExpired() {
    return expired;
  }

  /**
   * Whether clients that other nodes admit may fail here, for its certificate or its old tokens.
   */
  public boolean turnsClientsAway() {
    return expired || !lastProblem.isEmpty();
  }

  /** A file that cannot be read changes nothing. */
  private @Nullable TokenFile readTokens() {
    if (tokensFile == null) {
      return null;
    }
    try {
      TokenFile latest = TokenFile.read(tokensFile);
      lastProblem = "";
      if (!latest.equals(loaded)) {
        if (!clusterSecrets.contains(latest.clusterSecret())) {
          LOG.warn(
              "cluster_secret was replaced in one step, so nodes refuse each other until all have"
                  + " this file, and running jobs may run again; use `tidewater token rotate-cluster`");
        }
        loaded = latest;
        clusterSecrets = latest.clusterSecrets();
        LOG.info("Loaded {} tokens from {}", latest.tokens().size(), tokensFile);
      }
    } catch (IOException e) {
      if (!e.toString().equals(lastProblem)) {
        lastProblem = e.toString();
        LOG.warn("Keeping the present tokens: {}", lastProblem);
      }
    }
    return loaded;
  }

  /** Null where no token is needed. */
  public Guard.@Nullable Pass admitClient(String secret) throws TransportException {
    Tokens tokens = tokens();
    if (tokens.isOpen()) {
      return null;
    }
    Token token = tokens.bySecret(secret);
    if (token == null) {
      throw unauthorized(
          secret.isEmpty() ? "this cluster needs a token" : "the token is not valid");
    }
    return new Guard.Pass(token, new LeaseSeals(() -> clusterSecrets));
  }

  /** The connection is closed if its secret is later withdrawn, or its certificate revoked. */
  public void admitPeer(Connection connection, String secret) throws TransportException {
    String objection = objectionTo(connection, secret);
    if (objection != null) {
      throw unauthorized(objection);
    }
    peerLinks.add(connection, secret);
  }

  /** The connection is closed if the other node's certificate is later revoked. */
  public void noteDialled(Connection connection) {
    peerLinks.add(connection, null);
  }

  /** The secret is null if this node has dialled. */
  private @Nullable String objectionTo(Connection peer, @Nullable String secret) {
    if (secret != null && clusterSecrets.stream().noneMatch(own -> areEqual(own, secret))) {
      return "the two nodes do not have the same cluster_secret in their --tokens";
    }
    SSLSession session = peer.tlsSession();
    try {
      return session == null || tls == null
          ? null
          : tls.objectionTo((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException e) {
      // A dial has none until its handshake ends, which makes the same check.
      return secret == null ? null : "a node must present a certificate of the cluster's authority";
    }
  }

  private static boolean areEqual(String secret, String other) {
    return MessageDigest.isEqual(
        secret.getBytes(StandardCharsets.UTF_8), other.getBytes(StandardCharsets.UTF_8));
  }

  private static TransportException unauthorized(String reason) {
    return new TransportException(TransportException.Kind.UNAUTHORIZED, reason);
  }
}
