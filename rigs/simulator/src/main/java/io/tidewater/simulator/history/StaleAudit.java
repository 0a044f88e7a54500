package io.tidewater.simulator.history;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that a lease which was called stale is never honoured afterwards, and that the resend of
 * an outcome that took effect is not called stale.
 */
final class StaleAudit {
  /** {@code repeatable}: outcomes that may have ended the lease, and so may be confirmed again. */
  private record Refusal(long at, List<Action> repeatable) {}

  private static final long RESENDS_END_AFTER = 60_000 * History.MILLI;

  private record Ending(LeaseToken lease, Action action) {}

  private final History history;
  private final Map<Ending, Long> confirmedAt = new HashMap<>();
  private final Map<LeaseToken, List<Action>> asked = new HashMap<>();
  private final Map<LeaseToken, Refusal> refusals = new HashMap<>();

  StaleAudit(History history) {
    this.history = history;
  }

  /** An outcome is on its way to a shard. */
  void asked(Outcome outcome) {
    if (outcome.action() != Action.COMPLETE && outcome.action() != Action.EXTEND) {
      asked.computeIfAbsent(outcome.lease(), _ -> new ArrayList<>(1)).add(outcome.action());
    }
  }

  void refused(Outcome outcome, boolean resent) {
    Long at = confirmedAt.get(new Ending(outcome.lease(), outcome.action()));
    Check.RESEND_GETS_SAME_ANSWER.require(
        !resent || at == null || history.now() - at > RESENDS_END_AFTER,
        () ->
            "%s of attempt %d took effect, and its resend is stale: %s"
                .formatted(
                    outcome.action(),
                    outcome.lease().attempt(),
                    history.storyOf(outcome.lease().key())));
    List<Action> others = new ArrayList<>(asked.getOrDefault(outcome.lease(), List.of()));
    others.remove(outcome.action());
    refusals.putIfAbsent(outcome.lease(), new Refusal(history.now(), others));
  }

  /** A shard has confirmed an outcome that first set out for it at that time. */
  void confirmed(Outcome outcome, long reportedAt) {
    if (outcome.action() != Action.EXTEND) {
      confirmedAt.putIfAbsent(new Ending(outcome.lease(), outcome.action()), history.now());
    }
    Refusal refusal = refusals.get(outcome.lease());
    if (refusal != null && refusal.at < reportedAt && outcome.action() != Action.COMPLETE) {
      Check.STALE_IS_FINAL.require(
          refusal.repeatable.contains(outcome.action()),
          () ->
              "stale at %s, yet %s of attempt %d is confirmed: %s"
                  .formatted(
                      History.at(refusal.at),
                      outcome.action(),
                      outcome.lease().attempt(),
                      history.storyOf(outcome.lease().key())));
    }
  }
}
