package io.tidewater.gateway.json;

import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyInForce;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Policies as JSON. {@link PolicyReader} reads them. */
public final class PolicyForms {
  private PolicyForms() {}

  /** The policy in force, with what was set under this very name as {@code own}. */
  public static JsonObject of(TypeName name, Policy own, PolicyInForce inForce) {
    return of(name)
        .and(of(inForce))
        .and(out -> {
          of(own).writeAsField(out, "own");
          out.writeStringProperty("as_read", PolicyAsRead.textOf(own, filled(inForce)));
        });
  }

  /** Every policy that is set, in order of name. */
  public static JsonObject allOf(Topology topology) {
    return JsonObject.listing(
        "policies",
        topology.map().typePolicies().entrySet(),
        own ->
            of(
                own.getKey(),
                own.getValue(),
                topology.policyOf(own.getKey().queue(), own.getKey().type())));
  }

  public static JsonObject of(TypeName name) {
    return out -> {
      out.writeStringProperty("queue", name.queue());
      out.writeStringProperty("type", name.type());
    };
  }

  /** Only the fields that are set. */
  public static JsonObject of(Policy policy) {
    return out -> write(out, policy, false);
  }

  /** Every field. A limit that is absent is {@code null}. */
  public static JsonObject of(PolicyInForce policy) {
    return out -> write(out, filled(policy), true);
  }

  private static Policy filled(PolicyInForce policy) {
    return new Policy(
        policy.retryMillis(),
        policy.leaseMillis(),
        policy.maxRunMillis(),
        policy.rememberMillis(),
        policy.ratePerSecond() > 0 ? policy.ratePerSecond() : null,
        policy.concurrency() > 0 ? policy.concurrency() : null,
        policy.weight(),
        policy.paused(),
        policy.queueQuotaBytes() > 0 ? policy.queueQuotaBytes() : null,
        null,
        policy.limit(),
        policy.expiresInMillis() > 0 ? policy.expiresInMillis() : null,
        policy.keyConcurrency(),
        policy.keepDeadMillis(),
        policy.keepFinishedMillis());
  }

  private static void write(JsonGenerator out, Policy policy, boolean withNulls) {
    if (policy.retryMillis() != null) {
      out.writeArrayPropertyStart("retry_ms");
      policy.retryMillis().forEach(out::writeNumber);
      out.writeEndArray();
    }
    writeNumber(out, "lease_ms", policy.leaseMillis(), withNulls);
    writeNumber(out, "max_run_ms", policy.maxRunMillis(), withNulls);
    writeNumber(out, "remember_ms", policy.rememberMillis(), withNulls);
    writeNumber(out, "expires_in_ms", policy.expiresInMillis(), withNulls);
    writeNumber(out, "keep_dead_ms", policy.keepDeadMillis(), withNulls);
    writeNumber(out, "keep_finished_ms", policy.keepFinishedMillis(), withNulls);
    writeNumber(out, "rate_per_s", policy.ratePerSecond(), withNulls);
    writeNumber(out, "concurrency", policy.concurrency(), withNulls);
    writeNumber(out, "key_concurrency", policy.keyConcurrency(), withNulls);
    if (policy.limit() != null || withNulls) {
      out.writeStringProperty("limit", policy.limit());
    }
    writeNumber(out, "weight", policy.weight(), withNulls);
    if (policy.paused() != null) {
      out.writeBooleanProperty("paused", policy.paused());
    }
    writeNumber(out, "queue_quota_bytes", policy.queueQuotaBytes(), withNulls);
    if (policy.labels() != null) {
      out.writeObjectPropertyStart("labels");
      policy.labels().forEach(out::writeStringProperty);
      out.writeEndObject();
    }
  }

  static void writeNumber(
      JsonGenerator out, String name, @Nullable Number value, boolean withNull) {
    if (value == null) {
      if (withNull) {
        out.writeNullProperty(name);
      }
    } else if (value.doubleValue() == Math.rint(value.doubleValue())) {
      out.writeNumberProperty(name, value.longValue());
    } else {
      out.writeNumberProperty(name, value.doubleValue());
    }
  }
}
