package io.tidewater.client;

import static io.tidewater.client.Backups.refusal;

import io.tidewater.protocol.ClosedForRestore;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;

/** Changes the policy that {@linkplain ClosedForRestore closes} a cluster. Blocking. */
record Closure(Admin admin) {
  /** It fails sooner than close or open the cluster for somebody else. */
  void replace(Policy before, Policy after) {
    // A resend meets its own first try. Unlike a read, the second edit waits until it is in force.
    if (!tryReplacing(before, after) && !tryReplacing(after, after)) {
      throw refusal("somebody else has begun, finished or abandoned a restore meanwhile");
    }
  }

  private boolean tryReplacing(Policy before, Policy after) {
    TypeName name = ClosedForRestore.POLICY;
    try {
      admin.changePolicy(name.queue(), name.type(), PolicyChange.replacing(before, after));
      return true;
    } catch (TidewaterException e) {
      if (!e.code().equals(PolicyChange.CONFLICT)) {
        throw e;
      }
      return false;
    }
  }
}
