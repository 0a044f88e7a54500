package io.tidewater.protocol;

import io.tidewater.protocol.wire.Extension;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that keep a cluster's format from raising itself. Each list names only the first few.
 *
 * @param awaited members that are not known to be running this release
 * @param holding members that run with {@code --hold-format}
 * @param awaitsStandby set if a standby is not known to have the newest format
 */
public record FormatWait(
    List<Integer> awaited,
    List<Integer> holding,
    @Extension(value = 7101, advisory = true) @Nullable Boolean awaitsStandby) {
  public static final FormatWait NONE = new FormatWait(List.of(), List.of(), null);

  /** The format is held while this policy exists. */
  public static final TypeName HOLD = new TypeName("tidewater.format", "hold");

  public static final Policy HOLD_POLICY =
      Policy.EMPTY.withLabels(Map.of("until", "tidewater node raise-format"));

  public boolean isHeld(ClusterMap map) {
    return !holding.isEmpty() || map.policies().containsKey(HOLD);
  }

  /** What a node says while the cluster's format is too old for it to serve. */
  public static String describeOutdated(ClusterMap map) {
    return ("the cluster has format %d, at which this release serves no jobs, and it cannot run"
            + " beside an earlier one. Stop every node and start them all on this release,"
            + " or put the upgraded ones back. Neither loses a job")
        .formatted(map.formatVersion());
  }

  /** For a cluster that serves jobs at a format below the newest. */
  public String describe(ClusterMap map) {
    List<String> reasons = new ArrayList<>();
    if (!awaited.isEmpty()) {
      reasons.add("waits for " + named(awaited) + " to run this release or be removed");
    }
    if (awaitsStandby != null) {
      reasons.add(
          "waits for its standby to be upgraded (if that is gone, run `tidewater node"
              + " raise-format`)");
    }
    if (!holding.isEmpty()) {
      reasons.add("is held by --hold-format on " + named(holding));
    }
    if (map.policies().containsKey(HOLD)) {
      reasons.add("is held by `tidewater node hold-format`");
    }
    if (reasons.isEmpty()) {
      reasons.add("waits for every node to run this release");
    }
    return "the cluster has format %d, and %s%s"
        .formatted(
            map.formatVersion(),
            String.join(", and ", reasons),
            isHeld(map) ? "; `tidewater node raise-format` ends the hold" : "");
  }

  private static String named(List<Integer> nodes) {
    return nodes.stream().map(node -> "node " + node).collect(Collectors.joining(" and "));
  }
}
