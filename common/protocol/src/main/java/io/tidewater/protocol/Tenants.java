package io.tidewater.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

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
    return Math.max(1, Sha256.firstLongOf(tenant.getBytes(UTF_8)) >>> (Long.SIZE - BITS));
  }

  /** As an extension stores it. */
  public static @Nullable Long orNull(long number) {
    return number == NONE ? null : number;
  }
}
