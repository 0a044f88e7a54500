package io.tidewater.gateway.cluster;

import static java.util.Objects.requireNonNull;

import io.tidewater.client.Tidewater;
import io.tidewater.protocol.access.Token;
import io.tidewater.protocol.access.Tokens;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One client for each token that has been used. Thread-safe. */
public final class Clusters implements AutoCloseable {
  private final Supplier<Tokens> tokens;
  private final Function<String, Tidewater> connect;
  private final Map<String, Tidewater> bySecret = new ConcurrentHashMap<>();

  /** {@code connect} takes a secret, which is empty if none is needed, and must not block. */
  public Clusters(Supplier<Tokens> tokens, Function<String, Tidewater> connect) {
    this.tokens = tokens;
    this.connect = connect;
  }

  public Tokens tokens() {
    return tokens.get();
  }

  /** The token is one of {@link #tokens}, or null if they are open. */
  public Cluster of(@Nullable Token token) {
    String secret = token == null ? "" : token.secret();
    Tidewater known = bySecret.get(secret);
    return new Cluster(known != null ? known : open(secret), token);
  }

  @Override
  public void close() {
    bySecret.values().forEach(Tidewater::abort);
  }

  private synchronized Tidewater open(String secret) {
    for (String old : List.copyOf(bySecret.keySet())) {
      if (!old.isEmpty() && tokens().bySecret(old) == null) {
        requireNonNull(bySecret.remove(old)).abort();
      }
    }
    return bySecret.computeIfAbsent(secret, connect);
  }
}
