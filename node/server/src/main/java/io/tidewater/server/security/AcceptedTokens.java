package io.tidewater.server.security;

import io.tidewater.protocol.access.Tokens;
import java.time.Instant;
import java.util.Comparator;
import java.util.stream.Stream;

/** The tokens that a file gives for a time: from when this was made, until an overlap ends. */
record AcceptedTokens(TokenFile file, Tokens tokens, Instant until) {
  static AcceptedTokens of(TokenFile file, Instant now) {
    Instant until =
        file.tokens().stream()
            .flatMap(token -> Stream.ofNullable(token.previousAt(now)))
            .map(TokenFile.Previous::until)
            .min(Comparator.naturalOrder())
            .orElse(Instant.MAX);
    return new AcceptedTokens(file, new Tokens(file.tokensAt(now)), until);
  }
}
