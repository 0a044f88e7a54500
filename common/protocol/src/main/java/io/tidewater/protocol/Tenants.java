package io.tidewater.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/**
 * The numbers by which a shard knows tenants. A purge goes by them, and users may choose their own
 * names, so the hash is one for which nobody can find another name.
 */
public final class Tenants {
  /** That of the jobs with no tenant. */
  public static final long NONE = 0;

  public static final int BITS = 62;

  private Tenants() {}

  public static long numberOf(@Nullable String tenant) {
    if (tenant == null) {
      return NONE;
    }
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(tenant.getBytes(UTF_8));
      return Math.max(1, ByteBuffer.wrap(digest).getLong() >>> (Long.SIZE - BITS));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** As an extension stores it. */
  public static @Nullable Long orNull(long number) {
    return number == NONE ? null : number;
  }
}
