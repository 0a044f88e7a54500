package io.tidewater.protocol;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Those labels of a queue's default policy, set through SQS, by which the nodes themselves go. */
public final class SqsLabels {
  /**
   * When the queue was last deleted. Unlike {@link UsedQueues#DELETED_LABEL}, it stays once the
   * queue exists again. No job from before then holds its ID.
   */
  public static final String LAST_DELETED = "sqs:LastDeletedAt";

  /** The SDK calls that last deleted the queue, newest first, whose copies must not do so again. */
  public static final String DELETED_BY = "sqs:DeletedBy";

  /** Until when an ID of a deleted queue may be on record. */
  public static final String REMEMBERED_UNTIL = "sqs:RememberedUntil";

  public static final String DELAY = "sqs:DelaySeconds";

  public static final long DELAY_SECONDS_MAX = 900;

  private SqsLabels() {}

  public static boolean isFifo(String queue) {
    return queue.endsWith(".fifo");
  }

  /** The policy that has the queue's labels. */
  public static Policy policyOf(String queue, ClusterMap map) {
    return map.policies().getOrDefault(new TypeName(queue, TypeName.ANY), Policy.EMPTY);
  }

  /** Whether CreateQueue or SetQueueAttributes has been called for the queue. */
  public static boolean isCreated(Policy policy) {
    return text(policy, DELAY) != null;
  }

  public static Policy withoutDeletions(Policy policy) {
    if (policy.labels() == null) {
      return policy;
    }
    Map<String, String> labels = new TreeMap<>(policy.labels());
    List.of(UsedQueues.DELETED_LABEL, LAST_DELETED, DELETED_BY, REMEMBERED_UNTIL)
        .forEach(labels::remove);
    return policy.withLabels(labels.isEmpty() ? null : labels);
  }

  public static boolean deduplicatesByContent(Policy policy) {
    return text(policy, "sqs:ContentBasedDeduplication") != null;
  }

  public static @Nullable String redrivePolicy(Policy policy) {
    return text(policy, "sqs:RedrivePolicy");
  }

  public static long delayMillis(Policy policy) {
    return 1_000 * Math.min(number(policy, DELAY), DELAY_SECONDS_MAX);
  }

  /** Anyone may set a label, so one that is no number counts as absent, which gives 0. */
  public static long number(Policy policy, String label) {
    String text = text(policy, label);
    try {
      return text == null ? 0 : Math.max(0, Long.parseLong(text));
    } catch (NumberFormatException e) {
      return 0;
    }
  }

  private static @Nullable String text(Policy policy, String label) {
    return policy.labels() == null ? null : policy.labels().get(label);
  }
}
