package io.tidewater.gateway.json;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TenantCount;
import io.tidewater.protocol.TypeName;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Tenants' counts and limits as JSON. */
public final class TenantForms {
  private TenantForms() {}

  /** Every field. A limit that is absent is {@code null}. */
  public static JsonObject of(String queue, String tenant, Policy policy) {
    return out -> {
      out.writeStringProperty("queue", queue);
      out.writeStringProperty("tenant", tenant);
      out.writeBooleanProperty("paused", Boolean.TRUE.equals(policy.paused()));
      PolicyForms.writeNumber(out, "rate_per_s", policy.ratePerSecond(), true);
      PolicyForms.writeNumber(out, "concurrency", policy.concurrency(), true);
    };
  }

  public static JsonObject ofLimited(Map<TypeName, Policy> policies) {
    return JsonObject.listing(
        "tenants",
        policies.entrySet(),
        own ->
            of(
                own.getKey().queue(),
                Objects.requireNonNull(own.getKey().tenant()),
                own.getValue()));
  }

  /** Each with the limits that the map gives it. */
  public static JsonObject ofTop(List<TenantCount> tenants, ClusterMap map) {
    return JsonObject.listing(
        "tenants",
        tenants,
        count ->
            of(count.queue(), count.tenant(), policyOf(count, map))
                .and(out -> {
                  out.writeNumberProperty("waiting", count.waiting());
                  out.writeNumberProperty("failing", count.failing());
                  out.writeBooleanProperty("estimated", count.estimated());
                }));
  }

  public static Policy policyOf(TenantCount count, ClusterMap map) {
    return map.policies()
        .getOrDefault(TypeName.ofTenant(count.queue(), count.tenant()), Policy.EMPTY);
  }
}
