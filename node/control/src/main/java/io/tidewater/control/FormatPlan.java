package io.tidewater.control;

import static io.tidewater.protocol.ClusterMap.FORMAT_MAX;

import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.FormatWait;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.mirror.KnownStandby;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;

/** Raises the cluster's format as soon as no node or standby is left that needs the old one. */
final class FormatPlan {
  private static final int NAMED_MAX = 8;
  private static final int FIRST_THAT_MARKS_LETTERS = 6;
  private static final int FIRST_THAT_TRACES_ENDS = 7;

  private FormatPlan() {}

  /** Returns what the newest format still waits for. */
  static FormatWait plan(Draft draft, Roster roster, int formatMin, Clock clock) {
    if (draft.formatVersion() == FORMAT_MAX) {
      return FormatWait.NONE;
    }
    if (draft.formatVersion() < FIRST_THAT_MARKS_LETTERS) {
      draft.markLettersFrom(clock.wallMillis());
    }
    if (draft.formatVersion() < formatMin) {
      if (draft.formatVersion() < FIRST_THAT_TRACES_ENDS) {
        draft.traceEndsFrom(clock.wallMillis());
      }
      // A release that needs the old format speaks another protocol, so none of its nodes voted.
      draft.setFormatVersion(formatMin);
    }
    KnownStandby standby = knownStandby(draft, roster, clock.monotonicMillis());
    boolean isOlder = standby == KnownStandby.OLDER_AND_SILENT || standby == KnownStandby.OLDER;
    var wait =
        new FormatWait(
            awaited(draft, roster, clock.monotonicMillis()),
            first(draft, roster::holdsFormat),
            isOlder ? true : null);
    if (wait.equals(FormatWait.NONE)
        && standby != KnownStandby.UNKNOWN
        && draft.policy(FormatWait.HOLD).equals(Policy.EMPTY)) {
      draft.setFormatVersion(FORMAT_MAX);
    }
    return wait;
  }

  /** A standby pulls from every shard, so any one of them knows of it. */
  static KnownStandby knownStandby(Draft draft, Roster roster, long nowMillis) {
    return draft.base().shards().isEmpty()
        ? KnownStandby.NONE
        : roster.reportsOfLeaders(draft.base(), nowMillis).values().stream()
            .map(led -> Objects.requireNonNullElse(led.knownStandby(), KnownStandby.NONE))
            .max(Comparator.naturalOrder())
            .orElse(KnownStandby.UNKNOWN);
  }

  static List<Integer> awaited(Draft draft, Roster roster, long nowMillis) {
    return first(draft, node -> !roster.runsThisRelease(node, draft.base(), nowMillis));
  }

  private static List<Integer> first(Draft draft, IntPredicate test) {
    return draft.members().stream().map(Member::id).filter(test::test).limit(NAMED_MAX).toList();
  }
}
