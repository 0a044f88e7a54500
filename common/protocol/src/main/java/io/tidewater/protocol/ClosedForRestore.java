package io.tidewater.protocol;

import io.tidewater.protocol.message.Refusal;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A cluster is closed while a restore loads it. Its shards then take no other request, and start no
 * job, so a restore that is cut short can simply be sent again. A policy says so, because the edit
 * of a policy is confirmed only once it is in force at every shard.
 */
public final class ClosedForRestore {
  public static final TypeName POLICY = new TypeName(PolicyChange.RESTORE_QUEUE, "closed");

  /** The code of the error that other requests get. */
  public static final String CODE = "restoring";

  public static final String REASON =
      "the cluster is closed until its restore or `node accept-clocks` ends; if that was cut short, run it again, or run"
          + " `tidewater restore --abandon`";

  private static final String BACKUP_LABEL = "backup";

  private ClosedForRestore() {}

  /** The policy that closes a cluster for the backup with this name. */
  public static Policy policyFor(String backup) {
    return Policy.EMPTY.withLabels(Map.of(BACKUP_LABEL, backup));
  }

  /** As {@link #policyFor}, while the restore has yet to see that the closed cluster is empty. */
  public static Policy uncheckedPolicyFor(String backup) {
    return Policy.EMPTY.withLabels(Map.of(BACKUP_LABEL, backup, "stage", "unchecked"));
  }

  /** The name of the backup that is being restored, or null if the cluster is open. */
  public static @Nullable String backupOf(ClusterMap map) {
    Policy policy = map.policies().get(POLICY);
    return policy == null || policy.labels() == null ? null : policy.labels().get(BACKUP_LABEL);
  }

  public static Refusal.Rejected refusal(long requestId) {
    return new Refusal.Rejected(requestId, CODE, REASON);
  }
}
