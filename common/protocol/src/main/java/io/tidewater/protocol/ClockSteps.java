package io.tidewater.protocol;

import io.tidewater.protocol.message.ControlRequest.AcceptClocks;
import io.tidewater.protocol.message.Refusal;
import org.jspecify.annotations.Nullable;

/** When cluster time may be set to the machines' clocks. The node that takes the step decides. */
public final class ClockSteps {
  /** Stands for the backup's name in {@link ClosedForRestore}. */
  public static final String NAME = "accept-clocks";

  /** Closes the cluster while its due jobs are counted. */
  public static final Policy COUNTING = ClosedForRestore.uncheckedPolicyFor(NAME);

  /** Keeps it closed once none has been found. */
  public static final Policy COUNTED = ClosedForRestore.policyFor(NAME);

  public static final String NOT_CLOSED = "cluster_open";

  private ClockSteps() {}

  /** Null if the time may move by so much. */
  public static Refusal.@Nullable Rejected objectionTo(
      AcceptClocks request, long stepMillis, ClusterMap map) {
    if (stepMillis > 0 && !request.endsWaitsEarly()) {
      return new Refusal.Rejected(
          request.requestId(),
          "waits_end_early",
          ("the clocks are %d ms ahead, so every delay, retry, lease, expiry and retention that is"
                  + " under way would end that much early; to accept that, run `tidewater node"
                  + " accept-clocks --end-waits-early`")
              .formatted(stepMillis));
    }
    return stepMillis < 0 && !COUNTED.equals(map.policies().get(ClosedForRestore.POLICY))
        ? new Refusal.Rejected(
            request.requestId(),
            NOT_CLOSED,
            "the time is set back only in a cluster that is closed and has no due job; run"
                + " `tidewater node accept-clocks`")
        : null;
  }
}
