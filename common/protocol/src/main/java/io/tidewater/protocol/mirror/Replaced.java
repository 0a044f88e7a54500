package io.tidewater.protocol.mirror;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The policy that closes a primary, as a standby takes its place. It names the promotion, so that a
 * late request of one that was given up cannot open the primary during the next.
 *
 * @param successor the standby's cluster; 0 for an operator
 * @param attempt see {@link Mirroring#attempt}
 */
public record Replaced(long successor, long attempt) {
  public static final TypeName POLICY = new TypeName(PolicyChange.RESTORE_QUEUE, "replaced");
  public static final Replaced BY_OPERATOR = new Replaced(0, 0);

  public static boolean isClosed(ClusterMap map) {
    return map.policies().containsKey(POLICY);
  }

  /** Null if the cluster is open. */
  public static @Nullable Replaced of(ClusterMap map) {
    Policy policy = map.policies().get(POLICY);
    if (policy == null) {
      return null;
    }
    Map<String, String> labels = policy.labels() == null ? Map.of() : policy.labels();
    try {
      return new Replaced(
          Long.parseUnsignedLong(labels.getOrDefault("by", "0"), 16),
          Long.parseLong(labels.getOrDefault("attempt", "0")));
    } catch (NumberFormatException e) {
      return BY_OPERATOR;
    }
  }

  /** An edit that fails unless the cluster is still as in this map. Null opens it. */
  public static PolicyChange changing(ClusterMap from, @Nullable Replaced to) {
    return PolicyChange.replacing(
        from.policies().getOrDefault(POLICY, Policy.EMPTY),
        to == null ? Policy.EMPTY : to.toPolicy());
  }

  private Policy toPolicy() {
    return Policy.EMPTY.withLabels(
        new TreeMap<>(
            Map.of("by", Long.toHexString(successor), "attempt", Long.toString(attempt))));
  }
}
