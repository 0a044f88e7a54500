package io.tidewater.protocol.access;

import io.tidewater.protocol.Sha256;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tokens that a node accepts. Immutable. */
public final class Tokens {
  /** No token is needed, and everyone may do everything. */
  public static final Tokens OPEN = new Tokens(List.of());

  private final Map<String, List<Token>> byName = new HashMap<>();
  private final Map<String, Token> byDigest = new HashMap<>();

  /** A token that is being rotated comes once for each of its secrets. */
  public Tokens(List<Token> tokens) {
    for (Token token : tokens) {
      byName.computeIfAbsent(token.name(), name -> new ArrayList<>()).add(token);
      if (byDigest.put(digestOf(token.secret()), token) != null) {
        throw new IllegalArgumentException(token + " has the secret of another");
      }
    }
  }

  /** True of {@link #OPEN} alone: an empty list of tokens lets nobody in. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isOpen() {
    return this == OPEN;
  }

  public @Nullable Token bySecret(String secret) {
    return byDigest.get(digestOf(secret));
  }

  /** One for each secret that the name has. */
  public List<Token> byName(String name) {
    return Collections.unmodifiableList(byName.getOrDefault(name, List.of()));
  }

  /** Comparing digests keeps the time of a look-up from telling how much of a guess was right. */
  private static String digestOf(String secret) {
    return HexFormat.of().formatHex(Sha256.of(secret.getBytes(StandardCharsets.UTF_8)));
  }
}
