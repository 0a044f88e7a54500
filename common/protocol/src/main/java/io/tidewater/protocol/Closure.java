package io.tidewater.protocol;

import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.mirror.Mirroring;
import io.tidewater.protocol.mirror.Replaced;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Why a cluster takes and starts no job. */
public enum Closure {
  RESTORING(ClosedForRestore.CODE, ClosedForRestore.REASON),
  STANDBY(
      "standby", "this cluster is a standby; use its primary, or run `tidewater mirror promote`"),
  REPLACED("replaced", "a standby has taken this cluster's place; use that one");

  private final String code;
  private final String reason;

  Closure(String code, String reason) {
    this.code = code;
    this.reason = reason;
  }

  /** Null if the cluster is open. */
  public static @Nullable Closure of(ClusterMap map) {
    Mirroring mirroring = Mirroring.of(map);
    if (mirroring != null && mirroring.stage() != Mirroring.Stage.PROMOTED) {
      return STANDBY;
    }
    if (ClosedForRestore.backupOf(map) != null) {
      return RESTORING;
    }
    return Replaced.isClosed(map) ? REPLACED : null;
  }

  public static boolean hasCode(String code) {
    return Arrays.stream(values()).anyMatch(closure -> closure.code.equals(code));
  }

  /** That of the error which requests get. */
  public String code() {
    return code;
  }

  public String reason() {
    return reason;
  }

  /** Whether its shards serve the request all the same. A replaced cluster can still be read. */
  public boolean admits(ShardRequest request) {
    return switch (this) {
      case RESTORING ->
          request instanceof ShardRequest.Settle
              || request instanceof ShardRequest.Restore
              || request instanceof ShardRequest.Inherit;
      case STANDBY -> false;
      case REPLACED -> onlyReads(request);
    };
  }

  private static boolean onlyReads(ShardRequest request) {
    return request instanceof ShardRequest.Pull
        || request instanceof ShardRequest.Lookup
        || request instanceof ShardRequest.FindBatch
        || request instanceof ShardRequest.GetBound
        || request instanceof ShardRequest.HoldEnds
        || request instanceof ShardRequest.HoldForBackup
        || request instanceof ShardRequest.ListLastStarts
        || request instanceof ShardRequest.ListTicks
        || (request instanceof ShardRequest.Sweep sweep && sweep.operation().lists());
  }

  public Refusal.Rejected refusal(long requestId) {
    return new Refusal.Rejected(requestId, code, reason);
  }
}
