package io.tidewater.protocol.mirror;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import java.util.Map;

/** The policy that closes a primary for good, as a standby has taken its place. */
public final class Replaced {
  public static final TypeName POLICY = new TypeName(PolicyChange.RESTORE_QUEUE, "replaced");

  private Replaced() {}

  /** It fails if another has closed the cluster. {@code successor} is 0 for an operator. */
  public static PolicyChange closingFor(long successor) {
    return PolicyChange.replacing(Policy.EMPTY, policyFor(successor));
  }

  public static boolean isClosed(ClusterMap map) {
    return map.policies().containsKey(POLICY);
  }

  private static Policy policyFor(long successor) {
    return Policy.EMPTY.withLabels(Map.of("by", Long.toHexString(successor)));
  }
}
