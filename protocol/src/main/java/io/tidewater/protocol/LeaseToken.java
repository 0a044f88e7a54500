package io.tidewater.protocol;

import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.MalformedException;
import java.util.Base64;

/**
 * One lease of one job. {@code leaseId} is never zero and never repeats: a dispatcher counts up
 * from a random number at each start.
 */
public record LeaseToken(JobKey key, int attempt, int dispatcher, long leaseId) {
  private static final Codec<LeaseToken> CODEC = Codec.of(LeaseToken.class);

  public static LeaseToken parse(String text) {
    try {
      return CODEC.decode(Base64.getUrlDecoder().decode(text));
    } catch (MalformedException | IllegalArgumentException e) {
      throw new IllegalArgumentException("lease is not a token that this cluster issued", e);
    }
  }

  @Override
  public String toString() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(CODEC.encode(this));
  }
}
