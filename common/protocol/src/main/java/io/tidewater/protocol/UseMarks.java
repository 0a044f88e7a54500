package io.tidewater.protocol;

import static java.util.Objects.requireNonNullElse;

import java.util.Map;
import java.util.TreeMap;

/**
 * A label in a queue's default policy, which says that SQS callers have used the queue without
 * creating it. It is the one change of a policy that producers and workers may make.
 */
public final class UseMarks {
  /** So that they leave most of the room for policies to operators. */
  public static final int COUNT_MAX = 5_000;

  private static final String LABEL = "sqs:Used";

  private UseMarks() {}

  public static boolean isOn(Policy policy) {
    return policy.labels() != null && policy.labels().containsKey(LABEL);
  }

  public static PolicyChange addingTo(Policy before) {
    Map<String, String> labels = new TreeMap<>(requireNonNullElse(before.labels(), Map.of()));
    labels.put(LABEL, "true");
    return PolicyChange.replacing(before, before.withLabels(labels));
  }

  /** Whether the change adds a mark, and does nothing else. */
  public static boolean isOnlyAddedBy(PolicyChange change, TypeName name) {
    return name.type().equals(TypeName.ANY)
        && change.expected() != null
        && !isOn(change.expected())
        && change.equals(addingTo(change.expected()));
  }

  public static boolean haveRoomIn(ClusterMap map) {
    return map.policies().size() < COUNT_MAX
        || map.policies().values().stream().filter(UseMarks::isOn).count() < COUNT_MAX;
  }
}
