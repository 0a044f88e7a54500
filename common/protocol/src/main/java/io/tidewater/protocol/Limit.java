package io.tidewater.protocol;

import io.tidewater.protocol.wire.Extension;
import org.jspecify.annotations.Nullable;

/**
 * How many jobs may start in a second, and how many may run at once, across the cluster. Zero means
 * any number.
 */
public record Limit(double ratePerSecond, int concurrency) {
  public static final Limit NONE = new Limit(0, 0);

  /** Within a queue: a type's own limit, one that several types share, or a tenant's. */
  public record Name(String name, boolean shared, @Extension(6101) @Nullable Boolean tenant) {
    public Name(String name, boolean shared) {
      this(name, shared, null);
    }

    public static Name ofTenant(String tenant) {
      return new Name(tenant, false, true);
    }

    public boolean isOfTenant() {
      return tenant != null;
    }
  }

  /** What is wrong with it as a shared limit, naming the field, or null. */
  public @Nullable String check() {
    if (equals(NONE)) {
      return "a limit needs rate_per_s, concurrency or both";
    }
    String problem = Limits.checkRange("concurrency", concurrency, 0, Integer.MAX_VALUE);
    return problem != null || ratePerSecond == 0
        ? problem
        : PolicyChange.checkPositive("rate_per_s", ratePerSecond);
  }
}
