package io.tidewater.protocol;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tenants whose policies pause them, or give them a rate or a concurrency, in one version of
 * the map. Such a tenant's jobs wait in lanes of their own, at shards and at dispatchers, so that
 * they can be held while the other tenants' pass. Immutable.
 */
public final class LimitedTenants {
  /** In all queues together. */
  public static final int COUNT_MAX = 10_000;

  private static final class OfQueue {
    final Map<String, Policy> policies = new HashMap<>();
    final Map<Long, String> byNumber = new HashMap<>();
    final Set<String> withConcurrency = new HashSet<>();
  }

  private static final OfQueue NONE = new OfQueue();

  private final Map<String, OfQueue> queues = new HashMap<>();

  LimitedTenants(Map<TypeName, Policy> policies) {
    policies.forEach((name, policy) -> {
      String tenant = name.tenant();
      if (tenant != null && limits(policy)) {
        OfQueue queue = queues.computeIfAbsent(name.queue(), unused -> new OfQueue());
        queue.policies.put(tenant, policy);
        queue.byNumber.put(Tenants.numberOf(tenant), tenant);
        if (policy.concurrency() != null) {
          queue.withConcurrency.add(tenant);
        }
      }
    });
  }

  /** Whether the policy holds any job back. */
  public static boolean limits(Policy policy) {
    return Boolean.TRUE.equals(policy.paused())
        || policy.ratePerSecond() != null
        || policy.concurrency() != null;
  }

  /** The policies of one queue's limited tenants, by name. */
  public Map<String, Policy> of(String queue) {
    return Collections.unmodifiableMap(in(queue).policies);
  }

  /** {@link Policy#EMPTY} unless the tenant is limited. */
  public Policy policyOf(String queue, @Nullable String tenant) {
    return tenant == null ? Policy.EMPTY : in(queue).policies.getOrDefault(tenant, Policy.EMPTY);
  }

  public boolean contains(String queue, @Nullable String tenant) {
    return tenant != null && !queues.isEmpty() && in(queue).policies.containsKey(tenant);
  }

  /** Whether this is the lane of a tenant that is paused. */
  public boolean pauses(TypeName lane) {
    return Boolean.TRUE.equals(policyOf(lane.queue(), lane.tenant()).paused());
  }

  public Set<String> withConcurrency(String queue) {
    return Collections.unmodifiableSet(in(queue).withConcurrency);
  }

  /** The limited tenant with this {@linkplain Tenants number}, if there is one. */
  public @Nullable String nameOf(String queue, long number) {
    return number == Tenants.NONE || queues.isEmpty() ? null : in(queue).byNumber.get(number);
  }

  /**
   * Where a job of this lane and tenant waits: in the lane itself, unless the tenant is limited.
   */
  public TypeName laneOf(TypeName lane, long tenant) {
    String name = nameOf(lane.queue(), tenant);
    return name == null ? lane : lane.forTenant(name);
  }

  private OfQueue in(String queue) {
    return queues.getOrDefault(queue, NONE);
  }
}
