package io.tidewater.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Asks which tenants have most jobs waiting. An empty queue or type matches all.
 *
 * @param count how many to name
 * @param byFailing ranks them by their {@linkplain TenantCount#failing failing} jobs instead
 */
public record TenantQuery(String queue, String type, int count, boolean byFailing) {
  public static final int COUNT_DEFAULT = 20;
  public static final int COUNT_MAX = 100;

  /** What is wrong with it, naming the field, or null. */
  public @Nullable String check() {
    String problem = queue.isEmpty() ? null : Limits.checkName("queue", queue);
    problem = problem != null || type.isEmpty() ? problem : Limits.checkName("type", type);
    return problem != null ? problem : Limits.checkRange("limit", count, 1, COUNT_MAX);
  }

  /** The figure by which it ranks a tenant. */
  public long sizeOf(TenantCount tenant) {
    return byFailing ? tenant.failing() : tenant.waiting();
  }
}
